#include "cli/coreset/run_input.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/error.h"
#include "cli/coreset/fetch.h"
#include "formats/row_source.h"

namespace coreset {
namespace {

using Path = std::filesystem::path;

// Left by archivers and file managers.
constexpr auto kMetadataNames = std::to_array<std::string_view>({"__MACOSX", "Thumbs.db", "desktop.ini", "lost+found"});
constexpr auto kDataExtensions =
    std::to_array<std::string_view>({".npy", ".fvecs", ".parquet", ".pq", ".csv", ".tsv", ".gz", kRowSourceExtension});

bool has_data_extension(const Path& path) {
  return std::ranges::contains(kDataExtensions, boost::algorithm::to_lower_copy(path.extension().string()));
}

// Whether `path` looks like rows that no earlier run has written.
bool is_input_file(const Path& path) {
  constexpr auto kOutputNames = std::to_array<std::string_view>(
      {kPointsFile, kWeightsFile, kCentersFile, kCoresetParquetFile, kCentersParquetFile, kLabelsFile});
  return has_data_extension(path) && !std::ranges::contains(kOutputNames, path.filename().string());
}

// An output directory inside the input directory is skipped, which must not leave out a region, a site or rows.
void check_holds_no_input(const Path& output_directory) {
  for (const auto& entry : std::filesystem::directory_iterator(output_directory)) {
    if (entry.path().filename().string().starts_with('.')) continue;
    check_argument(!entry.is_directory() && !is_input_file(entry.path()),
                   "output_directory={} is inside the input directory and holds path={}, which would be left out; "
                   "choose another output_directory",
                   output_directory.string(), entry.path().string());
  }
}

// Returns the entries that are neither hidden nor the output directory, in ascending order.
std::vector<Path> list_entries(const Path& directory, const Path& output_directory) {
  std::vector<Path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename().string();
    if (name.starts_with('.') || std::ranges::contains(kMetadataNames, name)) continue;
    // A link to an unmounted region or site must not pass for a file that is ignored.
    check_argument(entry.exists(), "cannot read path={}: it is a broken symbolic link", entry.path().string());
    std::error_code status;
    if (std::filesystem::equivalent(entry.path(), output_directory, status)) {
      check_holds_no_input(output_directory);
    } else {
      paths.push_back(entry.path());
    }
  }
  std::ranges::sort(paths);
  return paths;
}

void collect_files(const Path& directory, const Path& output_directory, std::vector<Path>& files) {
  for (const Path& path : list_entries(directory, output_directory)) {
    // Hadoop and Spark write _SUCCESS, _metadata and _temporary/ beside the data.
    if (path.filename().string().starts_with('_') && !has_data_extension(path)) continue;
    if (std::filesystem::is_directory(path)) {
      collect_files(path, output_directory, files);
    } else {
      check_argument(std::filesystem::is_regular_file(path), "cannot read path={}: it is not a regular file",
                     path.string());
      files.push_back(path);
    }
  }
}

RunInput scan_regions(const Path& input_directory, const Path& output_directory) {
  RunInput input;
  for (const Path& region_path : list_entries(input_directory, output_directory)) {
    if (!std::filesystem::is_directory(region_path)) {
      if (is_input_file(region_path)) input.ignored_files.push_back(region_path);
      continue;
    }
    LocalRegion& region = input.regions.emplace_back(region_path.filename().string());
    for (const Path& site_path : list_entries(region_path, output_directory)) {
      if (!std::filesystem::is_directory(site_path)) {
        check_argument(!has_data_extension(site_path),
                       "file={} belongs to no site; expected the layout INPUT/<region>/<site>/<files>",
                       site_path.string());
        continue;
      }
      region.sites.push_back(make_local_site_name(region.name, site_path.filename().string()));
      collect_files(site_path, output_directory, input.sites.emplace_back(region.sites.back()).files);
    }
  }
  return input;
}

}  // namespace

RunInput scan_run_input(const Path& input_directory, const Path& output_directory) {
  try {
    check_argument(std::filesystem::is_directory(input_directory),
                   "input_directory={} is not a directory; expected the layout INPUT/<region>/<site>/<files>",
                   input_directory.string());
    RunInput input = scan_regions(input_directory, output_directory);
    check_argument(std::ranges::any_of(input.sites, [](const SiteInput& site) { return !site.files.empty(); }),
                   "input_directory={} holds no rows; expected the layout INPUT/<region>/<site>/<files>",
                   input_directory.string());
    return input;
  } catch (const std::filesystem::filesystem_error& error) {
    throw Error(ErrorCode::kInvalidArgument, "cannot read input_directory={}: {}", input_directory.string(),
                error.what());
  }
}

}  // namespace coreset
