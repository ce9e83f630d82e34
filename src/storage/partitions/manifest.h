#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/partition_digest.h"
#include "proto/job.pb.h"
#include "proto/manifest.pb.h"

namespace coreset {

inline constexpr std::size_t kMaxStoredDimension = std::size_t{1} << 20;

// A manifest with the digest of its encoding.
struct StoredManifest {
  proto::Manifest contents;
  std::string digest;
};

std::string format_digest(std::string_view digest);

std::string encode_manifest(const proto::Manifest& manifest);

// Throws kDataLoss, naming `file_name`, unless the digest matches and the fields are consistent: extents and segments
// cover the same rows, and no offset overflows.
StoredManifest decode_manifest(std::string_view bytes, std::string_view file_name);

// Returns the number of rows that the manifest adds.
std::uint64_t count_added_rows(const proto::Manifest& manifest);

// Depends on the names' order. Returns 0 if there are none.
std::uint64_t compute_feature_name_checksum(const proto::Manifest& manifest);

proto::SiteVersion make_site_version(const StoredManifest& manifest);

}  // namespace coreset
