// How the job store and the sites name a list of partitions (docs/data-versions.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"

namespace coreset {

// Returns the 16 bytes of the XXH3-128 digest.
inline std::string compute_digest(std::string_view bytes) {
  XXH128_canonical_t digest;
  XXH128_canonicalFromHash(&digest, XXH3_128bits(bytes.data(), bytes.size()));
  return std::string(view_bytes(digest.digest));
}

// Starts the name of each partition that was ingested without one.
inline constexpr char kUnnamedPrefix = '+';

// Covers only each element's name() and digest(). `partitions` is in ascending order of name.
template <typename Partitions>
std::string compute_partition_list_digest(Partitions&& partitions) {
  std::string bytes;
  for (const auto& partition : partitions) {
    append_value(bytes, static_cast<std::uint32_t>(partition.name().size()));
    bytes += partition.name();
    bytes += partition.digest();
  }
  return compute_digest(bytes);
}

// Both take a proto::DatasetSchema.
bool has_column_names(const auto& schema) {
  return schema.feature_name_checksum() != 0 || !schema.vector_column().empty();
}
std::uint64_t compute_column_name_checksum(const auto& schema) {
  return compute_checksum(schema.vector_column(), schema.feature_name_checksum());
}

}  // namespace coreset
