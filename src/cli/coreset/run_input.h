#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "testbed/local_cluster.h"

namespace coreset {

struct SiteInput {
  std::string site;
  // In ascending order of path. May be empty.
  std::vector<std::filesystem::path> files;
};

struct RunInput {
  std::vector<LocalRegion> regions;
  std::vector<SiteInput> sites;
  // The data files beside the region directories.
  std::vector<std::filesystem::path> ignored_files;
};

// Lists INPUT/<region>/<site>/<files>, following symbolic links and a site's subdirectories. Skips hidden entries,
// marker files and `output_directory`. Throws kInvalidArgument if there is no input file, or if one would be left out:
// beside the site directories, or in `output_directory`.
[[nodiscard]] RunInput scan_run_input(const std::filesystem::path& input_directory,
                                      const std::filesystem::path& output_directory);

}  // namespace coreset
