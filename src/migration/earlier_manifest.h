// Reads the manifests of formats 1 to 5, and the empty files beside them.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "proto/earlier_formats.pb.h"
#include "storage/partitions/dataset_directory.h"

namespace coreset {

struct EarlierFiles {
  // Of the newest manifest, or 0 if there is none.
  std::uint64_t newest_version = 0;
  // The last version that the job store had confirmed. 0 before manifest format 3.
  std::uint64_t acknowledged_version = 0;
  // The files of these partitions may be gone. Format 1 marks a partition by the version that added it.
  std::set<std::uint64_t> collected_file_ids;
  std::set<std::uint64_t> collected_versions;
  // Every file that only earlier releases use.
  std::vector<std::string> names;
  // The objects that have other files than those, and no header.
  std::set<std::uint64_t> headerless_object_ids;
};

[[nodiscard]] EarlierFiles list_earlier_files(const DatasetDirectory& directory);

// Returns the newest manifest, without the layouts of collected partitions. Throws kDataLoss if it is missing, damaged
// or another dataset's.
[[nodiscard]] proto::earlier::Manifest read_earlier_manifest(const DatasetDirectory& directory,
                                                             const EarlierFiles& files);

}  // namespace coreset
