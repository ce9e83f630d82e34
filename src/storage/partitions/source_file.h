// The path and status by which a partition records an input file.
#pragma once

#include <filesystem>

#include "proto/manifest.pb.h"
#include "storage/file_system/file_system.h"

namespace coreset {

// Like FileSystem::resolve_path, but keeps a URI.
std::filesystem::path resolve_source_path(FileSystem& file_system, const std::filesystem::path& path);

// Returns the file's paths and its status.
proto::SourceFile describe_source_file(FileSystem& file_system, const std::filesystem::path& path);

// Returns the path by which an ingest recognizes the file.
inline const std::string& get_source_name(const proto::SourceFile& file) {
  return file.link_path().empty() ? file.path() : file.link_path();
}

// Returns the input file, whose path is empty for a stream and for generated rows.
inline const proto::SourceFile& get_source_file(const proto::Extent& extent) {
  return extent.has_registered() ? extent.registered() : extent.source();
}

}  // namespace coreset
