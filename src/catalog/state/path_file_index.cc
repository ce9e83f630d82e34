#include "catalog/state/path_file_index.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "catalog/state/partition_contents.h"

namespace coreset {

PathFileIndex::FileKey PathFileIndex::make_file_key(const proto::PartitionFile& file) {
  return {file.path_checksum() != 0 ? file.path_checksum() : compute_checksum(file.name()), get_stored_checksum(file)};
}

std::vector<PathFileIndex::FileKey> PathFileIndex::list_file_keys(const FileList& files) {
  // Only a file without a path needs its name, which is compressed.
  if (std::ranges::contains(files.view_checksums(), 0U, &proto::PartitionFile::path_checksum))
    return {std::from_range, files.decode_files() | std::views::transform(make_file_key)};
  return {std::from_range, files.view_checksums() | std::views::transform(make_file_key)};
}

void PathFileIndex::add_files(const SiteState& site, const PartitionState& partition) {
  const auto target = targets_.find(get_append_target(partition.get_name()));
  if (target == targets_.end()) return;
  for (const FileKey& key : list_file_keys(partition.files)) target->second.emplace(key, &site);
}

void PathFileIndex::remove_files(const SiteState& site, const PartitionState& partition) {
  const auto target = targets_.find(get_append_target(partition.get_name()));
  if (target == targets_.end()) return;
  for (const FileKey& key : list_file_keys(partition.files)) {
    const auto [begin, end] = target->second.equal_range(key);
    target->second.erase(std::ranges::find(begin, end, &site, &Files::value_type::second));
  }
}

std::vector<const SiteState*> PathFileIndex::find_sites(const std::map<std::string, SiteState, std::less<>>& sites,
                                                        std::string_view target,
                                                        const proto::PartitionFile& file) const {
  auto entry = targets_.find(target);
  if (entry == targets_.end()) {
    Files files;
    for (const SiteState& site : sites | std::views::values) {
      std::vector<const PartitionState*> partitions = site.list_current_appends(target);
      if (const PartitionState* partition = site.find_current_partition(target)) partitions.push_back(partition);
      for (const PartitionState* partition : partitions) {
        for (const FileKey& key : list_file_keys(partition->files)) files.emplace(key, &site);
      }
    }
    entry = targets_.emplace(target, std::move(files)).first;
  }
  const auto [begin, end] = entry->second.equal_range(make_file_key(file));
  return {std::from_range, std::ranges::subrange(begin, end) | std::views::values};
}

}  // namespace coreset
