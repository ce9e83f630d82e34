#include "coordinator/results/row_cache.h"

#include <algorithm>
#include <ranges>

#include "base/message.h"
#include "base/parallel.h"

namespace coreset {

QuantizedRows RowCache::CachedParts::decode_rows() const {
  auto locked_codec = source->codec.lock();
  if (!*locked_codec) *locked_codec = load_codec(source->blobs, source->keys.get_header_key(), source->dimension);
  const PartCodec& codec = **locked_codec;
  locked_codec.unlock();
  std::vector<QuantizedRows> blocks(parts.size());
  run_parallel(parts.size(), [&](std::size_t index) { blocks[index] = codec.decode_part(parts[index]).rows; });
  QuantizedRows rows;
  rows.append_blocks(blocks);
  return rows;
}

void RowCache::add_job(BlobReader& blobs, int attempt_count) {
  for (int attempt = attempt_count - 1; attempt >= kInheritedAttempt; --attempt) add_attempt(blobs, attempt);
}

bool RowCache::add_attempt(BlobReader& blobs, int attempt) {
  try {
    std::optional<RegionKeys> keys = RegionKeys::load_keys(blobs, attempt, region_);
    if (keys) sources_.emplace_back(blobs, std::move(*keys), dimension_);
    return keys.has_value();
  } catch (const Error&) {
    return false;
  }
}

std::vector<std::string> RowCache::list_part_keys(const RegionKeys& keys, std::span<const Query> queries) const {
  const proto::PartIndex& index = keys.get_index();
  const std::set<std::string_view> cached_digests(std::from_range, index.slice_digests());
  std::vector<std::string> part_keys;
  for (const auto [slice, digest] : std::views::enumerate(index.slice_digests())) {
    std::vector<PartRange> ranges;
    for (const Query& query : queries) {
      if (slice_digests_.contains(digest) ? query.slice_digest == digest : !cached_digests.contains(query.slice_digest))
        ranges.push_back(query.range);
    }
    for (std::size_t part_index = 0; part_index < get_part_count(index.layout()); ++part_index) {
      const PartRange part_range = get_part_range(index.layout(), part_index);
      if (std::ranges::any_of(ranges, [&](const PartRange& range) { return range.overlaps(part_range); }))
        part_keys.push_back(keys.get_part_key(slice, part_index));
    }
  }
  return part_keys;
}

RowCache::CachedParts RowCache::find_parts(std::span<const Query> queries, std::uint64_t max_row_count) const {
  for (const Source& source : sources_) {
    try {
      CachedParts cached{&source};
      std::uint64_t row_count = 0;
      for (const std::string& key : list_part_keys(source.keys, queries)) {
        auto part = parse_message<proto::EncodedPart>(load_required_blob(source.blobs, key));
        row_count += part.attributes().row_count();
        if (row_count > max_row_count) break;
        if (part.attributes().row_count() > 0) cached.parts.push_back(std::move(part));
      }
      if (row_count > 0 && row_count <= max_row_count) return cached;
    } catch (const Error&) {
    }
  }
  return {};
}

}  // namespace coreset
