#include "catalog/state/id_file_index.h"

#include <algorithm>
#include <ranges>

#include "catalog/state/partition_contents.h"

namespace coreset {

void IdFileIndex::add_files(const SiteState& site, const FileList& files) { insert_files(site, files); }

void IdFileIndex::insert_files(const SiteState& site, const FileList& files) const {
  if (!files_) return;
  for (const proto::PartitionFile& file : files.view_checksums()) {
    if (file.id_file_checksum() == 0) continue;
    files_->emplace(get_stored_rounding_checksum(file), IdFile{&site, get_stored_checksum(file)});
  }
}

void IdFileIndex::remove_files(const SiteState& site, const FileList& files) {
  if (!files_) return;
  for (const proto::PartitionFile& file : files.view_checksums()) {
    if (file.id_file_checksum() == 0) continue;
    const auto [begin, end] = files_->equal_range(get_stored_rounding_checksum(file));
    const IdFile removed{&site, get_stored_checksum(file)};
    files_->erase(std::find_if(begin, end, [&](const auto& entry) { return entry.second == removed; }));
  }
}

std::vector<IdFileIndex::IdFile> IdFileIndex::find_files(const std::map<std::string, SiteState, std::less<>>& sites,
                                                         std::uint64_t rounding_checksum) const {
  if (!files_) {
    files_.emplace();
    for (const SiteState& site : sites | std::views::values) {
      for (const PartitionState* partition : site.list_current_partitions()) insert_files(site, partition->files);
    }
  }
  const auto [begin, end] = files_->equal_range(rounding_checksum);
  return {std::from_range, std::ranges::subrange(begin, end) | std::views::values};
}

}  // namespace coreset
