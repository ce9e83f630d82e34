#include "formats/arrow/input_checks.h"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "base/object_uri.h"
#include "base/runtime.h"
#include "formats/arrow/arrow_functions.h"
#include "formats/arrow/open_row_reader.h"
#include "formats/file_confinement.h"
#include "formats/input_listing.h"
#include "formats/input_tree.h"
#include "formats/stale_files.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

// Returns nothing if `path` is no Parquet file.
std::optional<ParquetFooter> read_footer(const fs::path& path, bool skips_confinement = false) {
  try {
    if (get_input_type(path) != fs::file_type::regular) return std::nullopt;
    return get_arrow_functions().read_parquet_footer(std::make_shared<InputFile>(path, skips_confinement), path);
  } catch (const fs::filesystem_error&) {
    return std::nullopt;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kPermissionDenied) throw;
    return std::nullopt;
  }
}

// Reads the _metadata of the canonical ancestor of an input. A root may be one directory of a table, so this file may
// be above the roots, unless it is a link. Only its entries below the input are used.
std::optional<ParquetFooter> read_ancestor_footer(const fs::path& directory) {
  const fs::path path = directory / "_metadata";
  if (is_path_allowed(path)) return read_footer(path);
  if (is_object_uri(path)) return read_footer(path, true);
  const FileDescriptor descriptor(PinnedPath(path).open_file(O_PATH));
  return descriptor.is_open() ? read_footer(pin_open_file(descriptor.get(), path), true) : std::nullopt;
}

// Returns the files that `summary`, the _metadata of `directory` if it has one, lists.
std::set<fs::path> list_summary_files(const fs::path& directory, const std::optional<ParquetFooter>& summary) {
  std::set<fs::path> files;
  if (!summary) return files;
  for (const fs::path& path : summary->row_group_paths) {
    if (path.empty() || path.is_absolute()) return {};  // It does not describe this directory.
    files.insert(is_object_uri(directory) ? directory / path.lexically_normal()
                                          : (directory / path).lexically_normal());
  }
  return files;
}

[[noreturn]] void refuse_summary(const fs::path& root, std::string_view difference, const fs::path& path) {
  throw Error(ErrorCode::kInvalidArgument,
              "cannot read directory={}: its _metadata {} path={}, so the files are not those of one complete write; "
              "write the directory again, or remove _metadata if that is stale",
              root.string(), difference, path.string());
}

void check_files_are_listed(const fs::path& root, const std::set<fs::path>& listed_files,
                            std::span<const fs::path> files) {
  for (const fs::path& path : files) {
    // A summary lists row groups, so it omits a file without rows.
    const auto footer = listed_files.contains(path) ? std::nullopt : read_footer(path);
    if (footer && footer->row_count > 0) refuse_summary(root, "does not list", path);
  }
}

// Compares `directory` with `listed_files`, the summary of `root`, unless that lists no file in it. Both are canonical.
void check_summary(const fs::path& root, const std::set<fs::path>& listed_files, const fs::path& directory) {
  auto expected_files = std::ranges::subrange(listed_files.lower_bound(directory), listed_files.end()) |
                        std::views::take_while([&](const fs::path& path) {
                          return std::ranges::mismatch(directory, path).in1 == directory.end();
                        });
  if (expected_files.begin() == expected_files.end()) return;
  for (const fs::path& path : expected_files) {
    if (!is_input_present(path)) refuse_summary(root, "lists the missing", path);
  }
  check_files_are_listed(root, listed_files, list_input_files({&directory, 1}));
}

constexpr std::uint64_t kBlockSizeBytes = 1 << 16;
constexpr std::size_t kConcurrentReadCount = 16;

std::vector<std::byte> read_block(const InputFile& file, std::uint64_t offset) {
  std::vector<std::byte> block(std::min(kBlockSizeBytes, file.get_size_bytes() - offset));
  file.read_bytes(offset, block);
  return block;
}

std::uint64_t compute_first_block_checksum(const fs::path& path) {
  const InputFile file(path);
  file.plan_reads({});
  return compute_checksum(read_block(file, 0));
}

// For files of one size.
struct ContentOrder {
  bool operator()(const fs::path& left, const fs::path& right) const {
    const InputFile left_file(left);
    const InputFile right_file(right);
    for (std::uint64_t offset = 0; offset < left_file.get_size_bytes(); offset += kBlockSizeBytes) {
      const auto order = read_block(left_file, offset) <=> read_block(right_file, offset);
      if (std::is_neq(order)) return std::is_lt(order);
    }
    return false;
  }
};

}  // namespace

std::optional<std::string> find_parquet_metadata(const fs::path& path, std::string_view key) {
  const auto footer = read_footer(path);
  if (!footer) return std::nullopt;
  const auto entry = footer->metadata.find(std::string(key));
  return entry == footer->metadata.end() ? std::nullopt : std::optional(entry->second);
}

RowPredicate make_row_predicate(ReaderOptions options) {
  options.report_features = nullptr;
  return [options = std::move(options)](const fs::path& path) {
    try {
      if (get_input_type(path) != fs::file_type::regular) return true;
      if (const auto footer = read_footer(path)) return footer->row_count > 0;
      RowBatch batch;
      return open_row_reader(path, options)->read_batch(batch);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidArgument && error.get_code() != ErrorCode::kPermissionDenied) throw;
      return true;
    }
  };
}

void check_parquet_summaries(std::span<const fs::path> paths) {
  std::map<fs::path, std::set<fs::path>> summaries;
  const auto visit_summaries_above = [&](fs::path root, const auto& visitor) {
    while (root != get_parent_input(root)) {
      root = get_parent_input(root);
      if (!summaries.contains(root)) summaries[root] = list_summary_files(root, read_ancestor_footer(root));
      visitor(root, summaries[root]);
    }
  };
  std::map<fs::path, std::vector<fs::path>> named_files;  // By directory.
  for (const fs::path& path : paths) {
    if (is_input_directory(path)) {
      const fs::path directory = resolve_confined_path(get_canonical_input(path));
      visit_summaries_above(directory, [&](const fs::path& root, const std::set<fs::path>& listed_files) {
        check_summary(root, listed_files, directory);
      });
    } else if (const fs::path parent = make_absolute_location(path).parent_path(); is_input_directory(parent)) {
      const fs::path directory = get_canonical_input(parent);
      named_files[directory].push_back(directory / path.filename());
    }
  }
  // Named files may be only some of a write, or only those of another. A shell's pattern names those of both.
  for (const std::vector<fs::path>& files : named_files | std::views::values) {
    if (files.size() == 1) continue;
    visit_summaries_above(files.front(), [&](const fs::path& root, const std::set<fs::path>& listed_files) {
      if (std::ranges::any_of(files, [&](const fs::path& path) { return listed_files.contains(path); }))
        check_files_are_listed(root, listed_files, files);
    });
  }
  std::set<fs::path> visited_paths;
  for (std::vector pending(std::from_range, paths); !pending.empty();) {
    const fs::path path = std::move(pending.back());
    pending.pop_back();
    if (!is_input_directory(path) || !visited_paths.insert(get_canonical_input(path)).second) continue;
    pending.append_range(list_input_directory(path).directories);
    const fs::path directory = get_canonical_input(path);
    check_summary(directory, list_summary_files(directory, read_footer(directory / "_metadata")), directory);
  }
}

void check_files_are_no_copies(std::span<const fs::path> files, const ReaderOptions& options) {
  if (options.id_column.empty()) return;
  using Key = std::tuple<fs::path, std::uint64_t, std::uint64_t>;  // The columns, the size and a checksum.
  std::vector<Key> keys;
  std::map<Key, std::size_t> file_counts;
  for (const fs::path& path : files) {
    const std::uint64_t size_bytes = path == kStandardInputPath ? UINT64_MAX : get_input_size_bytes(path);
    ++file_counts[keys.emplace_back(get_directory_columns(path), size_bytes, 0)];
  }
  // Uncompressed files of one row count have one size, and each comparison of objects takes several requests.
  run_concurrently(get_system_runtime(), files.size(), kConcurrentReadCount, [&](std::size_t index) {
    if (file_counts.at(keys[index]) > 1) std::get<2>(keys[index]) = compute_first_block_checksum(files[index]);
  });
  std::map<Key, std::set<fs::path, ContentOrder>> groups;
  for (const auto& [path, key] : std::views::zip(files, keys)) {
    const auto [original, is_new] = groups[key].insert(path);
    RowBatch batch;
    check_argument(is_new || !open_row_reader(path, options)->read_batch(batch),
                   "cannot read path={}: it has the same bytes as path={}, so each ID would count twice; remove one",
                   path.string(), original->string());
  }
}

}  // namespace coreset
