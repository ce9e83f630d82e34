#include "formats/input_listing.h"

#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <string>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/object_uri.h"
#include "formats/input_tree.h"
#include "formats/row_reader.h"
#include "formats/stale_files.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDataFilePattern =
    "*.@(npy|[fb]vecs|@(f|f16|[ui]8)bin|parquet|pq|[ct]sv?(.gz)|arrow|arrows|feather|synthetic)";
// Left by archivers, file managers, and the uncommitted tasks of Hadoop, Hive and Spark.
constexpr const char* kToolEntryPattern =
    "@(.*|~$*|__MACOSX|__pycache__|Thumbs.db|desktop.ini|lost+found|_temporary|_logs|_tmp.*|_task_tmp.*|__magic*)";
// The directories in which those tasks write until their job commits.
constexpr const char* kStagingDirectoryPattern = "@(_temporary|_tmp.*|_task_tmp.*|__magic*|.@(spark|hive)-staging*)";
// The hidden files that a finished directory may have. Copy programs write to any other hidden name, and then rename
// it.
constexpr const char* kPlaceholderFilePattern = ".@(*keep*|gitignore|empty|placeholder|DS_Store|directory|_*)";
// Markers, checksums, documentation and scripts. A file of any other unknown type may hold rows, and its reader refuses
// it.
constexpr const char* kCompanionFilePattern =
    "@(_!(*.*)|*_$folder$|"
    "README?([-_.]*)|LICEN[CS]E.*|"
    "@(LICEN[CS]E|NOTICE|CHANGELOG|NOTES|@(MD5|SHA*([-0-9])|B[23]|CK|CHECK)SUMS)?([-_]*([!.])*(.[0-9]))"
    "?(?(.[a-z][a-z]?([-_]+([a-z])))+(.@(txt|asc|sig|gpg)))|"
    "?(*[-_.])@(MD5|SHA+([0-9])|CHECK)SUMS?(.txt|.json)|"
    "?(_)@(manifest|metadata|schema|dataset_info)?(.json)|"
    "*.@(crc?(32)|@(md5|sha+([0-9])|b[23])?(sum)|sfv|sign|minisig|"
    "md|markdown|adoc|rtf|rst|pdf|doc|docx|odt|htm|html|png|jpg|svg|log|yaml|yml|toml|ipynb|py|sh))";

bool matches_pattern(const fs::path& path, const char* pattern) {
  return ::fnmatch(pattern, path.filename().c_str(), FNM_EXTMATCH | FNM_CASEFOLD) == 0;
}

// Removes the leading digits from `text`, and returns them without leading zeros.
std::string_view take_number(std::string_view& text) {
  std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  text.remove_prefix(digits.size());
  digits.remove_prefix(std::min(digits.size(), digits.find_first_not_of('0')));
  return digits;
}

bool is_empty_input(const fs::path& path) {
  return is_input_directory(path) ? list_input_children(path).empty() : get_input_size_bytes(path) == 0;
}

// Spark and Arrow skip such a directory, and other tools read it, so the user has to decide.
void check_holds_no_data_file(const fs::path& directory, const fs::path& subdirectory) {
  for (const fs::path& path : list_input_children(subdirectory)) {
    check_argument(!has_data_extension(path) && !is_input_link(path),
                   "cannot read directory={}: its leading underscore marks it as hidden, but it holds path={}; rename "
                   "it without the underscore to read it, or with a leading dot to skip it",
                   directory.string(), path.string());
    if (is_input_directory(path)) check_holds_no_data_file(directory, path);
  }
}

[[noreturn]] void refuse_unfinished_write(const fs::path& directory, std::string_view missing_entry,
                                          const fs::path& staging_directory) {
  throw Error(ErrorCode::kUnavailable,
              "cannot read directory={}: it has no {}, and path={} belongs to an unfinished write; retry once that is "
              "complete, or remove the path",
              directory.string(), missing_entry, staging_directory.string());
}

// Returns `directory` and the ancestors that may be the root of its table, which is above the KEY=VALUE directories.
std::vector<fs::path> list_table_roots(const fs::path& directory) {
  std::vector roots{get_canonical_input(directory)};
  while (matches_pattern(roots.back(), "*=*") && get_parent_input(roots.back()) != roots.back())
    roots.push_back(get_parent_input(roots.back()));
  return roots;
}

// Whether the marker follows every file by at least `margin_ns`.
bool has_success_marker(const fs::path& table, std::span<const fs::path> files, std::int64_t margin_ns = 0) {
  const fs::path marker = table / "_SUCCESS";
  return is_input_present(marker) && std::ranges::all_of(files, [&](const fs::path& file) {
           return get_input_modification_time_ns(file) + margin_ns <= get_input_modification_time_ns(marker);
         });
}

// Hadoop's committer moves files into place one by one, in its version 2 as each task ends, and writes _SUCCESS last.
// An appending job leaves the earlier _SUCCESS.
void check_write_is_committed(const fs::path& directory, std::span<const fs::path> files) {
  check_single_databricks_write(directory);
  // An object's time is in whole seconds, so an equal one does not tell which was written first.
  const std::int64_t margin_ns = is_object_uri(directory) ? 1 : 0;
  for (const fs::path& table : list_table_roots(directory)) {
    const fs::path staging_directory = table / "_temporary";
    if (is_input_directory(staging_directory) && !is_empty_input(staging_directory) &&
        !has_success_marker(table, files, margin_ns)) {
      refuse_unfinished_write(directory, "_SUCCESS file as recent as its data", staging_directory);
    }
  }
}

// Spark leaves a part without bytes for a task without rows, but so does a writer that has yet to flush. An object is
// visible only when it is complete.
void check_parts_are_flushed(const fs::path& directory, std::span<const fs::path> files) {
  if (is_object_uri(directory)) return;
  for (const fs::path& path : files) {
    if (!matches_pattern(path, "part-*") || !is_empty_input(path)) continue;
    // A copy of the directory has other modification times.
    const auto is_marker = [](const fs::path& entry) { return matches_pattern(entry, "_@(SUCCESS|committed_*)"); };
    const auto has_marker = [&](const fs::path& table) { return has_success_marker(table, {&path, 1}); };
    if (std::ranges::none_of(list_table_roots(directory), has_marker) &&
        std::ranges::none_of(list_input_children(directory), is_marker)) {
      refuse_unfinished_write(directory, "_SUCCESS file", path);
    }
  }
}

DirectoryListing list_entries(const fs::path& directory) {
  const std::vector<fs::path> children = list_input_children(directory);
  check_directory_is_not_table(directory);
  DirectoryListing listing;
  for (const fs::path& path : children) {
    if (matches_pattern(path, kToolEntryPattern)) continue;
    // A link to an unmounted disk must not pass for a file that is ignored.
    const fs::file_type type = get_input_type(path);
    check_argument(type != fs::file_type::not_found, "cannot read path={}: it is a broken symbolic link",
                   path.string());
    if (type != fs::file_type::directory) {
      // Hadoop's shell renames such a file once it has copied it.
      if (matches_pattern(path, "*._COPYING_")) refuse_unfinished_write(directory, "complete copy of a file", path);
      if (has_data_extension(path) || !matches_pattern(path, kCompanionFilePattern)) listing.files.push_back(path);
    } else if (matches_pattern(path, "_!(*=*)")) {
      check_holds_no_data_file(path, path);
    } else {
      listing.directories.push_back(path);
    }
  }
  check_write_is_committed(directory, listing.files);
  check_parts_are_flushed(directory, listing.files);
  std::ranges::sort(listing.directories, precedes_naturally, &fs::path::native);
  std::ranges::sort(listing.files, precedes_naturally, &fs::path::native);
  return listing;
}

// Adds the names of the KEY=VALUE directories below `directory`, without those inside others.
void add_partition_directories(const fs::path& directory, std::set<std::string>& names) {
  for (const fs::path& path : list_readable_children(directory)) {
    if (!is_input_directory(path) || is_input_link(path)) continue;
    matches_pattern(path, "*=*") ? void(names.insert(path.filename())) : add_partition_directories(path, names);
  }
}

// A write creates its table's directory `partition` only when it commits. So if that exists, a write that has staged
// only other partitions does not concern it.
void check_has_no_staging_directory(const fs::path& root, const fs::path& directory, const fs::path& partition = {}) {
  for (const fs::path& path : list_readable_children(directory)) {
    if (!matches_pattern(path, kStagingDirectoryPattern) || is_empty_input(path)) continue;
    std::set<std::string> staged_names;
    if (!partition.empty()) add_partition_directories(path, staged_names);
    if (staged_names.empty() || staged_names.contains(partition)) refuse_unfinished_write(root, "committed rows", path);
  }
}

// Hadoop keeps the checksum of NAME in .NAME.crc.
bool is_checksum_of_visible_file(const fs::path& path) {
  return matches_pattern(path, ".[!.]*.crc") &&
         is_input_present(get_parent_input(path) / path.stem().string().substr(1));
}

// `directory` is in the tree of `root`, whose data files have no rows.
void check_has_no_open_file(const fs::path& root, const fs::path& directory) {
  for (const fs::path& path : list_readable_children(directory)) {
    if (is_input_directory(path)) {
      if (is_input_link(path) || matches_pattern(path, kToolEntryPattern)) continue;
      check_has_no_staging_directory(root, path);
      check_has_no_open_file(root, path);
    } else if (matches_pattern(path, ".*")
                   ? !matches_pattern(path, kPlaceholderFilePattern) && !is_checksum_of_visible_file(path)
                   : has_data_extension(path) && is_empty_input(path)) {
      const auto has_marker = [&](const fs::path& table) { return has_success_marker(table, {&path, 1}); };
      if (std::ranges::none_of(list_table_roots(directory), has_marker))
        refuse_unfinished_write(root, "committed rows", path);
    }
  }
}

// No job waits for an input without rows, so nothing in it or in its table may show that rows are being written.
// `finished_tables` saves listing a table once for each of its partitions.
void check_empty_input_is_finished(const fs::path& root, std::span<const fs::path> files, const RowPredicate& has_rows,
                                   std::set<fs::path>& finished_tables) {
  try {
    fs::path partition;
    for (const fs::path& table : list_table_roots(root)) {
      const auto is_staging = [](const fs::path& path) { return matches_pattern(path, kStagingDirectoryPattern); };
      if (!finished_tables.contains(table) && std::ranges::any_of(list_readable_children(table), is_staging)) {
        check_has_no_staging_directory(root, table, partition);
      } else {
        finished_tables.insert(table);
      }
      partition = table.filename();
    }
    check_has_no_open_file(root, root);
  } catch (const std::exception&) {
    // The rows are counted last, so that an ingest opens no unchanged file of a finished table.
    const auto has_no_rows = [&](const fs::path& file) {
      return is_empty_input(file) || (has_rows && !has_rows(file));
    };
    if (std::ranges::all_of(files, has_no_rows)) throw;
  }
}

// A table's new partition appears only when its write commits.
void check_missing_input_is_not_staged(const fs::path& path) {
  const fs::path partition = path.has_filename() ? path : path.parent_path();
  if (!matches_pattern(partition, "*=*")) return;
  const fs::path parent = get_parent_input(partition);
  if (!is_input_directory(parent)) return check_missing_input_is_not_staged(parent == partition ? "" : parent);
  for (const fs::path& table : list_table_roots(parent)) check_has_no_staging_directory(path, table);
}

// Symbolic links are followed last, so that a file keeps its own path if it has one below `root`.
std::vector<fs::path> list_directory_tree(const fs::path& root, const fs::path& excluded_directory) {
  std::vector<fs::path> files;
  std::set<fs::path> visited_paths;
  if (fs::exists(excluded_directory)) visited_paths.insert(fs::canonical(excluded_directory));
  for (std::deque<fs::path> pending = {root}; !pending.empty();) {
    const fs::path path = std::move(pending.front());
    pending.pop_front();
    if (!visited_paths.insert(get_canonical_input(path)).second) continue;
    if (get_input_type(path) != fs::file_type::directory) {
      files.push_back(path);
      continue;
    }
    DirectoryListing listing = list_entries(path);
    listing.files.append_range(listing.directories);
    for (const fs::path& entry : listing.files)
      is_input_link(entry) ? pending.push_back(entry) : pending.push_front(entry);
  }
  std::ranges::sort(files, [](const fs::path& left, const fs::path& right) {
    return std::ranges::lexicographical_compare(left, right, precedes_naturally, &fs::path::native, &fs::path::native);
  });
  return files;
}

template <typename Operation>
auto translate_errors(const Operation& operation) {
  try {
    return operation();
  } catch (const fs::filesystem_error& error) {
    throw Error(ErrorCode::kInvalidArgument, "cannot read path={}: {}", error.path1().string(), error.code().message());
  }
}

}  // namespace

bool precedes_naturally(std::string_view left, std::string_view right) {
  const bool precedes_bytewise = left < right;
  const auto starts_with_digit = [](std::string_view text) { return text.front() >= '0' && text.front() <= '9'; };
  while (!left.empty() && !right.empty()) {
    if (starts_with_digit(left) && starts_with_digit(right)) {
      const std::string_view left_number = take_number(left);
      const std::string_view right_number = take_number(right);
      if (left_number == right_number) continue;
      return std::pair(left_number.size(), left_number) < std::pair(right_number.size(), right_number);
    }
    if (left.front() != right.front()) return left < right;
    left.remove_prefix(1);
    right.remove_prefix(1);
  }
  return left.empty() && right.empty() ? precedes_bytewise : left.empty();
}

bool has_data_extension(const fs::path& path) { return matches_pattern(path, kDataFilePattern); }

DirectoryListing list_input_directory(const fs::path& directory) {
  return translate_errors([&] { return list_entries(directory); });
}

std::vector<std::vector<fs::path>> list_files_by_path(std::span<const fs::path> paths,
                                                      const fs::path& excluded_directory,
                                                      const RowPredicate& has_rows) {
  return translate_errors([&] {
    std::vector<std::vector<fs::path>> lists;
    std::vector<fs::path> directory_files;
    std::set<fs::path> finished_tables;
    for (const fs::path& path : paths) {
      const fs::file_type type = get_input_type(path);
      if (type == fs::file_type::not_found) check_missing_input_is_not_staged(path);
      const bool is_directory = type == fs::file_type::directory;
      lists.push_back(is_directory ? list_directory_tree(path, excluded_directory) : std::vector{path});
      if (!is_directory) continue;
      check_empty_input_is_finished(path, lists.back(), has_rows, finished_tables);
      directory_files.append_range(lists.back());
    }
    const std::vector files(std::from_range, lists | std::views::join);
    check_files_are_distinct(files);
    check_files_are_outside_tables(files);
    check_parts_are_of_one_write(files);
    check_parts_are_complete(directory_files);
    return lists;
  });
}

std::vector<fs::path> list_input_files(std::span<const fs::path> paths, const fs::path& excluded_directory,
                                       const RowPredicate& has_rows) {
  return {std::from_range, list_files_by_path(paths, excluded_directory, has_rows) | std::views::join};
}

void check_files_are_distinct(std::span<const fs::path> files) {
  std::map<std::tuple<dev_t, ino_t, std::string_view>, const fs::path*> first_paths;
  for (const fs::path& path : files) {
    struct stat status{};
    const std::string_view uri = is_object_uri(path) ? std::string_view(path.native()) : "";
    if (!uri.empty()) {
      check_argument(get_input_type(path) == fs::file_type::regular,
                     "cannot read path={}: no object has that key or prefix", uri);
    } else if (path != kStandardInputPath) {
      const bool has_status = ::stat(path.c_str(), &status) == 0;
      check_argument(has_status && S_ISREG(status.st_mode), "cannot read path={}: {}; expected a regular file",
                     path.string(), has_status ? "it is not a regular file" : describe_errno());
    }
    const auto [position, is_new] = first_paths.emplace(std::tuple(status.st_dev, status.st_ino, uri), &path);
    check_argument(is_new,
                   "cannot read path={}: the file is named twice, first as path={}, so its rows would count twice",
                   path.string(), position->second->string());
  }
}

}  // namespace coreset
