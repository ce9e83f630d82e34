#include "storage/partitions/directory_rules.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/error.h"
#include "base/object_uri.h"
#include "storage/partitions/source_file.h"

namespace coreset {
namespace {

// The stored path of a file in `directory` starts with one of these, unless it is a link into a directory of that name.
std::array<std::string, 2> list_path_prefixes(const StoreContext& context, const std::filesystem::path& directory) {
  return {resolve_source_path(context.get_file_system(), directory) / "", make_absolute_location(directory) / ""};
}

}  // namespace

std::string describe_directory_conflict(const StoreContext& context, const PartitionInput& input,
                                        const proto::PartitionEntry& staged, const proto::PartitionEntry* stored) {
  if (input.directory.empty()) return {};
  const auto prefixes = list_path_prefixes(context, input.directory);
  std::set<std::string_view> input_paths;
  for (const proto::Extent& extent : staged.layout().extents())
    input_paths.insert(get_source_name(get_source_file(extent)));
  const auto is_from_directory = [&](const proto::Extent& extent) {
    const std::string_view path = get_source_name(get_source_file(extent));
    return extent.row_count() == 0 || input_paths.contains(path) ||
           std::ranges::any_of(prefixes, [&](const std::string& prefix) { return path.starts_with(prefix); });
  };
  if (stored != nullptr && std::ranges::all_of(stored->layout().extents(), is_from_directory)) return {};
  return fmt::format(
      "cannot ingest {:?} into dataset={:?}: it would replace the {} of partition={}, which came from another "
      "directory "
      "or holder; pass --partition with that name to replace them, or with a new name to keep them",
      input.directory.string(), context.dataset,
      stored != nullptr ? fmt::format("row_count={}", stored->row_count()) : "rows", input.name);
}

void check_directories_are_disjoint(const StoreContext& context, std::span<const PartitionInput* const> changed,
                                    const PartitionList& kept) {
  std::multimap<std::string_view, std::string_view> names_by_path;
  for (const proto::PartitionEntry* entry : kept) {
    for (const proto::Extent& extent : entry->layout().extents()) {
      if (extent.row_count() > 0) names_by_path.emplace(get_source_name(get_source_file(extent)), entry->name());
    }
  }
  for (const PartitionInput* input : changed) {
    if (input->directory.empty()) continue;
    for (const std::string& prefix : list_path_prefixes(context, input->directory)) {
      const auto match = names_by_path.lower_bound(prefix);
      if (match == names_by_path.end() || !match->first.starts_with(prefix)) continue;
      throw Error(ErrorCode::kConflict,
                  "cannot ingest {} as partition={} into dataset={:?}: partition={} has rows from that directory, such "
                  "as those of {}; ingest that partition again, drop it, or pass --partition to keep both",
                  input->directory.string(), input->name, context.dataset, match->second, match->first);
    }
  }
}

}  // namespace coreset
