#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "catalog/state/site_state.h"

namespace coreset {

// The files of one dataset's current partitions, by their paths and rows. The first search for a partition name builds
// the index of that name, which includes its appends. Not thread-safe, even if const.
class PathFileIndex {
 public:
  // These follow each change of a current partition.
  void add_files(const SiteState& site, const PartitionState& partition);
  void remove_files(const SiteState& site, const PartitionState& partition);

  // Returns the sites at which the partition `target`, or an append to it, has a file with the path and the rows of
  // `file`, in no order. `target` is a result of get_append_target, and `sites` are those of the dataset.
  [[nodiscard]] std::vector<const SiteState*> find_sites(const std::map<std::string, SiteState, std::less<>>& sites,
                                                         std::string_view target,
                                                         const proto::PartitionFile& file) const;

  // Frees the memory, and changes no result.
  void clear() { targets_.clear(); }

 private:
  // The checksums of the path and of the rows.
  using FileKey = std::pair<std::uint64_t, std::uint64_t>;
  using Files = std::unordered_multimap<FileKey, const SiteState*, boost::hash<FileKey>>;

  [[nodiscard]] static FileKey make_file_key(const proto::PartitionFile& file);
  [[nodiscard]] static std::vector<FileKey> list_file_keys(const FileList& files);

  mutable std::map<std::string, Files, std::less<>> targets_;
};

}  // namespace coreset
