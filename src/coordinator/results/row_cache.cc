#include "coordinator/results/row_cache.h"

#include "base/message.h"

namespace coreset {

QuantizedRows CachedParts::decode_rows() const {
  QuantizedRows rows;
  for (const proto::EncodedPart& part : parts) rows.append_rows(codec->decode_part(part).rows);
  return rows;
}

RowCache::RowCache(std::span<BlobReader* const> jobs, const std::string& region, std::size_t dimension)
    : region_(region) {
  for (BlobReader* blobs : jobs) {
    for (int attempt = kMaxAttemptCount - 1; attempt >= 0; --attempt) {
      try {
        sources_.push_back({blobs, attempt, load_codec(*blobs, get_header_key(attempt, region), dimension)});
      } catch (const Error&) {
      }
    }
  }
}

CachedParts RowCache::find_parts(const PartRange& range, std::uint64_t max_row_count) const {
  for (const Source& source : sources_) {
    try {
      CachedParts cached{source.codec.get()};
      const proto::PartLayout& layout = source.codec->get_header().layout();
      std::uint64_t row_count = 0;
      for (std::size_t index = 0; index < get_part_count(layout) && row_count <= max_row_count; ++index) {
        if (!get_part_range(layout, index).overlaps(range)) continue;
        auto part = parse_message<proto::EncodedPart>(
            load_required_blob(*source.blobs, get_part_key(source.attempt, region_, index)));
        row_count += part.attributes().row_count();
        if (part.attributes().row_count() > 0) cached.parts.push_back(std::move(part));
      }
      if (row_count <= max_row_count) return cached;
    } catch (const Error&) {
    }
  }
  return {};
}

}  // namespace coreset
