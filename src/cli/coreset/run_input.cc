#include "cli/coreset/run_input.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/error.h"
#include "base/object_uri.h"
#include "cli/coreset/fetch.h"
#include "formats/arrow/input_checks.h"
#include "formats/arrow/open_row_reader.h"
#include "formats/input_listing.h"
#include "formats/input_tree.h"
#include "synthetic/synthetic_export.h"

namespace coreset {
namespace {

using Path = std::filesystem::path;

constexpr auto kOutputNames =
    std::to_array<std::string_view>({kPointsFile, kWeightsFile, kCentersFile, kCoresetParquetFile, kCentersParquetFile,
                                     kModelFile, kLabelsFile, kReportFile});

bool has_output_name(const Path& path) { return std::ranges::contains(kOutputNames, path.filename().string()); }

// An output directory inside the input directory is skipped, which must not leave out a region, a site or rows.
void check_holds_no_input(const Path& output_directory, const Path& input_directory) {
  if (!std::filesystem::is_directory(output_directory) || !std::filesystem::is_directory(input_directory)) return;
  const Path relative_path = std::filesystem::relative(output_directory, input_directory);
  if (relative_path == "." || *relative_path.begin() == "..") return;
  for (const auto& entry : std::filesystem::directory_iterator(output_directory)) {
    if (entry.path().filename().string().starts_with('.')) continue;
    check_argument(!entry.is_directory() && (!has_data_extension(entry.path()) || has_output_name(entry.path())),
                   "output_directory={} is inside the input directory and holds path={}, which would be left out; "
                   "choose another output_directory",
                   output_directory.string(), entry.path().string());
  }
}

DirectoryListing list_entries(const Path& directory, const Path& output_directory) {
  DirectoryListing listing = list_input_directory(directory);
  std::erase_if(listing.directories, [&](const Path& path) {
    std::error_code ignored;
    if (!std::filesystem::equivalent(path, output_directory, ignored)) return false;
    check_holds_no_input(output_directory, std::filesystem::canonical(path).parent_path());
    return true;
  });
  return listing;
}

RunInput scan_regions(const Path& input_directory, const Path& output_directory, const RowPredicate& has_rows) {
  const DirectoryListing root = list_entries(input_directory, output_directory);
  RunInput input{.ignored_files = root.files};
  std::erase_if(input.ignored_files,
                [](const Path& path) { return has_output_name(path) || path.filename() == kDatasetDescriptionName; });
  std::vector<Path> site_paths;
  for (const Path& region_path : root.directories) {
    LocalRegion& region = input.regions.emplace_back(region_path.filename().string());
    const DirectoryListing listing = list_entries(region_path, output_directory);
    for (const Path& path : listing.files) {
      check_argument(!has_data_extension(path),
                     "file={} belongs to no site; expected the layout INPUT/<region>/<site>/<files>", path.string());
      input.ignored_files.push_back(path);
    }
    for (const Path& site_path : listing.directories) {
      region.sites.push_back(make_local_site_name(region.name, site_path.filename().string()));
      input.sites.push_back({region.sites.back()});
      site_paths.push_back(site_path);
    }
  }
  std::vector<std::vector<Path>> site_files = list_files_by_path(site_paths, output_directory, has_rows);
  for (auto&& [site, files] : std::views::zip(input.sites, site_files)) site.files = std::move(files);
  return input;
}

RunInput scan_single_site(const std::vector<Path>& paths, const Path& output_directory, const RowPredicate& has_rows) {
  for (const Path& path : paths) {
    std::error_code ignored;
    check_argument(!std::filesystem::equivalent(path, output_directory, ignored),
                   "output_directory={} is the input directory, so the next run would read the results as rows; choose "
                   "another output_directory",
                   output_directory.string());
  }
  for (const std::string_view name : kOutputNames) {
    if (output_directory.empty() || !std::filesystem::exists(output_directory / name)) continue;
    for (const Path& path : paths) check_output_is_not_input(output_directory / name, path);
  }
  const std::string site = make_local_site_name("local", "local");
  return {.regions = {{"local", {site}}}, .sites = {{site, list_input_files(paths, output_directory, has_rows)}}};
}

// Returns nothing unless `options` read a row from the file, and it names its columns.
auto read_columns(const Path& path, ReaderOptions options) {
  using Columns = std::tuple<std::size_t, std::vector<std::string>, std::string>;
  options.report_features = nullptr;
  options.skip_invalid_rows = true;
  try {
    const std::unique_ptr<RowReader> reader = open_row_reader(path, options);
    const bool has_names = !reader->get_feature_names().empty() || !reader->get_vector_column_name().empty();
    if (RowBatch batch; has_names && reader->read_batch(batch))
      return std::optional<Columns>(
          {reader->get_dimension(), reader->get_feature_names(), reader->get_vector_column_name()});
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument) throw;
  }
  return std::optional<Columns>();
}

// A file beside the region directories may describe the sites, but one with their columns holds rows like theirs.
void check_ignored_files_hold_no_rows(const RunInput& input, const ReaderOptions& options) {
  for (const Path& path : input.ignored_files) {
    const auto columns = has_data_extension(path) ? read_columns(path, options) : std::nullopt;
    if (!columns) continue;
    for (const Path& site_path : input.sites | std::views::transform(&SiteInput::files) | std::views::join) {
      const auto site_columns = read_columns(site_path, options);
      check_argument(columns != site_columns,
                     "file={} belongs to no site, but has the columns of file={}; move it into a site's directory or "
                     "out of INPUT, or pass the entries of INPUT as arguments to read them as one site",
                     path.string(), site_path.string());
      if (site_columns) break;
    }
  }
}

bool has_site_directories(const Path& path, const Path& output_directory) {
  return is_input_directory(path) &&
         std::ranges::any_of(list_entries(path, output_directory).directories, [&](const Path& region_path) {
           return !list_entries(region_path, output_directory).directories.empty();
         });
}

}  // namespace

RunInput scan_run_input(const std::vector<Path>& locations, const Path& output_directory,
                        const ReaderOptions& options) {
  const std::vector paths(std::from_range, locations | std::views::transform(normalize_location));
  try {
    for (const Path& path : paths) check_holds_no_input(output_directory, path);
    const RowPredicate has_rows = make_row_predicate(options);
    RunInput input = paths.size() == 1 && has_site_directories(paths.front(), output_directory)
                         ? scan_regions(paths.front(), output_directory, has_rows)
                         : scan_single_site(paths, output_directory, has_rows);
    check_parquet_summaries(paths);
    check_ignored_files_hold_no_rows(input, options);
    check_argument(std::ranges::any_of(input.sites, [](const SiteInput& site) { return !site.files.empty(); }),
                   "input_directory={} holds no rows; expected files, or the layout INPUT/<region>/<site>/<files>",
                   paths.front().string());
    return input;
  } catch (const std::filesystem::filesystem_error& error) {
    throw Error(ErrorCode::kInvalidArgument, "cannot read input_directory={}: {}", paths.front().string(),
                error.what());
  }
}

void check_output_is_not_input(const Path& output_path, const Path& input_path) {
  std::error_code ignored;
  const bool is_same_object = is_object_uri(output_path) && output_path == input_path;
  check_argument(!is_same_object && !std::filesystem::equivalent(output_path, input_path, ignored),
                 "cannot write output={}: it is an input file; choose another path", output_path.string());
}

void print_ignored_files(const RunInput& input) {
  if (input.ignored_files.empty()) return;
  fmt::print(stderr, "warning: ignored {} files outside the site directories, such as {}\n", input.ignored_files.size(),
             input.ignored_files.front().string());
}

}  // namespace coreset
