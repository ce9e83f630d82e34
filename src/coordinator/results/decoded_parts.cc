#include "coordinator/results/decoded_parts.h"

#include <ranges>

#include "algorithm/solver/coreset_solver.h"
#include "algorithm/solver/row_solver.h"
#include "base/hash.h"
#include "base/message.h"
#include "base/task_context.h"

namespace coreset {
namespace {

// Half of a small host's cores, since the job's first steps need the others.
constexpr std::size_t kPrefetchTaskCount = 4;

template <typename Slots>
auto get_slot(Slots& slots, const std::string& key) {
  auto& slot = slots[key];
  if (!slot) slot = std::make_shared<typename Slots::mapped_type::element_type>();
  return slot;
}

template <typename Rows>
DecodedPart<Rows> add_sizes(Rows rows, const proto::EncodedPart& encoded) {
  DecodedPart<Rows> part{std::move(rows)};
  part.size.set_row_count(encoded.attributes().row_count());
  part.size.set_size_bytes(encoded.reused_rows().size() + encoded.new_rows().size());
  part.reused_size.set_row_count(encoded.reused_row_count());
  part.reused_size.set_size_bytes(encoded.reused_rows().size());
  return part;
}

}  // namespace

DecodedPart<PartRows> load_part(BlobReader& blobs, const std::string& key, const PartCodec& codec) {
  const auto encoded = parse_message<proto::EncodedPart>(load_required_blob(blobs, key));
  return add_sizes(codec.decode_part(encoded), encoded);
}

DecodedPart<RowAttributes> load_part_attributes(BlobReader& blobs, const std::string& key, const PartCodec& codec) {
  const auto encoded = parse_message<proto::EncodedPart>(load_required_blob(blobs, key));
  RowAttributes attributes = decode_attributes(encoded.attributes(), codec.get_anchors().row_count);
  attributes.sort_rows();
  return add_sizes(std::move(attributes), encoded);
}

void DecodedParts::start_prefetch(const SourceJob& source) {
  prefetch_task_ = runtime_.start_task([this, &source] {
    const TaskScope scope({.stop_token = stop_source_.get_token()});
    // The job meets any fault again when it reads the blob itself.
    try {
      prefetch_parts(source);
    } catch (const Error&) {
    }
  });
}

void DecodedParts::prefetch_parts(const SourceJob& source) {
  BlobReader& blobs = source.coreset_blobs;
  const auto stored = parse_message<proto::StoredCoreset>(load_required_blob(blobs, kResultKey));
  if (stored.format_version() != kResultFormatVersion) return;
  std::vector<std::shared_ptr<const PartCodec>> codecs;
  for (const std::string& key : stored.header_keys())
    codecs.push_back(decode_header(key, load_required_blob(blobs, key)));
  const auto get_range = [&](const proto::CalibratedPart& part) {
    check_stored_fields(part.region_index() < codecs.size(), "parts and header_keys");
    return get_part_range(get_layout(codecs[part.region_index()]->get_header()), part.part_index());
  };
  const auto list_parts = [&](SampleRange range) {
    std::vector<const proto::CalibratedPart*> parts;
    for (const proto::CalibratedPart& part : stored.parts()) {
      if (is_part_sampled(get_range(part), range)) parts.push_back(&part);
    }
    return parts;
  };
  const auto read_parts = [&](std::span<const proto::CalibratedPart* const> descriptions) {
    std::vector<std::shared_ptr<const CompactPart>> parts(descriptions.size());
    run_concurrently(runtime_, parts.size(), kPrefetchTaskCount, [&](std::size_t index) {
      if (stop_source_.stop_requested()) throw Error(ErrorCode::kCancelled, "the prefetch was stopped");
      const auto decoded = read_part(blobs, descriptions[index]->key(), codecs[descriptions[index]->region_index()]);
      parts[index] = {decoded, &decoded->rows};
    });
    return parts;
  };
  // As in a job that inherits these headers.
  std::uint64_t row_count = 0;
  for (const auto& codec : codecs) row_count += codec->get_header().plan().expected_row_count();
  for (const SampleRange range : list_warm_ranges(row_count, source.centers.get_row_count())) {
    const auto descriptions = list_parts(range);
    const auto parts = read_parts(descriptions);
    std::vector<SampledPart> samples;
    for (const auto [description, part] : std::views::zip(descriptions, parts)) {
      samples.emplace_back(nullptr, get_range(*description).is_priority, part, description->age())
          .select_rows(part->attributes.weights, range);
    }
    searches_.lock()->add_parts(samples, scale_centers(source.centers, stored.value_scale()));
  }
}

std::shared_ptr<const PartCodec> DecodedParts::decode_header(const std::string& key, const std::string& header) {
  const Slot<PartCodec> slot = get_slot(state_.lock()->codecs, key);
  const auto codec = slot->lock();
  if (!*codec) *codec = make_codec(parse_message<proto::RegionHeader>(header));
  return *codec;
}

std::shared_ptr<const DecodedPart<CompactPart>> DecodedParts::read_part(BlobReader& blobs, const std::string& key,
                                                                        const std::shared_ptr<const PartCodec>& codec) {
  const auto slot = get_slot(state_.lock()->parts, key);
  const auto held = slot->lock();
  if (!*held) {
    const DecodedPart<PartRows> part = load_part(blobs, key, *codec);
    CompactPart rows(codec, part.rows);
    rows.identifier = compute_checksum(key, part.rows.compute_digest());
    *held = std::make_shared<DecodedPart<CompactPart>>(std::move(rows), part.size, part.reused_size);
  }
  return *held;
}

void DecodedParts::clear_parts() {
  stop_source_.request_stop();
  if (prefetch_task_.valid()) prefetch_task_.wait();
  *state_.lock() = {};
  clear_searches();
}

}  // namespace coreset
