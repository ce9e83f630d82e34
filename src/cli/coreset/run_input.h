#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "formats/row_reader.h"
#include "local_cluster/local_cluster.h"

namespace coreset {

struct SiteInput {
  std::string site;
  // In natural order of path. May be empty.
  std::vector<std::filesystem::path> files;
};

struct RunInput {
  std::vector<LocalRegion> regions;
  std::vector<SiteInput> sites;
  // The files outside the site directories that have an unknown type or other columns.
  std::vector<std::filesystem::path> ignored_files;
};

// Lists one directory of the layout INPUT/<region>/<site>/<files> by the rules of formats/input_listing.h. Any other
// `paths` become the one site local/local. Skips `output_directory`. Throws kInvalidArgument if there is no input file,
// or if one would be left out: outside the site directories, or in `output_directory`.
[[nodiscard]] RunInput scan_run_input(const std::vector<std::filesystem::path>& locations,
                                      const std::filesystem::path& output_directory, const ReaderOptions& options);

// Throws kInvalidArgument if both paths reach one file.
void check_output_is_not_input(const std::filesystem::path& output_path, const std::filesystem::path& input_path);

// Prints a warning to standard error if there are ignored files.
void print_ignored_files(const RunInput& input);

}  // namespace coreset
