#include "kernels/nearest/movement_bounds.h"

#include <array>
#include <functional>
#include <limits>
#include <ranges>

#include "base/parallel.h"
#include "kernels/nearest/cost_estimates.h"

namespace coreset {

MovementBounds::MovementBounds(const CenterSet& previous, const CenterSet& centers,
                               std::span<const std::uint32_t> changed)
    : dimension_(centers.get_dimension()), fronts_(centers.get_count()) {
  if (changed.empty()) return;
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  std::vector<std::uint32_t> order(std::from_range, changed);
  std::vector<float> movements(order.size(), kInfinity);
  for (std::size_t index = 0; index < order.size() && order[index] < previous.get_count(); ++index) {
    const std::uint32_t center = order[index];
    movements[index] = NearestSoFar::bound_distance_above(
                           previous.compute_cost(centers.get_origins().get_row(center), center), dimension_) +
                       centers.get_offset_norm(center);
  }
  std::ranges::sort(std::views::zip(movements, order), std::greater());
  const CenterSet subset = centers.gather_centers(order);
  const Float32Panels panels(subset.get_origins(), kInfinity);
  run_parallel_blocks(centers.get_count(), 4 * kTileRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix costs(kTileRowCount, pad_to_multiple(order.size(), kPanelSize));
    for (std::size_t first = begin; first < end; first += kTileRowCount) {
      std::array<const float*, kTileRowCount> origins{};
      const std::size_t count = std::min(kTileRowCount, end - first);
      for (std::size_t slot = 0; slot < count; ++slot)
        origins[slot] = centers.get_origins().get_row(first + slot).data();
      estimate_float32_costs(std::span(origins).first(count), panels, costs.get_mutable_view());
      for (std::size_t slot = 0; slot < count; ++slot) {
        std::vector<ChangedCenter>& front = fronts_[first + slot];
        for (std::size_t index = 0; index < order.size(); ++index) {
          const float spacing = NearestSoFar::bound_distance_below(costs.get_row(slot)[index], dimension_) -
                                (centers.get_offset_norm(first + slot) + subset.get_offset_norm(index));
          if (front.empty() || spacing < front.back().spacing) front.push_back({spacing, movements[index]});
        }
      }
    }
  });
}

}  // namespace coreset
