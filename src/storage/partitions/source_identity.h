// Distinguishes inputs that have equal float32 rows, such as those with the dates 20300112 and 20300113
// (docs/data-versions.md, "Equal contents").
#pragma once

#include <string_view>

#include "formats/column_ranges.h"
#include "storage/partitions/manifest.h"

namespace coreset {

using RangeErrorList = google::protobuf::RepeatedPtrField<proto::RangeError>;

// Returns the errors of at most 16 columns with a magnitude of 2^24 or more, constant ones first. Omits a column that
// is not constant and may be a copy of float32 values.
[[nodiscard]] RangeErrorList compute_range_errors(const ColumnRanges& ranges);

// Whether an input with `input_errors` is known to have other source values than `stored`, or than its extent, with
// `stored_errors`. Both must have the same float32 rows.
[[nodiscard]] bool has_other_source_values(const proto::PartitionEntry& stored, const RangeErrorList& stored_errors,
                                           const RangeErrorList& input_errors);

// Whether `partition` has the digest of `staged`, and is not known to have other source values.
[[nodiscard]] inline bool has_same_contents(const proto::Partition& partition, const proto::PartitionEntry& staged) {
  return partition.digest() == staged.digest() &&
         !has_other_source_values({}, partition.range_errors(), staged.range_errors());
}

// Gives `staged` the digest under which the site has or had its contents. New contents keep the digest of their rows,
// unless the site has used that for other source values: then it is extended by their range errors. Only partitions of
// the same name count, except for an unnamed `staged`. `key` is that of the ingest.
void assign_partition_digest(const proto::Manifest& manifest, const proto::SiteRetention& catalog, std::string_view key,
                             proto::PartitionEntry& staged);

}  // namespace coreset
