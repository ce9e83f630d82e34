#include "formats/stale_files.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <ranges>
#include <regex>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "formats/input_tree.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

// A table's root has `subdirectory`, which holds an entry that matches `entry_pattern` unless that is null.
struct TableMarker {
  const char* format_name;
  const char* subdirectory;
  const char* entry_pattern = nullptr;
};

constexpr auto kTableMarkers = std::to_array<TableMarker>({
    {"Delta Lake", "_delta_log"},
    {"Apache Iceberg", "metadata", "[v0-9][0-9]*.metadata.json*"},
    {"Apache Hudi", ".hoodie"},
    {"Apache Paimon", "snapshot", "snapshot-+([0-9])"},
    {"Lance", "_versions", "*.manifest"},
    {"Spark Structured Streaming", "_spark_metadata"},
});

bool matches_pattern(const fs::path& path, const char* pattern) {
  return ::fnmatch(pattern, path.filename().c_str(), FNM_EXTMATCH) == 0;
}

// A missing or unreadable directory has no entries: an ancestor need not be readable.
std::vector<std::string> list_matching_names(const fs::path& directory, const char* pattern) {
  std::vector<std::string> names;
  for (const fs::path& path : list_readable_children(directory)) {
    if (matches_pattern(path, pattern)) names.push_back(path.filename());
  }
  return names;
}

[[noreturn]] void refuse_table(const fs::path& directory, std::string_view format_name) {
  throw Error(ErrorCode::kInvalidArgument,
              "cannot read directory={}: it is a table in the {} format, whose files include superseded and deleted "
              "rows; pass a Delta or Iceberg table to Python's ingest_table, or read it with its own library and pass "
              "it as an Arrow stream",
              directory.string(), format_name);
}

bool is_cache_file(const fs::path& path) { return matches_pattern(path, "cache-????????+([0-9a-f])*.arrow"); }

[[noreturn]] void refuse_cache_file(const fs::path& path) {
  throw Error(ErrorCode::kInvalidArgument,
              "cannot read path={}: it is a Hugging Face cache file, which repeats rows of other files; remove it, or "
              "pass only the data files by name",
              path.string());
}

struct Shard {
  std::string pattern;  // The name without these numbers.
  std::size_t index;
  std::size_t count;
};

std::optional<Shard> parse_shard_name(const fs::path& path) {
  // Names such as week_1_of_52 and top_10_of_2030 count no shards. A hash of the contents may follow the count.
  static const std::regex kShardPattern(
      R"((.*(?:part|shard|chunk)\D?|(?:.*\D)?(?=\d+.of.0))(\d{1,9})[-_]of[-_](\d{1,9})(?:-[0-9a-f]{16})?(\D.*))");
  const std::string name = path.filename();
  std::smatch match;
  if (!name.contains("of") || !std::regex_match(name, match, kShardPattern)) return std::nullopt;
  return Shard{match.str(1) + '*' + match.str(4), std::stoul(match.str(2)), std::stoul(match.str(3))};
}

}  // namespace

// Databricks marks each write by _started_ID and _committed_ID, and keeps overwritten files until a VACUUM.
void check_single_databricks_write(const fs::path& directory) {
  std::set<std::string> transaction_ids;
  for (const std::string& name : list_matching_names(directory, "_@(started|committed)_+([0-9])")) {
    transaction_ids.insert(name.substr(name.rfind('_')));
  }
  if (transaction_ids.size() > 1) refuse_table(directory, "Databricks transactional commit");
  if (transaction_ids.empty() || is_input_present(directory / ("_committed" + *transaction_ids.begin()))) return;
  throw Error(ErrorCode::kUnavailable, "cannot read directory={0}: it has _started{1} but no _committed{1}",
              directory.string(), *transaction_ids.begin());
}

void check_directory_is_not_table(const fs::path& directory) {
  for (const TableMarker& marker : kTableMarkers) {
    if (!is_input_directory(directory / marker.subdirectory)) continue;
    if (marker.entry_pattern == nullptr ||
        !list_matching_names(directory / marker.subdirectory, marker.entry_pattern).empty()) {
      refuse_table(directory, marker.format_name);
    }
  }
}

void check_files_are_outside_tables(std::span<const fs::path> files) {
  std::set<fs::path> checked_parents;
  std::set<fs::path> checked_ancestors;
  for (const fs::path& file : files) {
    if (file.extension() != ".parquet") continue;
    const fs::path parent = get_canonical_input(file).parent_path();
    if (matches_pattern(file, "ducklake-*")) refuse_table(parent, "DuckLake");
    if (!checked_parents.insert(parent).second) continue;
    if (matches_pattern(parent, "@(base|delta|delete_delta)_000+([0-9_v])")) refuse_table(parent, "Hive ACID");
    check_single_databricks_write(parent);
    for (fs::path ancestor = parent; checked_ancestors.insert(ancestor).second; ancestor = get_parent_input(ancestor)) {
      check_directory_is_not_table(ancestor);
    }
  }
}

fs::path get_directory_columns(const fs::path& file) {
  fs::path columns;
  for (const fs::path& name : file.parent_path()) {
    if (name.native().contains('=')) columns /= name;
  }
  return columns;
}

void check_parts_are_of_one_write(std::span<const fs::path> files) {
  std::map<fs::path, std::pair<std::size_t, std::set<std::size_t>>> writes;  // By pattern: the count and the indexes.
  std::map<fs::path, const fs::path*> first_files;                           // By directory.
  for (const fs::path& path : files) {
    const fs::path& first_file = *first_files.emplace(path.parent_path(), &path).first->second;
    if (is_cache_file(path) != is_cache_file(first_file)) refuse_cache_file(is_cache_file(path) ? path : first_file);
    const std::optional<Shard> shard = parse_shard_name(path);
    if (!shard) continue;
    auto& [count, indexes] = writes[path.parent_path() / shard->pattern];
    if (indexes.empty()) count = shard->count;
    check_argument(
        count == shard->count && indexes.insert(shard->index).second,
        "cannot read path={}: the files {} beside it are shards of different writes; leave out the stale ones",
        path.string(), shard->pattern);
  }
}

void check_parts_are_complete(std::span<const fs::path> files) {
  using Series = std::pair<fs::path, std::size_t>;  // The directory columns and the pattern; the count.
  std::map<Series, std::multimap<std::size_t, fs::path>> shards;
  for (const fs::path& path : files) {
    if (files.size() > 1 && is_cache_file(path)) refuse_cache_file(path);
    if (const std::optional<Shard> shard = parse_shard_name(path))
      shards[{get_directory_columns(path) / shard->pattern, shard->count}].emplace(shard->index, path);
  }
  for (const auto& [series, paths] : shards) {
    const std::size_t index_count = std::set(std::from_range, paths | std::views::keys).size();
    check_argument(index_count >= series.second && paths.size() % index_count == 0,
                   "cannot read the shards like path={}: their names give shard_count={}, but file_count={}; add the "
                   "missing shards, or pass the files by name to read only some",
                   paths.begin()->second.string(), series.second, paths.size());
  }
}

}  // namespace coreset
