#pragma once

#include <span>

#include "features/column_transform.h"
#include "proto/sampling.pb.h"
#include "sample_index/index_reader.h"

// The measure step, which reads no row.
namespace coreset {

[[nodiscard]] proto::RowMeasurement measure_segments(const IndexReader& reader);

// Adds the errors of rounding at ingest. `squared_error_sums` and `names` are empty, or have one entry per column.
void add_rounding_errors(proto::RowMeasurement& measurement, std::span<const double> squared_error_sums,
                         std::span<const std::size_t> merged_columns, std::span<const std::string> names);

// Adds the rows that `part` describes. Throws kInvalidArgument if it is malformed.
void merge_measurement(proto::RowMeasurement& total, const proto::RowMeasurement& part, std::size_t dimension);

// Returns the moments of the inliers and outliers together.
[[nodiscard]] ColumnMoments merge_all_moments(const proto::RowMeasurement& total);

// Derives the transform that `parameters` asks for. Standardization gives mean 0 and population variance 1, and a
// constant column scale 1. Other transforms may get an origin.
[[nodiscard]] proto::IndexPlan make_index_plan(const proto::RowMeasurement& total,
                                               const proto::JobParameters& parameters);

// Returns the weight of the transformed rows, unless can_create_zero_vectors.
[[nodiscard]] double compute_total_weight(const proto::RowMeasurement& total, const proto::RowTransform& transform);

// Returns whether a row could equal the means that `transform` subtracts before it normalizes. Only a read of all rows
// can count such rows.
[[nodiscard]] bool can_create_zero_vectors(const proto::RowMeasurement& total, const proto::RowTransform& transform);

// Returns the sum of the shares that `plan` gives the inliers of `total`. It is 1 for the rows that the plan was made
// for.
[[nodiscard]] double sum_inlier_shares(const proto::IndexPlan& plan, const proto::RowMeasurement& total);

// Returns what multiplies the scores of a segment's inliers to give their shares. All inliers' shares sum to 1.
[[nodiscard]] double compute_share_factor(const proto::IndexPlan& plan, const SegmentSummary& summary);

// Returns the cost of `row`, which is stored relative to `row_origin`, over the larger of the plan's outlier_cost and
// inlier_cost, up to 1. An outlier that arrives after the plan was made has a share too.
[[nodiscard]] double compute_outlier_share(const proto::IndexPlan& plan, std::span<const float> row,
                                           std::span<const double> row_origin, double weight);

}  // namespace coreset
