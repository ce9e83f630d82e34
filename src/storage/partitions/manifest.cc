#include "storage/partitions/manifest.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <span>

#include "base/bytes.h"
#include "base/hash.h"
#include "storage/partitions/staged_partition.h"

namespace coreset {
namespace {

std::uint64_t compute_source_checksum(const proto::SourceFile& file) {
  if (file.change_time_ns() == 0) return 0;
  return compute_checksum(
      fmt::format("{} {} {} {}", file.size_bytes(), file.inode(), file.change_time_ns(), file.path()));
}

proto::Partition describe_partition(const proto::Manifest& manifest, const proto::PartitionEntry& entry) {
  proto::Partition partition;
  partition.set_name(entry.name());
  partition.set_digest(entry.digest());
  partition.set_row_count(entry.row_count());
  partition.set_max_magnitude(entry.max_magnitude());
  partition.set_total_weight(entry.total_weight());
  partition.set_order(get_partition_order(manifest, entry));
  partition.set_key_checksum(
      compute_key_checksum(manifest.versions(static_cast<int>(entry.added_version() - 1)).key()));
  for (const proto::Extent& extent : entry.layout().extents()) {
    proto::PartitionFile& file = *partition.add_files();
    file.set_name(extent.name());
    file.set_row_count(extent.row_count());
    if (extent.row_count() == 0) continue;
    file.set_feature_checksum(extent.feature_checksum());
    file.set_byte_checksum(extent.byte_checksum());
    file.set_source_checksum(compute_source_checksum(get_source_file(extent)));
    if (entry.layout().id_type() != 0) {
      file.set_id_file_checksum(extent.content_checksum());
    } else {
      file.set_row_file_checksum(extent.content_checksum());
    }
  }
  return partition;
}

std::set<std::uint64_t> list_file_checksums(const proto::PartitionEntry& entry) {
  std::set<std::uint64_t> checksums(std::from_range, entry.collected_file_checksums());
  for (const proto::Extent& extent : entry.layout().extents()) {
    if (extent.row_count() == 0) continue;
    checksums.insert({extent.content_checksum(), extent.feature_checksum(), extent.byte_checksum(),
                      compute_source_checksum(get_source_file(extent))});
  }
  checksums.erase(0);
  return checksums;
}

// Returns the fields by which a purge matches `entry`, even if it is garbage collected.
proto::Partition describe_contents(const proto::PartitionEntry& entry) {
  proto::Partition partition;
  partition.set_name(entry.name());
  partition.set_digest(entry.digest());
  partition.set_row_count(entry.row_count());
  for (const std::uint64_t checksum : list_file_checksums(entry))
    partition.add_files()->set_row_file_checksum(checksum);
  return partition;
}

// Whether a version before format 3, which stored no removals, removed `entry` and added no other contents of its name.
bool is_dropped_without_removal(const proto::Manifest& manifest, const proto::PartitionEntry& entry) {
  return manifest.versions(static_cast<int>(entry.removed_version() - 1)).order() == 0 &&
         !std::ranges::contains(
             std::ranges::equal_range(manifest.partitions(), entry.name(), {}, &proto::PartitionEntry::name),
             entry.removed_version(), &proto::PartitionEntry::added_version);
}

// Returns the partitions of `version` within the range of `selection`, without those that it omits.
PartitionList list_candidate_partitions(const proto::Manifest& manifest, std::uint64_t version,
                                        const proto::SiteVersion& selection) {
  PartitionList partitions =
      list_partitions(manifest, version, selection.first_partition(), selection.last_partition());
  std::erase_if(partitions, [&](const proto::PartitionEntry* entry) {
    return std::ranges::contains(selection.omitted_partitions(), entry->name());
  });
  return partitions;
}

// Returns the consecutive `candidates` that have the digest of `selection`. Versions share most of their sublists, so
// `rejected_checksums` memoizes those with another digest.
std::optional<PartitionList> find_selected_sublist(const PartitionList& candidates, const proto::SiteVersion& selection,
                                                   std::set<std::uint64_t>& rejected_checksums) {
  const std::size_t count = selection.partition_count();
  if (count == 0 || candidates.size() <= count) return std::nullopt;
  std::vector<std::uint64_t> prefix_sums = {0};
  for (const proto::PartitionEntry* entry : candidates) {
    prefix_sums.push_back(prefix_sums.back() + compute_checksum(entry->name(), compute_checksum(entry->digest())));
  }
  for (std::size_t offset = 0; offset + count <= candidates.size(); ++offset) {
    const std::uint64_t checksum = prefix_sums[offset + count] - prefix_sums[offset];
    if (rejected_checksums.contains(checksum)) continue;
    PartitionList sublist(std::from_range, std::span(candidates).subspan(offset, count));
    if (compute_list_digest(sublist) == selection.digest()) return sublist;
    rejected_checksums.insert(checksum);
  }
  return std::nullopt;
}

}  // namespace

std::string format_digest(std::string_view digest) {
  return fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(digest)), ""));
}

std::string make_unnamed_partition_name(std::uint64_t number) { return fmt::format("{}{:08}", kUnnamedPrefix, number); }

std::uint64_t get_order(const proto::Manifest& manifest, std::uint64_t version) {
  if (version == 0) return 0;
  const proto::VersionEntry& entry = manifest.versions(static_cast<int>(version - 1));
  return entry.order() > 0 ? entry.order() : static_cast<std::uint64_t>(entry.commit_unix_ms());
}

std::uint64_t get_partition_order(const proto::Manifest& manifest, const proto::PartitionEntry& entry) {
  return get_order(manifest, std::max(entry.added_version(), entry.reingested_version()));
}

std::uint64_t compute_key_checksum(std::string_view key) { return key.empty() ? 0 : compute_checksum(key); }

bool includes_version(const proto::Manifest& manifest, const proto::SiteVersion& version) {
  return version.version() == 0 ||
         (version.version() <= get_newest_version(manifest) && version.store_id() == manifest.store_id() &&
          version.digest() == manifest.versions(static_cast<int>(version.version() - 1)).digest());
}

PartitionList list_partitions(const proto::Manifest& manifest, std::uint64_t version, std::string_view first_name,
                              std::string_view last_name) {
  PartitionList partitions;
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (entry.added_version() <= version && (entry.removed_version() == 0 || version < entry.removed_version()) &&
        is_partition_selected(entry.name(), first_name, last_name)) {
      partitions.push_back(&entry);
    }
  }
  return partitions;
}

PartitionList list_selected_partitions(const proto::Manifest& manifest, std::uint64_t version,
                                       const proto::SiteVersion& selection) {
  const PartitionList candidates = list_candidate_partitions(manifest, version, selection);
  std::set<std::uint64_t> rejected_checksums;
  return find_selected_sublist(candidates, selection, rejected_checksums).value_or(candidates);
}

PartitionList list_current_partitions(const proto::Manifest& manifest) {
  return list_partitions(manifest, std::numeric_limits<std::uint64_t>::max());
}

std::set<PartitionKey> list_purged_partitions(const proto::Manifest& manifest) {
  std::set<PartitionKey> keys;
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (entry.is_purged()) {
      keys.insert(make_partition_key(entry));
    } else {
      keys.erase(make_partition_key(entry));
    }
  }
  return keys;
}

void discard_layout(proto::PartitionEntry& entry) {
  const std::set<std::uint64_t> checksums = list_file_checksums(entry);
  entry.mutable_collected_file_checksums()->Assign(checksums.begin(), checksums.end());
  entry.clear_layout();
}

const proto::PartitionEntry* find_unavailable_partition(const PartitionList& partitions) {
  const auto match =
      std::ranges::find_if(partitions, [](const proto::PartitionEntry* entry) { return !entry->has_layout(); });
  return match == partitions.end() ? nullptr : *match;
}

PartitionList find_newest_copies(const proto::Manifest& manifest, PartitionList partitions,
                                 const std::function<bool(const proto::PartitionEntry&)>& is_readable) {
  for (const proto::PartitionEntry*& partition : partitions) {
    for (const proto::PartitionEntry& entry :
         std::ranges::equal_range(manifest.partitions(), partition->name(), {}, &proto::PartitionEntry::name)) {
      if (&entry == partition || !entry.has_layout() || entry.is_purged() || entry.digest() != partition->digest())
        continue;
      const bool is_preferred = entry.added_version() > partition->added_version() ||
                                (partition->removed_version() != 0 && !is_readable(*partition));
      if (is_preferred && is_readable(entry)) partition = &entry;
    }
  }
  return partitions;
}

std::optional<std::uint64_t> find_selected_version(const proto::Manifest& manifest,
                                                   const proto::SiteVersion& selection) {
  const bool has_range = !selection.first_partition().empty() || !selection.last_partition().empty();
  std::optional<std::uint64_t> match;
  for (std::uint64_t version = get_newest_version(manifest); version > 0; --version) {
    const PartitionList partitions = list_candidate_partitions(manifest, version, selection);
    // A version of format 1 has two digests: that of its manifest, and that of its partition list.
    if ((has_range || manifest.versions(static_cast<int>(version - 1)).digest() != selection.digest()) &&
        compute_list_digest(partitions) != selection.digest()) {
      continue;
    }
    if (find_unavailable_partition(partitions) == nullptr) return version;
    if (!match) match = version;
  }
  // A pin retains its whole version, so one with further partitions in the range has a lower priority.
  std::set<std::uint64_t> rejected_checksums;
  for (std::uint64_t version = get_newest_version(manifest); version > 0; --version) {
    const std::optional<PartitionList> partitions =
        find_selected_sublist(list_candidate_partitions(manifest, version, selection), selection, rejected_checksums);
    if (!partitions) continue;
    if (find_unavailable_partition(*partitions) == nullptr) return version;
    if (!match) match = version;
  }
  return match;
}

std::string compute_partition_digest(const proto::PartitionLayout& layout) {
  std::string bytes;
  append_value(bytes, layout.dimension());
  append_value(bytes, layout.attribute_checksum());
  for (const proto::RowRun& run : layout.runs()) bytes += run.digest();
  return compute_digest(bytes);
}

std::string compute_list_digest(const PartitionList& partitions) {
  return compute_partition_list_digest(
      partitions | std::views::transform([](const auto* entry) -> const proto::PartitionEntry& { return *entry; }));
}

std::string compute_input_digest(const PartitionList& partitions) {
  std::string bytes;
  for (const proto::PartitionEntry* entry : partitions) {
    bytes += entry->digest();
    if (!entry->name().starts_with(kUnnamedPrefix)) bytes += compute_digest(entry->name());
  }
  return compute_digest(bytes);
}

std::uint64_t compute_feature_name_checksum(const proto::DatasetSchema& schema) {
  std::uint64_t checksum = 0;
  for (const std::string& name : schema.feature_names()) checksum = compute_checksum(name, checksum);
  return checksum;
}

void summarize_partitions(const PartitionList& partitions, proto::SiteVersion& version) {
  version.set_partition_count(static_cast<std::uint32_t>(partitions.size()));
  version.clear_row_count();
  version.clear_total_weight();
  version.clear_max_magnitude();
  for (const proto::PartitionEntry* partition : partitions) {
    version.set_row_count(version.row_count() + partition->row_count());
    version.set_total_weight(version.total_weight() + partition->total_weight());
    version.set_max_magnitude(std::max(version.max_magnitude(), partition->max_magnitude()));
  }
}

proto::SiteVersion make_site_version(const proto::Manifest& manifest, const std::string& site, std::uint64_t version) {
  proto::SiteVersion result;
  result.set_site(site);
  if (version == 0) return result;
  const proto::VersionEntry& entry = manifest.versions(static_cast<int>(version - 1));
  result.set_store_id(manifest.store_id());
  result.set_version(version);
  result.set_digest(entry.digest());
  result.set_dimension(manifest.schema().dimension());
  result.set_commit_unix_ms(entry.commit_unix_ms());
  summarize_partitions(list_partitions(manifest, version), result);
  return result;
}

proto::SiteRecord make_site_record(const proto::Manifest& manifest, const std::string& site,
                                   std::uint64_t recorded_version) {
  proto::SiteRecord record;
  *record.mutable_version() = make_site_version(manifest, site, get_newest_version(manifest));
  *record.mutable_schema() = manifest.schema();
  record.set_column_name_order(manifest.column_name_order());
  for (const proto::PartitionEntry* entry : list_current_partitions(manifest)) {
    *record.add_partitions() = describe_partition(manifest, *entry);
  }
  record.set_order(get_order(manifest, get_newest_version(manifest)));
  for (std::uint64_t index = recorded_version; index < get_newest_version(manifest); ++index) {
    const proto::VersionEntry& version = manifest.versions(static_cast<int>(index));
    record.mutable_removals()->MergeFrom(version.removals());
    if (version.key().empty()) continue;
    proto::IngestKey& key = *record.add_keys();
    key.set_key_checksum(compute_key_checksum(version.key()));
    key.set_input_checksum(compute_checksum(version.input_digest()));
    key.set_order(get_order(manifest, index + 1));
  }
  const std::set<PartitionKey> purged_keys = list_purged_partitions(manifest);
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (entry.removed_version() > recorded_version) {
      if (entry.follows_drop()) {
        record.add_followed_drops(entry.name());
      } else if (is_dropped_without_removal(manifest, entry)) {
        proto::Removal& removal = *record.add_removals();
        removal.set_partition(entry.name());
        removal.set_order(
            std::max(get_order(manifest, entry.removed_version()), get_order(manifest, entry.added_version()) + 1));
      }
    }
    if (entry.purge_command_version() <= recorded_version || !purged_keys.contains(make_partition_key(entry))) continue;
    proto::Partition& purged = *record.add_purged() = describe_contents(entry);
    purged.set_order(get_order(manifest, entry.purge_command_version()));
  }
  return record;
}

void add_append_contents(const proto::Manifest& manifest, proto::SiteRecord& record) {
  if (record.purged().empty() && std::ranges::none_of(record.removals(), &proto::Removal::is_purge)) return;
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (!entry.name().starts_with(kUnnamedPrefix) || entry.is_purged()) continue;
    // Bounds the record's size. A later entry lacks checksums in the catalog only as a copy of an earlier one.
    const bool precedes_format_3 = manifest.versions(static_cast<int>(entry.added_version() - 1)).order() == 0;
    if (precedes_format_3 || (entry.removed_version() > 0 && entry.has_layout())) {
      *record.add_append_contents() = describe_contents(entry);
    }
  }
}

}  // namespace coreset
