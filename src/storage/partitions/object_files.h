// The header of an object, the view of a site and the marker of a node: their encoding and their files
// (docs/stored-formats.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "proto/object_store.pb.h"
#include "storage/partitions/dataset_directory.h"

namespace coreset {

// A file is one of these lines, the protobuf message, and the digest of both.
inline constexpr std::string_view kObjectHeaderFormat = "coreset object 1\n";
inline constexpr std::string_view kViewFormat = "coreset view 1\n";
inline constexpr std::string_view kMarkerFormat = "coreset owner 1\n";

inline constexpr std::string_view kMarkerFileName = "owner";

std::string encode_object_header(const proto::ObjectHeader& header);
std::string encode_view(const proto::SiteView& view);

// Both throw kDataLoss, naming `file_name`, unless the digest matches and the fields are consistent: extents and runs
// cover the same rows, and no offset overflows.
proto::ObjectHeader decode_object_header(std::string_view bytes, std::string_view file_name);
proto::SiteView decode_view(std::string_view bytes, std::string_view file_name);

// Throws kDataLoss if the file is missing, damaged or another object's.
proto::ObjectHeader read_object_header(const DatasetDirectory& directory, std::uint64_t object_id);
// Replaces any earlier file, not atomically, and syncs its contents. The caller holds the writer lock, and syncs the
// directory.
void write_object_header(const DatasetDirectory& directory, const proto::ObjectHeader& header);

// Returns nothing if the file is missing or damaged. Needs no lock.
std::optional<proto::SiteView> read_view(const DatasetDirectory& directory);
// Replaces the view atomically and durably. Requires the writer lock.
void write_view(const DatasetDirectory& directory, const proto::SiteView& view);

// Returns nothing if the file is missing or damaged. Otherwise sets `status` to that of the file.
std::optional<proto::DirectoryMarker> read_marker(FileSystem& file_system, const std::filesystem::path& store_directory,
                                                  FileStatus& status);
// Replaces the marker durably, and atomically unless the disk is full.
void write_marker(FileSystem& file_system, const std::filesystem::path& store_directory,
                  const proto::DirectoryMarker& marker);

}  // namespace coreset
