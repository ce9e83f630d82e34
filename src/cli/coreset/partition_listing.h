#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "formats/input_listing.h"

namespace coreset {

struct PartitionFiles {
  std::string name;
  std::vector<std::filesystem::path> files;
  // The KEY=VALUE directory from which `name` comes, if any.
  std::filesystem::path directory;
};

// Returns one partition, named VALUE, for each KEY=VALUE directory that is in `paths` or directly inside one of them,
// or nothing if there is no such directory. Throws kInvalidArgument if their keys differ or other files lie beside
// them.
[[nodiscard]] std::vector<PartitionFiles> list_partition_directories(std::span<const std::filesystem::path> paths,
                                                                     const RowPredicate& has_rows);

}  // namespace coreset
