#include "coordinator/results/stored_parts.h"

#include <fmt/ranges.h>

#include "base/message.h"

namespace coreset {

std::string get_index_key(int attempt, const std::string& region) {
  return fmt::format("coreset/{}/index/{}", attempt, region);
}

std::optional<RegionKeys> RegionKeys::load_keys(BlobReader& blobs, int attempt, const std::string& region) {
  if (const auto index = blobs.load_blob(get_index_key(attempt, region)))
    return RegionKeys(region, parse_message<proto::PartIndex>(*index));
  RegionKeys keys(region, {});
  keys.version1_attempt_ = attempt;
  const std::optional<std::string> header = blobs.load_blob(keys.get_header_key());
  if (!header) return std::nullopt;
  keys.index_.add_slice_digests();
  *keys.index_.mutable_layout() = parse_message<proto::RegionHeader>(*header).layout();
  return keys;
}

std::string RegionKeys::get_header_key() const {
  if (version1_attempt_) return fmt::format("coreset/{}/header/{}", *version1_attempt_, region_);
  return fmt::format("coreset/{:016x}/header/{}", index_.header_digest(), region_);
}

std::string RegionKeys::get_part_key(std::size_t slice, std::size_t part_index) const {
  if (version1_attempt_) return fmt::format("coreset/{}/{}/{}", *version1_attempt_, part_index, region_);
  const std::span<const char> digest = index_.slice_digests(static_cast<int>(slice));
  return fmt::format("coreset/{:016x}/{:02x}/{}", index_.header_digest(), fmt::join(std::as_bytes(digest), ""),
                     part_index);
}

std::unique_ptr<const PartCodec> make_codec(proto::RegionHeader header) {
  auto codec = std::make_unique<PartCodec>(std::move(header));
  codec->release_encoded_anchors();
  return codec;
}

std::unique_ptr<const PartCodec> load_codec(BlobReader& blobs, const std::string& key, std::size_t dimension) {
  auto header = parse_message<proto::RegionHeader>(load_required_blob(blobs, key));
  check_stored_fields(header.dimension() == dimension, "dimensions");
  return make_codec(std::move(header));
}

std::optional<proto::RegionHeader> load_plan_header(const SourceJob& source, const std::string& region) {
  const int attempt = source.result.plan().is_inherited()
                          ? kInheritedAttempt
                          : static_cast<int>(source.result.accuracy().attempt_count()) - 1;
  try {
    const std::optional<RegionKeys> keys = RegionKeys::load_keys(source.coreset_blobs, attempt, region);
    if (!keys) return std::nullopt;
    auto header = parse_message<proto::RegionHeader>(load_required_blob(source.coreset_blobs, keys->get_header_key()));
    if (header.has_plan()) return header;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
  }
  return std::nullopt;
}

}  // namespace coreset
