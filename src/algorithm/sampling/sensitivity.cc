#include "algorithm/sampling/sensitivity.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "base/error.h"

namespace coreset {
namespace {

// The share of the reservoir that follows the index's scores. No projection can hide a row from them.
constexpr double kScoreShare = 0.15;
// The outliers' part of that is their part of the cost, up to a half.
constexpr double kMaxOutlierShare = 0.5;
// Cells divide this part of the rest equally. The other part goes half by a row's cost and half by its cell's mean
// cost, as in Bansal et al., "Sensitivity Sampling for k-Means".
constexpr double kEqualCellShare = 0.3;

constexpr std::array<double, 4> kQuarterOctaves{1, 1.189207115002721, 1.4142135623730951, 1.681792830507429};
constexpr double kEighthOctave = 1.0905077326652577;
constexpr double kMinRate = 0x1p-256;
constexpr double kMaxRate = 0x1p64;

// A Code is the upper bits of a non-negative float64, without the sign.
template <typename Code>
constexpr int kDroppedBitCount = 63 - 8 * sizeof(Code);

template <typename Code>
Code encode_logarithmic(double value) {
  return static_cast<Code>(((std::bit_cast<std::uint64_t>(value) >> (kDroppedBitCount<Code> - 1)) + 1) / 2);
}

template <typename Code>
double decode_logarithmic(Code code) {
  return std::bit_cast<double>(std::uint64_t{code} << kDroppedBitCount<Code>);
}

std::vector<double> decode_cell_table(std::string_view bytes, std::size_t cell_count) {
  ByteReader reader(bytes, "sampling rates");
  std::vector<double> values(cell_count);
  for (double& value : values) value = decode_logarithmic(reader.read_value<std::uint16_t>());
  reader.check_end();
  return values;
}

}  // namespace

void CellCountSums::add_counts(const proto::CellCounts& counts) {
  check_argument(counts.weights_size() == counts.cell_increments_size() && counts.costs_size() == counts.weights_size(),
                 "cannot add cell counts: weight_count={} and cost_count={}, expected {}", counts.weights_size(),
                 counts.costs_size(), counts.cell_increments_size());
  std::size_t cell = 0;
  for (int entry = 0; entry < counts.weights_size(); ++entry) {
    cell += counts.cell_increments(entry);
    const double cost = decode_logarithmic(counts.costs(entry));
    check_argument(cell < weights.size() && counts.weights(entry) > 0 && std::isfinite(counts.weights(entry) + cost),
                   "cannot add cell counts: cell={} of {} has weight={} and cost={}", cell, weights.size(),
                   counts.weights(entry), cost);
    weights[cell] += counts.weights(entry);
    costs[cell] += cost;
  }
  inlier_share += counts.inlier_share();
  index_row_count += counts.index_row_count();
  zero_vector_count += counts.zero_vector_count();
  read_size_bytes += counts.read_size_bytes();
}

proto::CellCounts CellCountSums::encode_counts() const {
  proto::CellCounts counts;
  std::uint32_t previous_cell = 0;
  for (std::uint32_t cell = 0; cell < weights.size(); ++cell) {
    if (weights[cell] == 0) continue;
    counts.add_cell_increments(cell - previous_cell);
    counts.add_weights(weights[cell]);
    counts.add_costs(encode_logarithmic<std::uint32_t>(costs[cell]));
    previous_cell = cell;
  }
  counts.set_inlier_share(inlier_share);
  counts.set_index_row_count(index_row_count);
  counts.set_zero_vector_count(zero_vector_count);
  counts.set_read_size_bytes(read_size_bytes);
  return counts;
}

double CellCountSums::compute_cost() const { return std::accumulate(costs.begin(), costs.end(), 0.0); }

proto::SamplingRates compute_sampling_rates(const CellCountSums& counts, const proto::IndexPlan& plan,
                                            double sample_size) {
  const auto divide = [](double size, double total) { return total > 0 ? size / total : 0; };
  const double outlier_part =
      std::min(kMaxOutlierShare, divide(plan.outlier_cost(), plan.outlier_cost() + plan.inlier_cost()));
  proto::SamplingRates rates;
  // The outliers' shares sum to their cost over the larger cost, so this rate gives them outlier_part.
  rates.set_outlier_rate(sample_size * kScoreShare * (1 - outlier_part));
  rates.set_inlier_rate(divide(sample_size * kScoreShare * (1 - outlier_part), counts.inlier_share));

  const double total_cost = counts.compute_cost();
  const double size = sample_size * (1 - kScoreShare);
  const double equal_size = total_cost > 0 ? size * kEqualCellShare : size;
  const auto nonempty_count = static_cast<double>(counts.weights.size() - std::ranges::count(counts.weights, 0));
  rates.set_cost_rate(divide((size - equal_size) / 2, total_cost));
  for (std::size_t cell = 0; cell < counts.weights.size(); ++cell) {
    const double cell_size = equal_size / nonempty_count + rates.cost_rate() * counts.costs[cell];
    append_value(*rates.mutable_cell_rates(),
                 encode_logarithmic<std::uint16_t>(divide(cell_size, counts.weights[cell])));
    append_value(*rates.mutable_mean_costs(),
                 encode_logarithmic<std::uint16_t>(divide(counts.costs[cell], counts.weights[cell])));
  }
  return rates;
}

std::string compute_added_cell_rates(const proto::SamplingRates& rates, const CellCountSums& counts,
                                     const CellCountSums& unsaturated_counts, double min_sample_size,
                                     double max_sample_size) {
  const std::vector<double>& weights = unsaturated_counts.weights;
  std::vector<double> sizes = decode_cell_table(rates.cell_rates(), weights.size());
  for (std::size_t cell = 0; cell < sizes.size(); ++cell)
    sizes[cell] *= weights[cell] > 0 ? std::max(0.0, counts.weights[cell] - weights[cell]) : 0;
  const double total_size = std::accumulate(sizes.begin(), sizes.end(), 0.0);
  std::string codes;
  for (std::size_t cell = 0; total_size > 0 && cell < sizes.size(); ++cell) {
    const double size = sizes[cell] * (std::clamp(total_size, min_sample_size, max_sample_size) / total_size);
    append_value(codes, encode_logarithmic<std::uint16_t>(size > 0 ? size / weights[cell] : 0));
  }
  return codes;
}

double compute_equal_cell_size(double sample_size, std::size_t cell_count) {
  return sample_size * (1 - kScoreShare) * kEqualCellShare / static_cast<double>(cell_count);
}

RateTable::RateTable(const proto::SamplingRates& rates, std::size_t cell_count)
    : cell_rates_(decode_cell_table(rates.cell_rates(), cell_count)),
      added_cell_rates_(rates.added_cell_rates().empty() ? std::vector<double>(cell_count)
                                                         : decode_cell_table(rates.added_cell_rates(), cell_count)),
      mean_costs_(decode_cell_table(rates.mean_costs(), cell_count)),
      cost_rate_(rates.cost_rate()),
      inlier_rate_(rates.inlier_rate()),
      outlier_rate_(rates.outlier_rate()),
      added_row_rate_(rates.added_row_rate()),
      oversampling_factor_(std::max(1.0, static_cast<double>(rates.oversampling_factor()))) {}

double decode_rate(std::uint32_t code) {
  const std::uint64_t power_bits = std::bit_cast<std::uint64_t>(kMinRate) + (std::uint64_t{code / 4} << 52);
  return kQuarterOctaves[code % 4] * std::bit_cast<double>(power_bits);
}

std::uint32_t encode_rate(double rate, double index_probability) {
  const double limit =
      std::max(kMinRate, std::min(index_probability < 1 ? index_probability : kMaxRate, rate * kEighthOctave));
  const auto octave_code = static_cast<std::uint32_t>(
      4 * ((std::bit_cast<std::uint64_t>(limit) - std::bit_cast<std::uint64_t>(kMinRate)) >> 52));
  std::uint32_t code = octave_code;
  for (std::uint32_t quarter = 1; quarter < 4; ++quarter) code += decode_rate(octave_code + quarter) <= limit ? 1 : 0;
  return code;
}

}  // namespace coreset
