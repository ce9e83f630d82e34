#include "catalog/commands/content_rules.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>
#include <unordered_map>

#include "catalog/commands/table_rules.h"
#include "catalog/state/partition_contents.h"

namespace coreset {
namespace {

void check_replacements(const CommandInput& input, const CommandDifference& difference) {
  const auto check_keeps_rows = [&](const std::string& subject, std::uint64_t old_count, std::uint64_t new_count) {
    check_argument(old_count == 0 || new_count > 0 || input.command.allows_empty_replacement(),
                   "cannot ingest into dataset={:?}: the input has no rows, and would replace the row_count={} of {}; "
                   "check the input, or pass --allow-empty",
                   input.context.dataset, old_count, subject);
  };
  std::uint64_t row_count = 0;
  for (const MatchedPut& put : difference.puts) {
    row_count += put.put->partition().row_count();
    const PartitionState* replaced = input.site.find_current_partition(put.name);
    if (put.effect != PutEffect::kAddition || replaced == nullptr) continue;
    std::uint64_t replaced_row_count = replaced->description.row_count();
    for (const PartitionState* append : input.site.list_current_appends(put.name))
      replaced_row_count += append->description.row_count();
    if (replaced_row_count == 0) continue;
    check_keeps_rows("partition=" + put.name, replaced_row_count, put.put->partition().row_count());
    // Rows that the name has had are no other export that reuses it.
    if (!put.put->replacement_refusal().empty() && !has_unpurged_rows(input.site, put))
      throw Error(ErrorCode::kConflict, "{}", put.put->replacement_refusal());
  }
  if (input.command.is_replacement()) check_keeps_rows("site=" + input.context.site, input.site.row_count, row_count);
}

void check_holds_partitions(const CommandInput& input, const std::vector<const PartitionState*>& partitions) {
  for (const PartitionState* partition : partitions) {
    if (input.is_held(*partition)) continue;
    throw Error(ErrorCode::kConflict,
                "cannot append to dataset={:?}: holder={} lacks the current partition={} (row_count={}) of site={}, "
                "and the input has other rows or another --key; ingest that partition here first, drop it, or append "
                "at a holder that has it",
                input.context.dataset, input.context.holder, partition->get_name(), partition->description.row_count(),
                input.context.site);
  }
}

void check_other_schemas(const DatasetCatalog& dataset, const CommandInput& input, const proto::DatasetSchema& schema) {
  for (const auto& [name, site] : dataset.sites) {
    // The columns of a site without rows bind no other site, except for their number.
    if (&site == &input.site || (site.row_count == 0 && site.schema.dimension() == schema.dimension())) continue;
    std::string mismatch = describe_schema_mismatch(schema, site.schema);
    // A table's renamed columns reach one site after another.
    if (!mismatch.empty() && has_same_table_columns(input.command, site)) {
      proto::DatasetSchema unnamed = site.schema;
      unnamed.clear_vector_column();
      unnamed.clear_feature_name_checksum();
      mismatch = describe_schema_mismatch(schema, unnamed);
    }
    if (mismatch.empty()) continue;
    throw Error(ErrorCode::kConflict, "cannot ingest into dataset={:?} at site={}: {} as at site={}",
                input.context.dataset, input.context.site, mismatch, name);
  }
}

// `stored` names the current rows that those of `subject` equal in float32.
Error make_rounding_error(const CommandInput& input, std::string_view subject, std::string_view stored) {
  return {
      ErrorCode::kConflict,
      "cannot ingest into dataset={:?}: the rows of {} differ from those of {} only before rounding to float32; "
      "nothing was changed. An export or float32 copy of stored rows needs no ingest, and a replica needs the files "
      "that the other holder read. If these are other rows, pass a new --key",
      input.context.dataset, subject, stored};
}

void check_other_sites_files(const DatasetCatalog& dataset, const CommandInput& input, const MatchedPut& put) {
  for (const proto::PartitionFile& file : put.put->partition().files()) {
    if (file.id_file_checksum() == 0) continue;
    for (const std::uint64_t checksum : list_rounding_checksums(file)) {
      for (const auto& [owner, stored_checksum] : dataset.id_files.find_files(dataset.sites, checksum)) {
        if (owner == &input.site) continue;
        if (!std::ranges::contains(list_row_checksums(file), stored_checksum)) {
          if (input.has_new_key()) continue;
          throw make_rounding_error(input, file.name(), "a file with the same IDs at site=" + owner->name);
        }
        throw Error(ErrorCode::kConflict,
                    "cannot ingest into dataset={:?} at site={}: the rows and IDs of {} are also at site={}, so they "
                    "would count twice; to move them, first drop them there{}",
                    input.context.dataset, input.context.site, file.name(), owner->name,
                    input.command.has_table() ? ", and then pass a new key" : "");
      }
    }
  }
}

// Sites that share a file system would each count a file that an operation's paths give to all of them. Without IDs,
// other files may have equal rows, so the path must be equal too. It also decides the partition's name.
void check_files_not_shared(const DatasetCatalog& dataset, const CommandInput& input, const MatchedPut& put) {
  for (const proto::PartitionFile& file : put.put->partition().files()) {
    if (file.id_file_checksum() != 0 || file.row_count() == 0) continue;
    std::vector<const SiteState*> sites =
        dataset.path_files.find_sites(dataset.sites, get_append_target(put.name), file);
    std::erase(sites, &input.site);
    if (sites.empty()) continue;
    throw Error(ErrorCode::kConflict,
                "cannot ingest into dataset={:?} at site={}: the file {} is also at site={}, so its rows would "
                "count twice; give each site its own files, with {{site}} in the paths",
                input.context.dataset, input.context.site, file.name(),
                std::ranges::min(sites, {}, &SiteState::name)->name);
  }
}

// Two named partitions may have equal rows from different files. An append's files are identified by their rows alone.
void check_files_are_new(const CommandInput& input, const CommandDifference& difference) {
  struct StoredFile {
    const proto::CatalogPartition* partition = nullptr;
    proto::PartitionFile file;
  };
  boost::unordered_flat_set<std::uint64_t> added_checksums;
  for (const MatchedPut& put : difference.puts) {
    for (const proto::PartitionFile& file : put.put->partition().files()) {
      for (const std::uint64_t checksum : list_row_checksums(file)) added_checksums.insert(checksum);
    }
  }
  const auto is_added = [&](const proto::PartitionFile& stored) {
    return stored.row_count() > 0 && added_checksums.contains(get_stored_checksum(stored));
  };
  std::unordered_multimap<std::uint64_t, StoredFile> stored_files;
  const std::set<const PartitionState*> removed(difference.removed_partitions.begin(),
                                                difference.removed_partitions.end());
  for (const PartitionState& partition : input.site.partitions) {
    if (!partition.is_current() || removed.contains(&partition)) continue;
    visit_file_lists(partition, [&](const FileList& files) {
      if (std::ranges::none_of(files.view_checksums(), is_added)) return;
      for (const proto::PartitionFile& file : files.decode_files()) {
        if (is_added(file)) stored_files.emplace(get_stored_checksum(file), StoredFile{&partition.description, file});
      }
    });
  }
  for (const MatchedPut& put : difference.puts) {
    if (put.effect != PutEffect::kAddition) continue;
    const proto::CatalogPartition& added = put.put->partition();
    for (const proto::PartitionFile& file : added.files()) {
      for (const std::uint64_t checksum : list_row_checksums(file)) {
        const auto [begin, end] = stored_files.equal_range(checksum);
        for (const StoredFile& stored : std::ranges::subrange(begin, end) | std::views::values) {
          const bool has_same_path = file.path_checksum() != 0 && file.path_checksum() == stored.file.path_checksum();
          if (stored.partition == &added || !(has_same_path || is_unnamed_partition(stored.partition->name())))
            continue;
          throw Error(ErrorCode::kConflict,
                      "cannot ingest partition={} into dataset={:?}: the rows of {} are already in partition={}, from "
                      "{}; leave that file out, or pass a new --key to count them twice",
                      put.name, input.context.dataset, file.name(), stored.partition->name(), stored.file.name());
        }
      }
      stored_files.emplace(get_stored_checksum(file), StoredFile{&added, file});
    }
  }
}

// A registered file belongs to its partition even after a rewrite, since a copy or a backup restores the earlier rows.
// Those are usually among the new ones. The path of a copied file may be reused.
void check_paths_not_registered(const CommandInput& input, const proto::PartitionPut& put, std::string_view target) {
  std::unordered_map<std::uint64_t, const PartitionState*> owners;
  for (const PartitionState* partition : list_append_peers(input.site, target)) {
    // The storage mode of an earlier release's partition is unknown. It had no appends with a parent.
    if (!put.is_registered() && !has_parent_partition(partition->get_name())) continue;
    for (const PartitionCopy& copy : partition->copies) {
      if (!copy.is_registered) continue;
      for (const proto::PartitionFile& file : partition->get_files(copy).view_checksums()) {
        if (file.path_checksum() != 0 && file.row_count() > 0) owners.emplace(file.path_checksum(), partition);
      }
    }
  }
  for (const proto::PartitionFile& file : put.partition().files()) {
    const auto owner = owners.find(file.path_checksum());
    if (owner == owners.end()) continue;
    throw Error(
        ErrorCode::kConflict,
        "cannot append to dataset={:?}: {} was rewritten, but is registered in partition={}, so rows might count "
        "twice; drop that partition first, or restore the file and write the new rows to another one",
        input.context.dataset, file.name(), owner->second->get_name());
  }
}

// Refuses an addition that, if it is an export of current rows, would count them twice or take them from their holders.
// Named partitions may have equal rows, and a holder may replace the rows that it has. `target` is that of an append.
void check_not_rounded_copy(const CommandInput& input, const CommandDifference& difference, std::string_view target) {
  std::unordered_map<std::uint64_t, const PartitionState*> owners;
  const std::set<const PartitionState*> removed(std::from_range, difference.removed_partitions);
  for (const PartitionState* partition : input.site.list_current_partitions()) {
    const bool is_compared =
        is_unnamed_partition(partition->get_name()) ||
        (input.command.is_append() && (target.empty() || get_parent_partition(partition->get_name()) == target));
    if (removed.contains(partition) || !is_compared) continue;
    owners.emplace(partition->files.get_float32_set_checksum(), partition);
    for (const auto& file : list_partition_files(*partition)) owners.emplace(file.float32_set_checksum(), partition);
  }
  owners.erase(0);
  for (const MatchedPut& put : difference.puts) {
    const proto::CatalogPartition& added = put.put->partition();
    if (put.effect != PutEffect::kAddition || added.row_count() == 0) continue;
    const PartitionState* replaced = input.site.find_current_partition(put.name);
    if (replaced != nullptr && input.is_held_only_elsewhere(*replaced) && has_same_roundings(replaced->files, added)) {
      throw make_rounding_error(input, "the input", "partition=" + put.name);
    }
    const auto check_rows = [&](std::string_view subject, std::uint64_t checksum) {
      const auto owner = owners.find(checksum);
      if (owner != owners.end()) throw make_rounding_error(input, subject, "partition=" + owner->second->get_name());
    };
    for (const proto::PartitionFile& file : added.files()) check_rows(file.name(), file.float32_set_checksum());
    if (!input.command.is_append()) continue;
    check_rows("the input", sum_float32_set_checksums(added));
    const StoredFileRuns runs(list_append_peers(input.site, target), &proto::PartitionFile::float32_set_checksum);
    for (const proto::PartitionFile& file : added.files()) {
      if (!runs.find_partitions(file).empty())
        throw make_rounding_error(input, file.name(), "site=" + input.context.site);
    }
    if (!runs.find_partitions(added).empty()) {
      throw make_rounding_error(input, "the input", "site=" + input.context.site);
    }
  }
}

}  // namespace

void check_contents(const DatasetCatalog& dataset, const CommandInput& input, const CommandDifference& difference) {
  check_replacements(input, difference);
  const bool has_addition = std::ranges::contains(difference.puts, PutEffect::kAddition, &MatchedPut::effect);
  if (has_addition || difference.schema.SerializeAsString() != input.site.schema.SerializeAsString()) {
    check_other_schemas(dataset, input, difference.schema);
  }
  if (!has_addition) return;
  for (const MatchedPut& put : difference.puts) {
    if (put.effect != PutEffect::kAddition) continue;
    check_other_sites_files(dataset, input, put);
    if (!input.command.operation_id().empty()) check_files_not_shared(dataset, input, put);
  }
  const std::string_view target = input.command.is_append() ? get_append_target(difference.puts.front().name) : "";
  const bool is_unnamed_append = input.command.is_append() && target.empty();
  // Its own ingest would replace the appended rows, and jobs would not wait for it.
  if (!target.empty() && input.site.find_current_partition(target) == nullptr) {
    throw Error(ErrorCode::kNotFound,
                "cannot append to partition={} of dataset={:?}: site={} does not have it; ingest it without --append "
                "first, even if empty",
                target, input.context.dataset, input.context.site);
  }
  if (!input.has_new_key()) {
    if (!is_unnamed_append) check_files_are_new(input, difference);
    check_not_rounded_copy(input, difference, target);
    if (input.command.is_append()) check_paths_not_registered(input, *difference.puts.front().put, target);
    if (const std::string& refusal = difference.puts.front().put->replacement_refusal();
        input.command.is_append() && !refusal.empty())
      throw Error(ErrorCode::kConflict, "{}", refusal);
    // The holder has compared the input's rows only with the partitions that it has.
    if (!target.empty() && difference.puts.front().put->partition().row_count() > 0)
      check_holds_partitions(input, list_append_peers(input.site, target));
  }
  // A job needs one holder with all partitions, and an append cannot be named, so it cannot be left out by bounds.
  if (is_unnamed_append && !input.command.is_adoption())
    check_holds_partitions(input, input.site.list_current_partitions());
}

}  // namespace coreset
