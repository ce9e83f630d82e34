#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "algorithm/coreset/coreset_part.h"
#include "algorithm/coreset/coreset_plan.h"
#include "algorithm/reservoir/reservoir.h"
#include "algorithm/solver/coreset_sampler.h"
#include "proto/sampling.pb.h"

// Gives the rows of parts, which several jobs share, their weights in one job, and joins them to samples.
namespace coreset {

// Returns the row's entry of RowAttributes::strata.
std::uint32_t get_stratum(const Reservoir& reservoir, std::size_t row, bool is_priority, bool is_subsampled);
std::vector<double> list_stratum_factors(const proto::CellFactors& cell_factors);

// One region's factors in one job.
class RegionWeights {
 public:
  // Empty `stratum_factors` mean 1. Throws kInvalidArgument unless `anchor_weights` has `anchor_count` entries.
  RegionWeights(proto::AnchorWeights anchor_weights, std::size_t anchor_count, std::vector<double> stratum_factors);

  [[nodiscard]] const proto::AnchorWeights& get_anchor_weights() const { return anchor_weights_; }
  [[nodiscard]] std::vector<double> rescale_weights(const RowAttributes& attributes, bool is_priority) const;

 private:
  proto::AnchorWeights anchor_weights_;
  std::vector<double> stratum_factors_;
};

// Whether a sample of `range` has rows of the part with `part_range`.
bool is_part_sampled(const PartRange& part_range, const SampleRange& range);

// A part's rows as samples hold them. Every container has one entry per row.
struct CompactPart {
  // `visit_row` may change each row before it is encoded. Parallel.
  CompactPart(const std::shared_ptr<const PartCodec>& codec, const PartRows& part,
              const UnroundedRowVisitor& visit_row = {});

  CompactRows anchors;  // All of the region's.
  CompactRows rows;
  RowAttributes attributes;
  std::vector<std::uint16_t> dither_seeds;
  // For the caches of searches, which take parts with equal identifiers to have equal rows.
  std::uint64_t identifier = 0;
};

// The rows of one part that belong to a sample of the coreset.
struct SampledPart {
  // Takes all rows of a priority part. Of another, takes those in `range`, and divides `part_weights` by its width.
  void select_rows(std::span<const double> part_weights, const SampleRange& range);

  const RegionWeights* region_weights = nullptr;
  bool is_priority = false;
  std::shared_ptr<const CompactPart> part;
  double age = 0;  // Of its slice.
  // Set by select_rows.
  std::vector<std::size_t> row_indexes;
  std::vector<double> weights;
};

// Returns the rows of `parts`, and shares their values. With `should_match_anchors`, each anchor's ordinary rows are
// rescaled to their weight in the coreset, and each anchor for which the sample has too few rows follows, with the
// missing weight. So every sample has every cluster's weight, however small. Throws as check_row_range().
CoresetSample assemble_sample(std::span<const SampledPart> parts, std::size_t dimension, bool should_match_anchors);

}  // namespace coreset
