#include "algorithm/coreset/sample_assembly.h"

#include <algorithm>
#include <array>
#include <cfloat>
#include <ranges>

#include "algorithm/coreset/coreset_selection.h"
#include "algorithm/reservoir/cell_factors.h"
#include "algorithm/solver/value_range.h"
#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// Rescales the first of `weights`, which are those of `parts`. Appends those of the anchors, and returns their rows.
std::vector<CompactRows> match_anchor_weights(std::span<const SampledPart> parts, std::vector<double>& weights) {
  // Per anchor: the weight of its ordinary rows in `parts`, and then their factor.
  using RegionValues = std::pair<const SampledPart*, std::vector<double>>;
  std::vector<RegionValues> regions;
  const auto visit_ordinary_rows = [&](const auto& visit_row) {
    for (std::size_t first_row = 0; const SampledPart& part : parts) {
      auto region = std::ranges::find(regions, part.region_weights,
                                      [](const RegionValues& values) { return values.first->region_weights; });
      if (region == regions.end())
        region = regions.emplace(region, &part, std::vector<double>(part.part->anchors.get_row_count()));
      for (std::size_t row = 0; !part.is_priority && row < part.row_indexes.size(); ++row)
        visit_row(region->second[part.part->attributes.labels[part.row_indexes[row]]], weights[first_row + row]);
      first_row += part.row_indexes.size();
    }
  };
  visit_ordinary_rows([](double& sum, double weight) { sum += weight; });
  std::vector<CompactRows> anchor_rows;
  for (auto& [part, values] : regions) {
    std::vector<std::size_t> anchors;
    for (std::size_t anchor = 0; anchor < values.size(); ++anchor) {
      const double weight = part->region_weights->get_anchor_weights().totals(static_cast<int>(anchor));
      const double missing_weight = weight - kMaxAnchorFactor * values[anchor];
      values[anchor] = weight > 0 && values[anchor] > 0 ? std::min(weight / values[anchor], kMaxAnchorFactor) : 1;
      if (missing_weight <= 0) continue;
      weights.push_back(missing_weight);
      anchors.push_back(anchor);
    }
    anchor_rows.push_back(part->part->anchors.select_rows(anchors));
  }
  visit_ordinary_rows([](double factor, double& weight) { weight *= factor; });
  return anchor_rows;
}

}  // namespace

std::uint32_t get_stratum(const Reservoir& reservoir, std::size_t row, bool is_priority, bool is_subsampled) {
  if (is_priority) return 2 * reservoir.cells[row] + (reservoir.relative_variances[row] > 0 ? 1 : 0);
  return !is_subsampled && is_certain_row(reservoir.relative_variances[row], reservoir.sample_counts[row]) ? 0 : 1;
}

std::vector<double> list_stratum_factors(const proto::CellFactors& cell_factors) {
  std::vector<double> factors;
  for (const auto [certain, uncertain] : decode_cell_factors(cell_factors))
    factors.append_range(std::array{certain, uncertain});
  return factors;
}

RegionWeights::RegionWeights(proto::AnchorWeights anchor_weights, std::size_t anchor_count,
                             std::vector<double> stratum_factors)
    : anchor_weights_(std::move(anchor_weights)), stratum_factors_(std::move(stratum_factors)) {
  for (const int count : {anchor_weights_.factors_size(), anchor_weights_.totals_size()}) {
    check_argument(std::cmp_equal(count, anchor_count),
                   "cannot read a region's rows: a table has anchor_count={}, expected {}", count, anchor_count);
  }
}

std::vector<double> RegionWeights::rescale_weights(const RowAttributes& attributes, bool is_priority) const {
  std::vector<double> weights = attributes.weights;
  if (is_priority && stratum_factors_.empty()) return weights;
  for (auto [weight, label, stratum] : std::views::zip(weights, attributes.labels, attributes.strata)) {
    check_argument(!is_priority || stratum < stratum_factors_.size(),
                   "cannot rescale a row's weight: stratum={}, expected below {}", stratum, stratum_factors_.size());
    weight *= is_priority ? stratum_factors_[stratum] : anchor_weights_.factors(static_cast<int>(label));
  }
  return weights;
}

bool is_part_sampled(const PartRange& part_range, const SampleRange& range) {
  return part_range.is_priority || part_range.overlaps({false, range.first_fraction, range.end_fraction});
}

CompactPart::CompactPart(const std::shared_ptr<const PartCodec>& codec, const PartRows& part,
                         const UnroundedRowVisitor& visit_row)
    : anchors(codec->get_anchors(), codec), attributes(part.attributes), dither_seeds(part.rows.get_row_count()) {
  const RowQuantizer& quantizer = codec->get_quantizer();
  std::vector<float> noise_costs(dither_seeds.size());
  for (std::size_t row = 0; row < dither_seeds.size(); ++row) {
    const RowPrecision precision = part.rows.get_precision(row);
    dither_seeds[row] = precision.dither_seed;
    noise_costs[row] = static_cast<float>(std::min<double>(quantizer.get_noise_cost(precision), FLT_MAX));
  }
  const auto read_block = [&](std::size_t first_row, MutableMatrixView output) {
    quantizer.dequantize_range(part.rows, first_row, output, visit_row);
  };
  rows = CompactRows::encode_rows(read_block, noise_costs, attributes.labels, anchors);
}

void SampledPart::select_rows(std::span<const double> part_weights, const SampleRange& range) {
  const PartRange selected = is_priority ? PartRange{} : PartRange{false, range.first_fraction, range.end_fraction};
  for (std::size_t row = 0; row < part_weights.size(); ++row) {
    if (!selected.contains(part->dither_seeds[row])) continue;
    row_indexes.push_back(row);
    weights.push_back(part_weights[row] / (selected.end_fraction - selected.first_fraction));
  }
}

CoresetSample assemble_sample(std::span<const SampledPart> parts, std::size_t dimension, bool should_match_anchors) {
  CoresetSample sample;
  std::vector<double>& weights = sample.rows.weights;
  std::vector<std::size_t> first_rows;
  for (const SampledPart& part : parts) {
    first_rows.push_back(weights.size());
    weights.append_range(part.weights);
  }
  std::vector<CompactRows> rows(parts.size());
  if (should_match_anchors) rows.append_range(match_anchor_weights(parts, weights));
  sample.roles.resize(weights.size(), RowRole::kCertain);
  run_parallel(parts.size(), [&](std::size_t index) {
    const SampledPart& sampled = parts[index];
    const CompactPart& part = *sampled.part;
    for (std::size_t position = first_rows[index]; const std::size_t row : sampled.row_indexes) {
      sample.roles[position++] =
          get_row_role(sampled.is_priority || part.attributes.strata[row] == 0, part.dither_seeds[row]);
    }
    rows[index] = part.rows.select_rows(sampled.row_indexes);
  });
  sample.rows.points = CompactRows::concatenate_rows(rows, dimension);
  check_row_range(sample.rows);
  return sample;
}

}  // namespace coreset
