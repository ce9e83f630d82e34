#include "kernels/nearest/candidate_lists.h"

#include <algorithm>
#include <limits>

namespace coreset {
namespace {

// The centers' codes in one range of positions fit the L2 cache beside the rows'.
constexpr std::size_t kRangeSizeBytes = std::size_t{1} << 20;
constexpr std::size_t kGroupSize = 4;  // The unit of estimate_listed_costs().
// So many centers at the start of a list are not divided into ranges, which would add calls.
constexpr std::size_t kUndividedCount = 32;

}  // namespace

void CandidateLists::add_row(std::size_t row, const LeadingCenters* leading,
                             std::span<const std::uint32_t> ascending_positions) {
  const std::size_t offset = positions_.size();
  const std::size_t leading_count = leading == nullptr ? 0 : LaneMinima::kCount;
  const std::size_t count = leading_count + ascending_positions.size();
  lists_.push_back({.row = row, .offset = offset, .count = count, .estimated_count = leading_count});
  positions_.resize(offset + pad_to_multiple(count, LaneMinima::kCount));
  // list_close_estimates() reads whole panels.
  estimates_.resize(positions_.size() + kPanelSize);
  margins_.resize(estimates_.size());
  if (leading != nullptr) {
    std::ranges::copy(leading->positions, &positions_[offset]);
    std::ranges::copy(leading->estimates, &estimates_[offset]);
    std::ranges::copy(leading->margins, &margins_[offset]);
  }
  std::uint32_t* end = std::ranges::copy(ascending_positions, positions_.data() + offset + leading_count).out;
  std::fill_n(end, pad_to_multiple(count, kGroupSize) - count, end[-1]);
}

void CandidateLists::estimate_costs(const Int8Rows& rows, const Int8Rows& centers) {
  const std::size_t range_size = kRangeSizeBytes / centers.get_codes(0).size();
  for (std::size_t begin = 0; begin < centers.get_row_count(); begin += range_size) {
    for (List& list : lists_) {
      const std::size_t first = list.offset + list.estimated_count;
      if (begin == 0) list.estimated_count = pad_to_multiple(std::min(list.count, kUndividedCount), kGroupSize);
      if (begin + range_size >= centers.get_row_count()) list.estimated_count = pad_to_multiple(list.count, kGroupSize);
      while (list.estimated_count < list.count && positions_[list.offset + list.estimated_count] < begin + range_size)
        list.estimated_count += kGroupSize;
      if (const std::size_t end = list.offset + list.estimated_count; end > first) {
        estimate_listed_costs(rows, list.row, centers, std::span(positions_).subspan(first, end - first),
                              &estimates_[first], &margins_[first]);
      }
    }
  }
  for (const List& list : lists_) {
    std::fill_n(&estimates_[list.offset + list.count], get_padded_estimates(list).size() - list.count,
                std::numeric_limits<float>::infinity());
  }
}

void CandidateLists::clear() {
  lists_.clear();
  positions_.clear();
}

}  // namespace coreset
