// The encoding of manifest files, and the migration from format 1.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "proto/manifest.pb.h"

namespace coreset {

inline constexpr std::size_t kMaxStoredDimension = std::size_t{1} << 20;
// The size of every RowRun but a partition's last.
inline constexpr std::uint32_t kRunRowCount = 1 << 20;

// A manifest file is one of these lines, the protobuf message, and the digest of both.
inline constexpr std::string_view kManifestHeader = "coreset manifest 5\n";
// Formats 2 to 4 lack only fields whose absence format 5 allows.
inline constexpr std::string_view kFormat4ManifestHeader = "coreset manifest 4\n";
inline constexpr std::string_view kFormat3ManifestHeader = "coreset manifest 3\n";
inline constexpr std::string_view kFormat2ManifestHeader = "coreset manifest 2\n";
inline constexpr std::string_view kFormat1ManifestHeader = "coreset manifest 1\n";

std::string encode_manifest(const proto::Manifest& manifest);

// Throws kDataLoss, naming `file_name`, unless the digest matches and the fields are consistent: extents and runs cover
// the same rows, no name occurs twice in a version, and no offset overflows.
proto::Manifest decode_manifest(std::string_view bytes, std::string_view file_name);

// Converts a chain of format 1 manifests, in memory. Each one's rows become an unnamed partition with the same files.
// Both methods throw like decode_manifest.
class ManifestMigration {
 public:
  // Call for each version in order, from 1. Also throws if the manifest is not the child of the one before it.
  void add_version(std::string_view bytes, std::string_view file_name, bool is_collected);
  [[nodiscard]] proto::Manifest finish_manifest(std::string_view file_name);

 private:
  proto::Manifest manifest_;
  // The last entries of manifest_.partitions(), which the newest version holds.
  int current_partition_count_ = 0;
  std::uint64_t current_row_count_ = 0;
};

}  // namespace coreset
