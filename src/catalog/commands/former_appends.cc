#include "catalog/commands/former_appends.h"

#include <algorithm>
#include <set>
#include <unordered_map>

#include "catalog/commands/command_difference.h"
#include "catalog/state/partition_contents.h"

namespace coreset {
namespace {

enum class FileMatch : std::uint8_t { kNone, kSimilar, kSame };

// Maps files' origin checksums to their id_set_checksum. That is 0 where the IDs are unknown or do not matter.
class OriginIndex {
 public:
  void add_file(const proto::PartitionFile& file, const std::vector<std::uint64_t>& checksums) {
    for (const std::uint64_t checksum : checksums) {
      const bool is_whole_file = checksum == file.byte_checksum() || checksum == file.source_checksum();
      id_checksums_[checksum].insert(is_whole_file ? 0 : file.id_set_checksum());
    }
  }

  [[nodiscard]] FileMatch match_file(const proto::PartitionFile& file,
                                     const std::vector<std::uint64_t>& checksums) const {
    FileMatch match = FileMatch::kNone;
    for (const std::uint64_t checksum : checksums) {
      const auto entry = id_checksums_.find(checksum);
      if (entry == id_checksums_.end()) continue;
      if (file.id_set_checksum() == 0 || entry->second.contains(0) || entry->second.contains(file.id_set_checksum()))
        return FileMatch::kSame;
      match = FileMatch::kSimilar;
    }
    return match;
  }

 private:
  std::unordered_map<std::uint64_t, std::set<std::uint64_t>> id_checksums_;
};

}  // namespace

FormerAppends match_former_appends(const SiteState& site, PartitionPointers purged) {
  if (purged.empty()) return {};
  OriginIndex stored_index;
  OriginIndex index;
  bool has_expired_files = false;
  for (const PartitionState* partition : purged) {
    has_expired_files |= !partition->files.is_empty() && !partition->files.has_checksums();
    for (const proto::PartitionFile& file : list_partition_files(*partition)) {
      stored_index.add_file(file, list_stored_origin_checksums(file));
      index.add_file(file, list_origin_checksums(file));
    }
  }
  const auto match_file = [&](const proto::PartitionFile& file) {
    const std::vector<std::uint64_t> stored = list_stored_origin_checksums(file);
    if (stored.empty()) return FileMatch::kSame;
    return std::max(index.match_file(file, stored), stored_index.match_file(file, list_origin_checksums(file)));
  };
  const std::set<const PartitionState*> named(purged.begin(), purged.end());
  FormerAppends appends;
  for (const PartitionState& partition : site.partitions) {
    if (partition.is_current() || partition.is_purged() || !is_unnamed_partition(partition.get_name()) ||
        named.contains(&partition)) {
      continue;
    }
    // An imported append may lack its files or their checksums, and then counts as a match. Expired files too.
    const std::vector<proto::PartitionFile> files = list_partition_files(partition);
    const auto has_its_rows = [&](const PartitionState* other) {
      return has_same_rows(partition.description, other->description);
    };
    const FileMatch match = files.empty() || has_expired_files || std::ranges::any_of(named, has_its_rows)
                                ? FileMatch::kSame
                                : std::ranges::max(files | std::views::transform(match_file));
    if (match != FileMatch::kNone) (match == FileMatch::kSame ? appends.same : appends.similar).push_back(&partition);
  }
  return appends;
}

}  // namespace coreset
