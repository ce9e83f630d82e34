// Compares the partitions of an ingest with the site's current ones.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/commands/request_context.h"
#include "catalog/state/site_state.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

enum class PutEffect : std::uint8_t {
  kAddition,     // Adds rows under a name, and removes any that it had.
  kCopy,         // The current partition stores the same values, so the object is bound to it.
  kRepetition,   // The holder already has the rows, in another order or form, and keeps those.
  kRestatement,  // Replaces the current partition by its own rows, in another order or without their rounding.
};

struct MatchedPut {
  const proto::PartitionPut* put = nullptr;
  // An append must be sent again if this is not the name of `put`.
  std::string name;
  PutEffect effect = PutEffect::kAddition;
  // The current partitions with the put's rows. Only the repetition of an append has several; an addition has none.
  std::vector<const PartitionState*> matches;

  [[nodiscard]] bool adds_partition() const {
    return effect == PutEffect::kAddition || effect == PutEffect::kRestatement;
  }
};

// One command and what it is planned against.
struct CommandInput {
  const RequestContext& context;
  const SiteState& site;
  const proto::Command& command;
  // See find_held_partitions.
  std::vector<bool> held_partitions;
  // 0 without a key.
  std::uint64_t key_checksum = 0;
  // No attempt at the command started before this index. Only an operation's attempts are known.
  std::uint64_t first_attempt_index = 0;
  // See OperationHistory::list_partly_refused_partitions.
  std::set<PartitionNumber> partly_refused_partitions{};

  [[nodiscard]] bool is_drop() const { return !command.drops().empty() || !command.drop_before().empty(); }
  // Whether the command says that its partitions shall have no rows, which includes those of their appends.
  [[nodiscard]] bool empties_partitions() const {
    return command.allows_empty_replacement() && !command.is_adoption() &&
           std::ranges::all_of(command.puts(), [](const auto& put) { return put.partition().row_count() == 0; });
  }
  [[nodiscard]] bool has_used_key() const { return site.key_checksums.contains(key_checksum); }
  // Also true for an adoption, which is as deliberate.
  [[nodiscard]] bool has_new_key() const { return command.is_adoption() || (key_checksum != 0 && !has_used_key()); }
  [[nodiscard]] bool is_held(const PartitionState& partition) const {
    return held_partitions[partition.get_number() - 1];
  }
  // Whether the holder lacks the partition, and another configured one has it.
  [[nodiscard]] bool is_held_only_elsewhere(const PartitionState& partition) const;
};

// Returns one element per put. Throws kConflict if the holder can neither copy nor replace rows that the site has, or
// if the site has only some of an append's files.
[[nodiscard]] std::vector<MatchedPut> match_puts(const CommandInput& input);

// Returns the current partitions with rows among which an append to `target` must not repeat any: that partition and
// then its appends, or all of them if `target` is empty.
[[nodiscard]] std::vector<const PartitionState*> list_append_peers(const SiteState& site, std::string_view target);

// Finds consecutive stored files that together have given rows and no others. So a compaction is recognized.
class StoredFileRuns {
 public:
  // Returns a checksum of a file's rows in any order, which is additive across files, or 0 if it is unknown.
  using ChecksumGetter = std::uint64_t (proto::PartitionFile::*)() const;

  StoredFileRuns(const std::vector<const PartitionState*>& partitions, ChecksumGetter get_checksum);

  // Both return the partitions of the files that have the argument's rows, or none.
  [[nodiscard]] std::vector<const PartitionState*> find_partitions(const proto::PartitionFile& file) const;
  [[nodiscard]] std::vector<const PartitionState*> find_partitions(const proto::CatalogPartition& put) const;

 private:
  // A sum of checksums, and a row count.
  using RowSum = std::pair<std::uint64_t, std::uint64_t>;

  [[nodiscard]] RowSum add_file(RowSum sum, const proto::PartitionFile& file) const;
  [[nodiscard]] std::vector<const PartitionState*> find_run(RowSum expected) const;

  ChecksumGetter get_checksum_;
  // The partition of each file with rows.
  std::vector<const PartitionState*> owners_;
  // Element i is the sum of the first i of those files, so the row counts ascend.
  std::vector<RowSum> prefix_sums_{RowSum{}};
};

// Whether the put's name has had its rows in a partition that no purge has covered.
[[nodiscard]] bool has_unpurged_rows(const SiteState& site, const MatchedPut& put);

// No name is used twice, except the first, which every unnamed replacement takes. See get_append_target.
[[nodiscard]] std::string get_next_append_name(const SiteState& site, std::string_view target = {});

}  // namespace coreset
