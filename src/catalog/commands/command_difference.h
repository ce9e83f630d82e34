#pragma once

#include <vector>

#include "catalog/commands/put_matching.h"

namespace coreset {

// The difference between a command and the current catalog.
struct CommandDifference {
  std::vector<MatchedPut> puts;
  std::vector<const PartitionState*> removed_partitions;
  std::vector<const PartitionState*> purged_partitions;
  // The site's schema after the command.
  proto::DatasetSchema schema;
  // Whether rows that stay get other column names.
  bool renames_columns = false;

  // A restatement changes no rows.
  [[nodiscard]] bool changes_rows() const;
  [[nodiscard]] bool is_empty() const;
};

// Throws like match_puts, and kInvalidArgument if the command's columns differ from those of the rows that stay.
[[nodiscard]] CommandDifference compute_difference(const CommandInput& input);

// Returns the empty string if rows of both schemas can be in one dataset.
[[nodiscard]] std::string describe_schema_mismatch(const proto::DatasetSchema& schema,
                                                   const proto::DatasetSchema& expected);

// Returns the input files of every object that the partition has had, without their names, unless they have expired.
[[nodiscard]] std::vector<proto::PartitionFile> list_partition_files(const PartitionState& partition);

}  // namespace coreset
