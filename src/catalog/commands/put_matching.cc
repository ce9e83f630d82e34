#include "catalog/commands/put_matching.h"

#include <algorithm>
#include <charconv>
#include <iterator>
#include <map>
#include <span>
#include <tuple>
#include <unordered_map>

#include "catalog/commands/adoption_rules.h"
#include "catalog/state/partition_contents.h"

namespace coreset {
namespace {

using PartitionList = std::vector<const PartitionState*>;

Error make_other_order_error(const CommandInput& input, const PartitionState& partition) {
  return {ErrorCode::kConflict,
          "cannot ingest into dataset={:?}: site={} has these rows in partition={}, but in another order or division, "
          "and holder={} lacks that partition; nothing was changed. A copy needs the same rows in the same order: "
          "ingest the files that its other holder read",
          input.context.dataset,
          input.context.site,
          partition.get_name(),
          input.context.holder};
}

Error make_imported_copy_error(const CommandInput& input, const PartitionState& partition) {
  return {
      ErrorCode::kConflict,
      "cannot ingest into dataset={:?}: holder={} cannot copy partition={}, since an earlier release stored one of "
      "its columns with fewer digits; nothing was changed. First ingest the rows again at a holder that has them, "
      "with a new --key and {}",
      input.context.dataset,
      input.context.holder,
      partition.get_name(),
      is_unnamed_partition(partition.get_name()) ? "--replace, together with the site's other rows" : "--partition"};
}

// `current` is the partition whose name the put has or takes.
PutEffect classify_put(const CommandInput& input, const proto::PartitionPut& put, const PartitionState& current) {
  const proto::CatalogPartition& stored = current.description;
  if (stored.digest() == put.partition().digest()) return PutEffect::kCopy;
  if (!may_have_same_rows(stored, put.partition())) return PutEffect::kAddition;
  const bool is_reordered = has_same_rows(stored, put.partition());
  // Otherwise `current` is imported, and an object without an origin stores the same values.
  const bool can_copy = !is_reordered && !put.has_origin();
  if (input.command.is_adoption()) return can_copy ? PutEffect::kCopy : PutEffect::kRestatement;
  if (!input.is_held(current)) {
    if (can_copy) return PutEffect::kCopy;
    if (!input.is_held_only_elsewhere(current)) return PutEffect::kRestatement;
    throw is_reordered ? make_other_order_error(input, current) : make_imported_copy_error(input, current);
  }
  // Without IDs, labels identify a row by its position, so they must follow the order of the newest files.
  const bool keeps_stored_rows =
      input.command.is_append() || (is_reordered ? input.command.schema().id_type() != 0 : input.has_used_key());
  if (keeps_stored_rows && !put.is_stored_order_lost()) return PutEffect::kRepetition;
  return can_copy ? PutEffect::kCopy : PutEffect::kRestatement;
}

MatchedPut match_partition(const CommandInput& input, const proto::PartitionPut& put, const PartitionState& current) {
  MatchedPut matched{&put, current.get_name(), classify_put(input, put, current)};
  if (matched.effect != PutEffect::kAddition) matched.matches = {&current};
  return matched;
}

// Returns those of `partitions` that have the put's rows, in the same files or in ones that it merges, or none.
PartitionList match_files(const CommandInput& input, const PartitionList& partitions,
                          const proto::CatalogPartition& put) {
  const StoredFileRuns runs(partitions, &proto::PartitionFile::row_set_checksum);
  PartitionList matches = runs.find_partitions(put);
  if (!matches.empty()) return matches;
  PartitionList imported = partitions;
  std::erase_if(imported, [](const auto* partition) { return !partition->description.row_set_hash().empty(); });
  matches = StoredFileRuns(imported, &proto::PartitionFile::float32_set_checksum).find_partitions(put);
  if (!matches.empty()) return matches;
  std::unordered_map<std::uint64_t, const PartitionState*> owners;
  for (const PartitionState* partition : partitions) {
    for (const proto::PartitionFile& file : partition->files.view_checksums()) {
      owners.emplace(get_stored_checksum(file), partition);
    }
  }
  const proto::PartitionFile* new_file = nullptr;
  const proto::PartitionFile* old_file = nullptr;
  const PartitionState* old_owner = nullptr;
  for (const proto::PartitionFile& file : put.files()) {
    const std::vector<std::uint64_t> checksums = list_row_checksums(file);
    const auto checksum = std::ranges::find_if(checksums, [&](std::uint64_t value) { return owners.contains(value); });
    const PartitionList file_owners =
        checksum != checksums.end() ? PartitionList{owners.at(*checksum)} : runs.find_partitions(file);
    if (!file_owners.empty()) {
      old_file = &file;
      old_owner = file_owners.front();
      for (const PartitionState* owner : file_owners) {
        if (!std::ranges::contains(matches, owner)) matches.push_back(owner);
      }
    } else if (file.row_count() > 0) {
      new_file = &file;
    }
  }
  if (old_file == nullptr || new_file == nullptr) return matches;
  throw Error(ErrorCode::kConflict,
              "cannot ingest into dataset={:?}: {} is new, but {} has the same rows as a file of partition={}, or "
              "merges such files; name only the new files, or give each batch its own directory. {}new --key appends "
              "all of them again",
              input.context.dataset, new_file->name(), old_file->name(), old_owner->get_name(),
              get_append_target(put.name()).empty() ? "--replace keeps only these files, and a " : "A ");
}

// Every checksum of rows covers their weights, so no other rule recognizes a file whose weights were read differently:
// from another column, or from decimals that an earlier release rounded twice.
void check_not_reweighted(const CommandInput& input, const PartitionList& partitions,
                          const proto::CatalogPartition& put) {
  if (!input.command.schema().has_weights()) return;
  std::map<std::pair<std::uint64_t, std::uint64_t>, const proto::PartitionFile*> added_files;
  for (const proto::PartitionFile& file : put.files()) {
    if (file.byte_checksum() != 0) added_files.emplace(std::pair(file.byte_checksum(), file.feature_checksum()), &file);
  }
  for (const PartitionState* partition : partitions) {
    for (const proto::PartitionFile& stored : partition->files.view_checksums()) {
      const auto added = added_files.find({stored.byte_checksum(), stored.feature_checksum()});
      if (added == added_files.end()) continue;
      throw Error(
          ErrorCode::kConflict,
          "cannot append to dataset={:?}: {} has the bytes and features of a file of partition={}, but was read "
          "with other weights or IDs; nothing was changed. Pass a new --key to count its rows twice",
          input.context.dataset, added->second->name(), partition->get_name());
    }
  }
}

// A site's refusal asks for a new key, and the operation is then repeated at all sites. Returns the partition that the
// refused operation made of the same files at this site, or null.
const PartitionState* find_partly_refused_append(const CommandInput& input, const proto::CatalogPartition& put,
                                                 std::string_view target) {
  const auto get_path = &proto::PartitionFile::path_checksum;
  for (const PartitionState* partition : list_append_peers(input.site, target)) {
    if (input.partly_refused_partitions.contains(partition->get_number()) &&
        partition->description.key_checksum() == 0 && has_same_rows(partition->description, put) &&
        std::ranges::equal(partition->files.view_checksums(), put.files(), {}, get_path, get_path))
      return partition;
  }
  return nullptr;
}

MatchedPut match_append(const CommandInput& input, const proto::PartitionPut& put) {
  const std::string_view target = get_append_target(put.partition().name());
  MatchedPut addition{&put, get_next_append_name(input.site, target)};
  if (input.has_new_key()) {
    const PartitionState* committed = find_partly_refused_append(input, put.partition(), target);
    return committed != nullptr ? match_partition(input, put, *committed) : addition;
  }
  // Only their keys distinguish two appends of the same rows.
  const auto has_key = [&](const PartitionState& partition) {
    return input.key_checksum != 0 && partition.description.key_checksum() == input.key_checksum;
  };
  const bool is_key_stored = std::ranges::any_of(input.site.partitions, has_key);
  PartitionList candidates = list_append_peers(input.site, target);
  std::erase_if(candidates, [&](const PartitionState* partition) { return is_key_stored && !has_key(*partition); });

  PartitionList matches = candidates;
  std::erase_if(matches, [&](const auto* other) { return !may_have_same_rows(other->description, put.partition()); });
  if (!matches.empty()) {
    const auto rank_match = [&](const PartitionState* partition) {
      return std::tuple(partition->description.digest() == put.partition().digest(), !input.is_held(*partition),
                        partition->description.key_checksum() == 0);
    };
    return match_partition(input, put, *std::ranges::max(matches, {}, rank_match));
  }
  matches = match_files(input, candidates, put.partition());
  if (matches.empty()) {
    check_not_reweighted(input, candidates, put.partition());
    return addition;
  }
  for (const PartitionState* partition : matches) {
    if (!input.is_held(*partition)) throw make_other_order_error(input, *partition);
  }
  return {&put, put.partition().name(), PutEffect::kRepetition, std::move(matches)};
}

// The disk had one object per partition, so it has no other append of which this one is a repetition. Another holder
// may have ingested or adopted the rows since, under any name.
MatchedPut match_adopted_append(const CommandInput& input, const proto::PartitionPut& put) {
  const std::string& name = put.partition().name();
  PartitionList candidates = list_append_peers(input.site, get_append_target(name));
  std::erase_if(candidates, [&](const PartitionState* partition) {
    const std::uint64_t key_checksum = partition->description.key_checksum();
    const bool has_other_key = key_checksum != 0 && input.key_checksum != 0 && key_checksum != input.key_checksum;
    return has_other_key || (partition->get_name() != name && is_known_to_holder(input, *partition));
  });
  std::ranges::stable_partition(candidates, [&](const auto* partition) { return partition->get_name() == name; });
  for (const PartitionState* partition : candidates) {
    if (may_have_same_rows(partition->description, put.partition())) return match_partition(input, put, *partition);
  }
  const PartitionList matches = match_files(input, candidates, put.partition());
  if (!matches.empty()) throw make_other_order_error(input, *matches.front());
  return {&put, input.site.has_had_name(name) ? get_next_append_name(input.site, get_append_target(name)) : name};
}

}  // namespace

bool CommandInput::is_held_only_elsewhere(const PartitionState& partition) const {
  return !is_held(partition) && std::ranges::any_of(partition.copies, [&](const PartitionCopy& copy) {
    return copy.present_index != 0 && copy.holder != context.holder && context.is_configured(copy.holder);
  });
}

PartitionList list_append_peers(const SiteState& site, std::string_view target) {
  PartitionList peers = target.empty() ? site.list_current_partitions() : site.list_current_appends(target);
  if (const PartitionState* parent = site.find_current_partition(target)) peers.insert(peers.begin(), parent);
  std::erase_if(peers, [](const PartitionState* partition) { return partition->description.row_count() == 0; });
  return peers;
}

StoredFileRuns::StoredFileRuns(const PartitionList& partitions, ChecksumGetter get_checksum)
    : get_checksum_(get_checksum) {
  for (const PartitionState* partition : partitions) {
    for (const proto::PartitionFile& file : partition->files.view_checksums()) {
      if (file.row_count() == 0) continue;
      owners_.push_back(partition);
      prefix_sums_.push_back(add_file(prefix_sums_.back(), file));
    }
  }
}

PartitionList StoredFileRuns::find_partitions(const proto::PartitionFile& file) const {
  return find_run(add_file({}, file));
}

PartitionList StoredFileRuns::find_partitions(const proto::CatalogPartition& put) const {
  RowSum sum;
  for (const proto::PartitionFile& file : put.files()) sum = add_file(sum, file);
  return find_run(sum);
}

StoredFileRuns::RowSum StoredFileRuns::add_file(RowSum sum, const proto::PartitionFile& file) const {
  return {sum.first + (file.*get_checksum_)(), sum.second + file.row_count()};
}

PartitionList StoredFileRuns::find_run(RowSum expected) const {
  if (expected.first == 0 || expected.second == 0) return {};
  std::size_t begin = 0;
  for (std::size_t end = 1; end < prefix_sums_.size(); ++end) {
    const auto [checksum, row_count] = prefix_sums_[end];
    while (row_count - prefix_sums_[begin].second > expected.second) ++begin;
    if (RowSum(checksum - prefix_sums_[begin].first, row_count - prefix_sums_[begin].second) != expected) continue;
    PartitionList partitions;
    std::ranges::unique_copy(std::span(owners_).subspan(begin, end - begin), std::back_inserter(partitions));
    return partitions;
  }
  return {};
}

bool has_unpurged_rows(const SiteState& site, const MatchedPut& put) {
  const auto name = site.names.find(put.name);
  return name != site.names.end() && std::ranges::any_of(name->second.partitions, [&](PartitionNumber number) {
           const PartitionState& former = site.get_partition(number);
           return !former.is_purged() && has_same_rows(former.description, put.put->partition());
         });
}

std::string get_next_append_name(const SiteState& site, std::string_view target) {
  std::uint64_t last_number = 0;
  for (const std::string_view name : site.list_append_names(target)) {
    std::uint64_t number = 0;
    std::from_chars(name.data() + name.rfind(kUnnamedPrefix) + 1, name.data() + name.size(), number);
    last_number = std::max(last_number, number);
  }
  return make_append_name(target, last_number + 1);
}

std::vector<MatchedPut> match_puts(const CommandInput& input) {
  const auto match_unnamed = input.command.is_adoption() ? match_adopted_append : match_append;
  std::vector<MatchedPut> puts;
  for (const proto::PartitionPut& put : input.command.puts()) {
    const PartitionState* current = input.site.find_current_partition(put.partition().name());
    puts.push_back(input.command.is_append() ? match_unnamed(input, put)
                   : current != nullptr      ? match_partition(input, put, *current)
                                             : MatchedPut{&put, put.partition().name()});
  }
  return puts;
}

}  // namespace coreset
