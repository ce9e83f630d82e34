#include "cli/coreset/partition_listing.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/error.h"
#include "formats/input_listing.h"
#include "formats/input_tree.h"

namespace coreset {
namespace {

using Path = std::filesystem::path;

struct DirectoryName {
  std::string key;
  std::string value;
};

// The key is empty unless the name is KEY=VALUE.
DirectoryName parse_directory_name(const Path& path) {
  const std::string name = (path.has_filename() ? path : path.parent_path()).filename();
  const std::size_t separator = name.find('=');
  if (separator == std::string::npos) return {};
  return {name.substr(0, separator), name.substr(separator + 1)};
}

}  // namespace

std::vector<PartitionFiles> list_partition_directories(std::span<const Path> paths, const RowPredicate& has_rows) {
  std::vector<Path> directories;
  std::vector<Path> other_paths;
  for (const Path& path : paths) {
    if (!is_input_directory(path)) {
      other_paths.push_back(path);
    } else if (!parse_directory_name(path).key.empty()) {
      directories.push_back(path);
    } else {
      const DirectoryListing listing = list_input_directory(path);
      other_paths.append_range(listing.files);
      for (const Path& child : listing.directories) {
        (parse_directory_name(child).key.empty() ? other_paths : directories).push_back(child);
      }
    }
  }
  if (directories.empty()) return {};
  constexpr std::string_view kRemedy = "ingest them separately, or as one partition with --partition";
  if (const std::vector<Path> other_files = list_input_files(other_paths); !other_files.empty()) {
    throw Error(ErrorCode::kInvalidArgument, "cannot ingest {}, which is in no partition, with the partition {}; {}",
                other_files.front().string(), directories.front().string(), kRemedy);
  }
  std::vector<PartitionFiles> partitions;
  for (const Path& directory : directories) {
    auto [key, value] = parse_directory_name(directory);
    check_argument(key == parse_directory_name(directories.front()).key,
                   "cannot ingest {} with {}: their partition keys differ; {}", directory.string(),
                   directories.front().string(), kRemedy);
    partitions.push_back({std::move(value), {}, directory});
  }
  std::vector<std::vector<Path>> files = list_files_by_path(directories, {}, has_rows);
  for (auto&& [partition, partition_files] : std::views::zip(partitions, files))
    partition.files = std::move(partition_files);
  return partitions;
}

}  // namespace coreset
