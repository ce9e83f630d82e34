#include "model/label_updater.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/hash.h"
#include "base/matrix_operations.h"

namespace coreset {
namespace {

// Returns a cost above which a center is farther than one of `cost`, in whichever order float64 sums their terms. The
// Predictor ranks centers in another order than that of the costs which it returns.
double bound_tied_cost(double cost, std::size_t dimension) {
  using Limits = std::numeric_limits<double>;
  return cost * (1 + 4 * static_cast<double>(dimension + 2) * Limits::epsilon()) + Limits::min();
}

}  // namespace

std::vector<std::uint64_t> compute_center_checksums(const Model& model) {
  const ColumnTransform& transform = model.transform;
  const std::uint64_t seed =
      compute_checksum(transform.means, compute_checksum(transform.scales, transform.is_cosine ? 1 : 0));
  std::vector<std::uint64_t> checksums(model.centers.get_row_count());
  for (std::size_t center = 0; center < checksums.size(); ++center)
    checksums[center] = compute_checksum(model.centers.get_row(center), seed);
  return checksums;
}

std::vector<std::uint32_t> list_changed_centers(std::span<const std::uint64_t> earlier_checksums,
                                                std::span<const std::uint64_t> checksums) {
  std::vector<std::uint32_t> centers;
  for (std::uint32_t center = 0; center < checksums.size(); ++center) {
    if (center >= earlier_checksums.size() || earlier_checksums[center] != checksums[center]) centers.push_back(center);
  }
  return centers;
}

LabelUpdater::LabelUpdater(const Predictor& predictor, std::span<const std::uint64_t> earlier_checksums,
                           std::span<const std::uint64_t> checksums)
    : predictor_(predictor),
      changed_centers_(list_changed_centers(earlier_checksums, checksums)),
      is_changed_(std::max(earlier_checksums.size(), checksums.size())),
      safe_costs_(is_changed_.size()) {
  std::ranges::fill(is_changed_ | std::views::drop(checksums.size()), 1);
  for (const std::uint32_t center : changed_centers_) is_changed_[center] = 1;
  if (changed_centers_.empty()) return;
  const Model& model = predictor.get_model();
  changed_predictor_.emplace(
      Model{.centers = gather_rows<double>(model.centers, changed_centers_), .transform = model.transform});
  // A center is farther from a row than its own if it is over twice as far from that one.
  const Predictor center_predictor({.centers = changed_predictor_->get_model().centers});
  std::vector<std::int64_t> labels(checksums.size());
  center_predictor.find_labels<double>({model.centers}, labels, std::span(safe_costs_).first(checksums.size()));
  for (double& cost : safe_costs_) cost *= predictor.get_cost_factor() / 4;
}

template <typename T>
std::size_t LabelUpdater::update_labels(BasicMatrixView<const T> rows, std::span<std::int64_t> labels,
                                        std::span<double> costs) const {
  std::vector<std::int64_t> changed_labels(rows.row_count, -1);
  std::vector<double> changed_costs(rows.row_count, std::numeric_limits<double>::infinity());
  std::vector<double> max_costs(rows.row_count);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    max_costs[row] = bound_tied_cost(costs[row], rows.dimension);
    if (labels[row] < 0 || bound_tied_cost(max_costs[row], rows.dimension) < safe_costs_[labels[row]])
      max_costs[row] = -1;
  }
  if (changed_predictor_)
    changed_predictor_->find_labels<T>({.rows = rows, .max_costs = max_costs}, changed_labels, changed_costs);

  // No unchanged center is nearer than the row's earlier one.
  std::vector<std::size_t> open_rows;
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    if (labels[row] < 0) continue;
    if (bound_tied_cost(changed_costs[row], rows.dimension) < costs[row]) {
      labels[row] = changed_centers_[changed_labels[row]];
      costs[row] = changed_costs[row];
    } else if (changed_costs[row] <= max_costs[row] || is_changed_[labels[row]] != 0) {
      open_rows.push_back(row);
    }
  }
  std::vector<std::int64_t> open_labels(open_rows.size());
  std::vector<double> open_costs(open_rows.size());
  const BasicMatrix<T> open_values = gather_rows<T>(rows, open_rows);
  predictor_.find_labels<T>({open_values}, open_labels, open_costs);
  for (std::size_t index = 0; index < open_rows.size(); ++index) {
    labels[open_rows[index]] = open_labels[index];
    costs[open_rows[index]] = open_costs[index];
  }
  return open_rows.size();
}

template std::size_t LabelUpdater::update_labels(MatrixView, std::span<std::int64_t>, std::span<double>) const;
template std::size_t LabelUpdater::update_labels(Float64MatrixView, std::span<std::int64_t>, std::span<double>) const;

}  // namespace coreset
