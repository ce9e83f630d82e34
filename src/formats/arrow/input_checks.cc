#include "formats/arrow/input_checks.h"

#include <parquet/exception.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <string>

#include "base/error.h"
#include "formats/arrow/open_row_reader.h"
#include "formats/input_listing.h"
#include "formats/stale_files.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

// Returns null if `path` is no Parquet file.
std::shared_ptr<parquet::FileMetaData> read_footer(const fs::path& path) {
  try {
    std::error_code ignored;
    return fs::is_regular_file(path, ignored) ? parquet::ParquetFileReader::OpenFile(path)->metadata() : nullptr;
  } catch (const parquet::ParquetException&) {
    return nullptr;
  }
}

// Returns the files that the _metadata of `directory` lists.
std::set<fs::path> read_summary(const fs::path& directory) {
  const auto summary = read_footer(directory / "_metadata");
  std::set<fs::path> files;
  for (int index = 0; summary && summary->num_columns() > 0 && index < summary->num_row_groups(); ++index) {
    const fs::path path = summary->RowGroup(index)->ColumnChunk(0)->file_path();
    if (path.empty() || path.is_absolute()) return {};  // It does not describe this directory.
    files.insert((directory / path).lexically_normal());
  }
  return files;
}

// Compares `directory` with `listed_files`, the summary of `root`, unless that lists no file in it. Both are canonical.
void check_summary(const fs::path& root, const std::set<fs::path>& listed_files, const fs::path& directory) {
  const auto check_agreement = [&](bool agrees, std::string_view difference, const fs::path& path) {
    check_argument(agrees,
                   "cannot read directory={}: its _metadata {} path={}, so the files are not those of one complete "
                   "write; write the directory again, or remove _metadata if that is stale",
                   root.string(), difference, path.string());
  };
  auto expected_files = std::ranges::subrange(listed_files.lower_bound(directory), listed_files.end()) |
                        std::views::take_while([&](const fs::path& path) {
                          return std::ranges::mismatch(directory, path).in1 == directory.end();
                        });
  if (expected_files.begin() == expected_files.end()) return;
  for (const fs::path& path : expected_files) check_agreement(fs::exists(path), "lists the missing", path);
  for (const fs::path& path : list_input_files({&directory, 1})) {
    // A summary lists row groups, so it omits a file without rows.
    const auto footer = listed_files.contains(path) ? nullptr : read_footer(path);
    check_agreement(!footer || footer->num_rows() == 0, "does not list", path);
  }
}

struct ContentOrder {
  bool operator()(const fs::path& left, const fs::path& right) const {
    std::ifstream left_stream(left);
    std::ifstream right_stream(right);
    using Iterator = std::istreambuf_iterator<char>;
    return std::lexicographical_compare(Iterator(left_stream), Iterator(), Iterator(right_stream), Iterator());
  }
};

}  // namespace

void check_parquet_summaries(std::span<const fs::path> paths) {
  std::map<fs::path, std::set<fs::path>> summaries;
  for (const fs::path& path : paths) {
    if (std::error_code ignored; !fs::is_directory(path, ignored)) continue;
    const fs::path directory = fs::canonical(path);
    for (fs::path root = directory; root.has_relative_path();) {
      root = root.parent_path();
      if (!summaries.contains(root)) summaries[root] = read_summary(root);
      check_summary(root, summaries[root], directory);
    }
  }
  std::set<fs::path> visited_paths;
  for (std::vector pending(std::from_range, paths); !pending.empty();) {
    const fs::path path = std::move(pending.back());
    pending.pop_back();
    if (std::error_code ignored; !fs::is_directory(path, ignored) || !visited_paths.insert(fs::canonical(path)).second)
      continue;
    pending.append_range(list_input_directory(path).directories);
    const fs::path directory = fs::canonical(path);
    check_summary(directory, read_summary(directory), directory);
  }
}

void check_files_are_no_copies(std::span<const fs::path> files, const ReaderOptions& options) {
  if (options.id_column.empty()) return;
  std::map<std::pair<fs::path, std::uintmax_t>, std::set<fs::path, ContentOrder>> groups;  // By columns and size.
  for (const fs::path& path : files) {
    std::error_code ignored;
    const auto [original, is_new] = groups[{get_directory_columns(path), fs::file_size(path, ignored)}].insert(path);
    RowBatch batch;
    check_argument(is_new || !open_row_reader(path, options)->read_batch(batch),
                   "cannot read path={}: it has the same bytes as path={}, so each ID would count twice; remove one",
                   path.string(), original->string());
  }
}

}  // namespace coreset
