#include "storage/partitions/duplicate_detection.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/error.h"
#include "storage/partitions/decoded_file.h"
#include "storage/partitions/staged_partition.h"

namespace coreset {
namespace {

struct StoredExtent {
  const proto::PartitionEntry* partition = nullptr;
  const proto::Extent* extent = nullptr;
};

std::vector<StoredExtent> list_extents(const PartitionList& partitions) {
  std::vector<StoredExtent> extents;
  for (const proto::PartitionEntry* partition : partitions) {
    for (const proto::Extent& extent : partition->layout().extents()) {
      if (extent.row_count() > 0) extents.push_back({partition, &extent});
    }
  }
  return extents;
}

// Returns the extents of `current` that hold the rows of `staged`, or none.
std::vector<StoredExtent> match_appended_content(const PartitionList& current, const proto::PartitionEntry& staged,
                                                 std::string_view dataset) {
  const auto equal_partition = std::ranges::find(current, staged.digest(), &proto::PartitionEntry::digest);
  if (equal_partition != current.end()) return list_extents({*equal_partition});
  std::map<std::uint64_t, StoredExtent> extents_by_checksum;
  for (const StoredExtent& stored : list_extents(current)) {
    extents_by_checksum.emplace(stored.extent->content_checksum(), stored);
  }
  const std::vector<StoredExtent> inputs = list_extents({&staged});
  std::vector<StoredExtent> matches;
  const proto::Extent* old_input = nullptr;
  const proto::Extent* new_input = nullptr;
  for (const StoredExtent& input : inputs) {
    const auto match = extents_by_checksum.find(input.extent->content_checksum());
    if (match == extents_by_checksum.end()) {
      new_input = input.extent;
    } else {
      old_input = input.extent;
      matches.push_back(match->second);
    }
  }
  if (old_input != nullptr && new_input != nullptr) {
    throw Error(
        ErrorCode::kConflict,
        "cannot ingest into dataset={:?}: {} is new, but {} has the same rows as {} in version {} ({} of {} "
        "files were ingested before); omit those files, pass --replace, or pass a new --key to append them again",
        dataset, new_input->name(), old_input->name(), matches.back().extent->name(),
        matches.back().partition->added_version(), matches.size(), inputs.size());
  }
  return matches;
}

std::optional<std::uint64_t> find_keyed_version(const proto::Manifest& manifest, const PartitionList& partitions,
                                                const IngestOptions& options) {
  const auto original = std::ranges::find(manifest.versions(), options.key, &proto::VersionEntry::key);
  if (original == manifest.versions().end()) return std::nullopt;
  const auto version = static_cast<std::uint64_t>(original - manifest.versions().begin()) + 1;
  if (original->input_digest() != compute_input_digest(partitions) ||
      (version > 1 && original->is_replacement() != options.should_replace)) {
    throw Error(ErrorCode::kConflict,
                "cannot ingest into dataset={:?}: key={:?} was used by version {} with other rows or another "
                "--replace setting; use a new key",
                options.dataset, options.key, version);
  }
  return version;
}

// Returns the current partitions with the contents that `version` gave to `partitions`. Throws kConflict if one is
// gone, since a late retry cannot be told from a request to bring the rows back.
PartitionList find_keyed_partitions(const proto::Manifest& manifest, std::uint64_t version,
                                    const PartitionList& current, const PartitionList& partitions,
                                    const IngestOptions& options) {
  std::string_view appended_name;
  const PartitionList committed = list_partitions(manifest, version);
  for (const proto::PartitionEntry* entry : committed) {
    // An append that copies another holder's partition takes its name, which need not be the last.
    if (entry->added_version() == version || (options.should_replace && entry->name().starts_with(kUnnamedPrefix))) {
      appended_name = entry->name();
    }
  }
  PartitionList matches;
  for (const proto::PartitionEntry* partition : partitions) {
    const std::string_view name = partition->name().starts_with(kUnnamedPrefix) ? appended_name : partition->name();
    // That version omitted its copy of a dropped partition.
    if (name != appended_name && !std::ranges::binary_search(committed, name, {}, &proto::PartitionEntry::name))
      continue;
    const auto match = std::ranges::equal_range(current, name, {}, &proto::PartitionEntry::name);
    if (match.empty() || match.front()->digest() != partition->digest()) {
      throw Error(ErrorCode::kConflict,
                  "cannot ingest into dataset={:?}: key={:?} was committed as version {}, but those rows have since "
                  "been replaced or dropped; to add them again, use a new key",
                  options.dataset, options.key, version);
    }
    matches.push_back(match.front());
  }
  return matches;
}

bool is_keyed_append(const proto::Partition& partition, std::string_view key) {
  return partition.name().starts_with(kUnnamedPrefix) && partition.key_checksum() == compute_key_checksum(key);
}

bool is_append_ingest(const PartitionList& partitions, const IngestOptions& options) {
  return !options.should_replace && !partitions.empty() && partitions.front()->name().starts_with(kUnnamedPrefix);
}

// Whether the ingest repeats an interrupted append whose name another has taken, and no command has added or removed
// its rows. Its key then counts as new.
bool is_retry_after_name_collision(const proto::SiteRetention& catalog, const PartitionList& partitions,
                                   const IngestOptions& options) {
  if (!is_append_ingest(partitions, options)) return false;
  bool has_attempt = false;
  for (const auto* list : {&catalog.current(), &catalog.purged(), &catalog.superseded()}) {
    for (const proto::Partition& partition : *list) {
      if (partition.digest() != partitions.front()->digest()) continue;
      if (list != &catalog.superseded() || !partition.is_unacknowledged()) return false;
      has_attempt |= is_keyed_append(partition, options.key);
    }
  }
  return has_attempt;
}

// Returns the holder's copy of the rows that another holder has appended with the same key, or null.
const proto::PartitionEntry* find_copy_of_keyed_append(const proto::SiteRetention& catalog, const PartitionList& held,
                                                       const proto::PartitionEntry& staged,
                                                       const IngestOptions& options) {
  for (const proto::Partition& original : catalog.current()) {
    if (!is_keyed_append(original, options.key)) continue;
    if (original.digest() != staged.digest()) {
      throw Error(ErrorCode::kConflict,
                  "cannot ingest into dataset={:?}: key={:?} was used for partition={} with other rows; use a new key",
                  options.dataset, options.key, original.name());
    }
    const auto copy = std::ranges::find(held, original.name(), &proto::PartitionEntry::name);
    if (copy != held.end()) return *copy;
  }
  return nullptr;
}

// Whether another holder has appended the rows of `staged` without a key, as a partition that `held` lacks.
bool lacks_keyless_append(const proto::SiteRetention& catalog, const PartitionList& held,
                          const proto::PartitionEntry& staged) {
  return std::ranges::any_of(catalog.current(), [&](const proto::Partition& original) {
    return original.name().starts_with(kUnnamedPrefix) && original.key_checksum() == 0 &&
           original.digest() == staged.digest() &&
           !std::ranges::contains(held, original.name(), &proto::PartitionEntry::name);
  });
}

// Equal for all attempts of an ingest, although the name of an append differs between them.
template <typename Partition>
PartitionKey make_retry_key(const Partition& partition) {
  PartitionKey key = make_partition_key(partition);
  if (key.first.starts_with(kUnnamedPrefix)) key.first = key.first.substr(0, 1);
  return key;
}

// Returns the digests of the partitions that an interrupted command stored, and that were since purged.
std::set<std::string_view> list_purged_attempts(const proto::Manifest& manifest, const proto::SiteRetention& catalog) {
  std::set<std::string_view> digests;
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (entry.is_purged() && entry.row_count() > 0 &&
        manifest.versions(static_cast<int>(entry.added_version() - 1)).is_interrupted()) {
      digests.insert(entry.digest());
    }
  }
  const std::set<PartitionKey> purged_keys = collect_partition_keys(catalog.purged());
  for (const proto::VersionEntry& version : manifest.versions()) {
    for (const proto::Partition& partition : version.rolled_back_partitions()) {
      const auto is_later_purge = [&](const proto::Removal& purge) {
        return (purge.partition().empty() || purge.partition() == partition.name()) && version.order() < purge.order();
      };
      // The catalog has recorded such contents, so `purged_keys` has them unless every purge spared them.
      const auto is_completed_retry = [&](const proto::PartitionEntry& entry) {
        const proto::VersionEntry& added = manifest.versions(static_cast<int>(entry.added_version() - 1));
        return added.order() > version.order() && !added.is_interrupted() &&
               make_retry_key(entry) == make_retry_key(partition);
      };
      if (purged_keys.contains(make_partition_key(partition)) ||
          (std::ranges::any_of(catalog.purges(), is_later_purge) &&
           std::ranges::none_of(manifest.partitions(), is_completed_retry))) {
        digests.insert(partition.digest());
      }
    }
  }
  return digests;
}

}  // namespace

bool has_unchanged_inputs(FileSystem& file_system, const proto::PartitionEntry& stored, const PartitionInput& partition,
                          const IngestOptions& options) {
  const auto is_unchanged = [&](const proto::Extent& extent, const IngestInput& input) {
    if (extent.name() != input.name) return false;
    if (!input.open_reader) return extent.has_generator() && extent.generator() == input.generator;
    if (input.path.empty()) return false;
    const proto::SourceFile file = describe_source_file(file_system, input.path);
    return file.path() == get_source_file(extent).path() &&
           get_recorded_status(file) == get_recorded_status(get_source_file(extent));
  };
  return stored.layout().reader_options().SerializeAsString() ==
             encode_reader_options(options.reader, options.should_register).SerializeAsString() &&
         std::ranges::equal(stored.layout().extents(), partition.inputs, is_unchanged);
}

std::optional<DuplicateIngest> find_duplicate_ingest(const proto::Manifest& manifest,
                                                     const proto::SiteRetention& catalog, const PartitionList& held,
                                                     const PartitionList& partitions, const IngestOptions& options) {
  const bool is_append = is_append_ingest(partitions, options);
  DuplicateIngest duplicate;
  std::vector<StoredExtent> matches;
  if (!options.key.empty()) {
    duplicate.version = find_keyed_version(manifest, partitions, options).value_or(0);
    // The repetition of an interrupted append may have another name.
    if (duplicate.version > 0 && is_append &&
        (is_retry_after_name_collision(catalog, partitions, options) ||
         std::ranges::any_of(catalog.current(),
                             [&](const auto& other) { return is_keyed_append(other, options.key); }))) {
      duplicate.version = 0;
    }
    if (duplicate.version > 0) {
      matches = list_extents(find_keyed_partitions(manifest, duplicate.version, held, partitions, options));
    } else if (const auto* copy =
                   is_append ? find_copy_of_keyed_append(catalog, held, *partitions.front(), options) : nullptr) {
      duplicate.version = copy->added_version();
      matches = list_extents({copy});
    }
  } else if (is_append && !lacks_keyless_append(catalog, held, *partitions.front())) {
    matches = match_appended_content(held, *partitions.front(), options.dataset);
  }
  for (const StoredExtent& match : matches) {
    if (match.extent->has_registered() && !options.should_register) {
      throw Error(ErrorCode::kConflict,
                  "cannot ingest into dataset={:?}: version {} has these rows, but as registered file {}, not as a "
                  "copy; keep that file, or ingest the whole dataset with --replace",
                  options.dataset, match.partition->added_version(), match.extent->registered().path());
    }
    if (options.key.empty()) duplicate.version = std::max(duplicate.version, match.partition->added_version());
    if (!std::ranges::contains(duplicate.partitions, match.partition)) duplicate.partitions.push_back(match.partition);
  }
  if (duplicate.version == 0) return std::nullopt;
  return duplicate;
}

bool is_key_reused(const proto::SiteRetention& catalog, std::string_view key, std::string_view input_digest) {
  std::set<std::uint64_t> input_checksums;
  const std::uint64_t key_checksum = compute_key_checksum(key);
  for (const proto::IngestKey& used_key : catalog.keys()) {
    if (used_key.key_checksum() == key_checksum) input_checksums.insert(used_key.input_checksum());
  }
  return !input_checksums.empty() && !input_checksums.contains(compute_checksum(input_digest));
}

bool is_copy_of_dropped_partition(const proto::SiteRetention& catalog, const proto::PartitionEntry& entry,
                                  std::string_view key) {
  const auto superseded = std::ranges::equal_range(catalog.superseded(), entry.name(), {}, &proto::Partition::name);
  return std::ranges::contains(superseded, entry.digest(), &proto::Partition::digest) &&
         !std::ranges::binary_search(catalog.current(), entry.name(), {}, &proto::Partition::name) &&
         is_key_used(catalog, catalog.current(), compute_key_checksum(key));
}

void check_not_late_retry(const proto::Manifest& manifest, const proto::SiteRetention& catalog,
                          const PartitionList& partitions, const IngestOptions& options) {
  const bool has_used_key = is_key_used(catalog, catalog.current(), compute_key_checksum(options.key)) &&
                            !is_retry_after_name_collision(catalog, partitions, options);
  std::set<PartitionKey> superseded_keys;
  for (const proto::Partition& partition : catalog.superseded()) {
    // Without a key, a dropped partition and the rows of an append may be ingested again.
    const bool is_replaced =
        partition.name().empty() ||
        (!partition.name().starts_with(kUnnamedPrefix) &&
         std::ranges::binary_search(catalog.current(), partition.name(), {}, &proto::Partition::name));
    if (options.key.empty() ? is_replaced : has_used_key) superseded_keys.insert(make_retry_key(partition));
  }
  // By digest, since the name of an append differs between attempts.
  const std::set<std::string_view> purged_digests =
      options.key.empty() ? list_purged_attempts(manifest, catalog) : std::set<std::string_view>();
  const auto refuse_retry = [&](const std::string& reason) {
    throw Error(ErrorCode::kConflict,
                "cannot ingest into dataset={:?}: {}; nothing was changed. If this is no late retry or outdated copy, "
                "pass a new --key",
                options.dataset, reason);
  };
  std::set<PartitionKey> other_keys = collect_partition_keys(catalog.current());
  for (const proto::PartitionEntry* entry : partitions) {
    if (other_keys.erase(make_partition_key(*entry)) > 0) continue;
    if (superseded_keys.contains(make_retry_key(*entry))) {
      refuse_retry(fmt::format(
          "the rows for partition={} were ingested before, and have since been replaced or dropped", entry->name()));
    }
    if (purged_digests.contains(entry->digest())) {
      refuse_retry(
          fmt::format("the rows for partition={} were ingested before, and have since been purged", entry->name()));
    }
  }
  if (!options.should_replace || other_keys.empty()) return;
  if (superseded_keys.contains({"", compute_list_digest(partitions)})) {
    refuse_retry(fmt::format("these rows replaced the site's before, and partition={} was stored since",
                             other_keys.begin()->first));
  }
  // Job store version 2 stored no replacements. A restored catalog may have the key only from a later copy.
  const bool adds_partitions = std::cmp_greater(other_keys.size() + partitions.size(), catalog.current_size());
  if (has_used_key && !adds_partitions && !catalog.is_restore_unconfirmed() &&
      !is_key_reused(catalog, options.key, compute_input_digest(partitions))) {
    refuse_retry(fmt::format("the site has these rows from key={:?}, and --replace would only drop partition={}",
                             options.key, other_keys.begin()->first));
  }
}

void check_files_are_new(const PartitionList& held, const PartitionList& added, std::string_view dataset) {
  // An unnamed partition's files are listed without their paths.
  std::multimap<std::pair<std::uint64_t, std::string_view>, StoredExtent> extents;
  for (const StoredExtent& stored : list_extents(held)) {
    const bool is_unnamed = stored.partition->name().starts_with(kUnnamedPrefix);
    const std::string_view path = get_source_file(*stored.extent).path();
    if (is_unnamed || !path.empty()) {
      extents.insert({{stored.extent->content_checksum(), is_unnamed ? "" : path}, stored});
    }
  }
  for (const StoredExtent& input : list_extents(added)) {
    for (const std::string_view path : {std::string_view(), std::string_view(get_source_file(*input.extent).path())}) {
      const auto [begin, end] = extents.equal_range({input.extent->content_checksum(), path});
      for (const auto& [key, stored] : std::ranges::subrange(begin, end)) {
        if (stored.partition->name() == input.partition->name()) continue;
        throw Error(
            ErrorCode::kConflict,
            "cannot ingest partition={} into dataset={:?}: the rows of {} are already in partition={}, from {}; "
            "drop that partition, pass --replace, or pass a new --key to count them twice",
            input.partition->name(), dataset, input.extent->name(), stored.partition->name(), stored.extent->name());
      }
    }
  }
}

}  // namespace coreset
