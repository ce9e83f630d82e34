#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "catalog/state/site_state.h"

namespace coreset {

// Each file with IDs in a current partition of one dataset, by its get_stored_rounding_checksum. The first search
// builds it, so neither a replay nor a state that plans no command pays for it. Not thread-safe, even if const.
class IdFileIndex {
 public:
  struct IdFile {
    const SiteState* site = nullptr;
    std::uint64_t stored_checksum = 0;

    bool operator==(const IdFile&) const = default;
  };

  // These follow each change of a current partition.
  void add_files(const SiteState& site, const FileList& files);
  void remove_files(const SiteState& site, const FileList& files);

  // `sites` are those of the dataset.
  [[nodiscard]] std::vector<IdFile> find_files(const std::map<std::string, SiteState, std::less<>>& sites,
                                               std::uint64_t rounding_checksum) const;

 private:
  void insert_files(const SiteState& site, const FileList& files) const;

  mutable std::optional<std::unordered_multimap<std::uint64_t, IdFile>> files_;
};

}  // namespace coreset
