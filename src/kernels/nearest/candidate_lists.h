#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "kernels/nearest/cost_estimates.h"

namespace coreset {

// The centers that a filter has left for the rows of one tile. Rows of a large cluster list the same centers, which
// estimate_costs() then reads from memory once.
class CandidateLists {
 public:
  struct List {
    std::size_t row;
    std::size_t offset;
    std::size_t count;
    std::size_t estimated_count;
  };

  // The centers at a row's LaneMinima, which already have estimates.
  struct LeadingCenters {
    std::array<std::uint32_t, LaneMinima::kCount> positions;
    std::array<float, LaneMinima::kCount> estimates;
    std::array<float, LaneMinima::kCount> margins;
  };

  // The row's list is `leading`, unless that is null, followed by `ascending_positions`, and is not empty.
  void add_row(std::size_t row, const LeadingCenters* leading, std::span<const std::uint32_t> ascending_positions);
  // Computes estimate_listed_costs() for every list.
  void estimate_costs(const Int8Rows& rows, const Int8Rows& centers);
  void clear();

  [[nodiscard]] std::span<const List> get_lists() const { return lists_; }
  [[nodiscard]] const std::uint32_t* get_positions(const List& list) const { return &positions_[list.offset]; }
  [[nodiscard]] const float* get_margins(const List& list) const { return &margins_[list.offset]; }
  // The padding, to a multiple of LaneMinima::kCount, is infinite.
  [[nodiscard]] std::span<const float> get_padded_estimates(const List& list) const {
    return {&estimates_[list.offset], pad_to_multiple(list.count, LaneMinima::kCount)};
  }

 private:
  std::vector<List> lists_;
  Buffer<std::uint32_t> positions_;
  Buffer<float> estimates_;
  Buffer<float> margins_;
};

}  // namespace coreset
