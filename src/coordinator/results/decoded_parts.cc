#include "coordinator/results/decoded_parts.h"

#include "base/message.h"
#include "base/task_context.h"

namespace coreset {
namespace {

// The solver reads about the first third of a large coreset. At d = 256, the limit holds 800,000 rows.
constexpr double kEndFraction = 0.375;
constexpr std::ptrdiff_t kMaxSizeBytes = 224 << 20;
constexpr std::size_t kRowAttributeBytes = 24;
// Half of a small host's cores, since the job's first steps need the others.
constexpr std::size_t kPrefetchTaskCount = 4;

bool is_range_kept(const PartRange& range) { return range.is_priority || range.first_fraction < kEndFraction; }

template <typename Slots>
auto get_slot(Slots& slots, const std::string& key) {
  auto& slot = slots[key];
  if (!slot) slot = std::make_shared<typename Slots::mapped_type::element_type>();
  return slot;
}

}  // namespace

void DecodedParts::start_prefetch(const SourceJob& source) {
  state_.lock()->free_bytes = kMaxSizeBytes;
  prefetch_task_ = runtime_.start_task([this, &source] {
    const TaskScope scope({.stop_token = stop_source_.get_token()});
    // The job meets any fault again when it reads the blob itself.
    try {
      prefetch_parts(source.coreset_blobs);
    } catch (const Error&) {
    }
  });
}

void DecodedParts::prefetch_parts(BlobReader& blobs) {
  const auto stored = parse_message<proto::StoredCoreset>(load_required_blob(blobs, kResultKey));
  if (stored.format_version() != kResultFormatVersion) return;
  std::vector<std::shared_ptr<const PartCodec>> codecs;
  for (const std::string& key : stored.header_keys())
    codecs.push_back(decode_header(key, load_required_blob(blobs, key)));
  run_concurrently(runtime_, stored.parts_size(), kPrefetchTaskCount, [&](std::size_t index) {
    if (stop_source_.stop_requested() || state_.lock()->free_bytes <= 0) return;
    const proto::CalibratedPart& part = stored.parts(static_cast<int>(index));
    check_stored_fields(part.region_index() < codecs.size(), "parts and header_keys");
    const PartCodec& codec = *codecs[part.region_index()];
    const PartRange range = get_part_range(get_layout(codec.get_header()), part.part_index());
    if (is_range_kept(range)) std::ignore = read_part(blobs, part.key(), codec, range);
  });
}

std::shared_ptr<const PartCodec> DecodedParts::decode_header(const std::string& key, const std::string& header) {
  const Slot<PartCodec> slot = get_slot(state_.lock()->codecs, key);
  const auto codec = slot->lock();
  if (!*codec) *codec = std::make_shared<PartCodec>(parse_message<proto::RegionHeader>(header));
  return *codec;
}

std::shared_ptr<const DecodedPart> DecodedParts::read_part(BlobReader& blobs, const std::string& key,
                                                           const PartCodec& codec, const PartRange& range) {
  const Slot<DecodedPart> slot = get_slot(state_.lock()->parts, key);
  const auto held = slot->lock();
  if (*held) return *held;
  const auto encoded = parse_message<proto::EncodedPart>(load_required_blob(blobs, key));
  auto part = std::make_shared<DecodedPart>(codec.decode_part(encoded));
  part->size.set_row_count(encoded.attributes().row_count());
  part->size.set_size_bytes(encoded.reused_rows().size() + encoded.new_rows().size());
  part->reused_size.set_row_count(encoded.reused_row_count());
  part->reused_size.set_size_bytes(encoded.reused_rows().size());
  if (const auto state = state_.lock(); is_range_kept(range) && state->free_bytes > 0) {
    state->free_bytes -=
        static_cast<std::ptrdiff_t>(part->rows.rows.get_size_bytes() + kRowAttributeBytes * part->rows.hashes.size());
    *held = part;
  }
  return part;
}

void DecodedParts::clear_parts() {
  stop_source_.request_stop();
  if (prefetch_task_.valid()) prefetch_task_.wait();
  *state_.lock() = {};
}

}  // namespace coreset
