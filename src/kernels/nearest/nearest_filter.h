#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "kernels/nearest/nearest_quantization.h"

// The tiled kernels of nearest-center search. SIMD lanes run across centers, so that the results are the same on every
// instruction set.
namespace coreset {

inline constexpr std::size_t kPanelSize = 64;
// The most rows of one filter call: their codes and estimates fit the L1 cache beside a panel.
inline constexpr std::size_t kFilterRowCount = 48;

// Up to kPanelSize centers, transposed for the kernels.
struct CenterPanel {
  alignas(64) std::array<float, kPanelSize> scales{};
  alignas(64) std::array<float, kPanelSize> squared_norms{};
  alignas(64) std::array<float, kPanelSize> margins{};
  std::span<const std::uint32_t> center_indexes;
  std::size_t column_count = 0;
  // The lowest QuantizationTerms::norm of this panel and all later ones.
  float min_norm = 0;
  // Indexed by [column / 4][center][column % 4].
  Buffer<std::uint8_t> codes;
  // The initial sums that cancel kRowCodeOffset: for all columns, and indexed by [chunk][center][half] modulo 2^16.
  alignas(64) std::array<std::int32_t, kPanelSize> initial_sums{};
  Buffer<std::int16_t> initial_chunk_sums;
  // Indexed by [column][center]. Most searches never need it, so filter_float32() fills it on first use.
  mutable Buffer<float> values;
  mutable std::once_flag values_flag;
};

std::vector<std::uint32_t> list_centers(std::size_t begin, std::size_t end);

// Moves the centers that are far from most rows to the end, by the exponent of their norm, so that a search can stop
// before them. The others keep their order: ascending norms would make a far row improve on every center.
std::vector<std::uint32_t> order_far_centers_last(const Int8Rows& centers, std::vector<std::uint32_t> center_indexes);

// A list of centers, divided into panels. Thread-safe.
class CenterPanels {
 public:
  // All centers with the far ones last, or those in `center_indexes`. `centers` outlives this object.
  explicit CenterPanels(const Int8Rows& centers);
  CenterPanels(const Int8Rows& centers, std::vector<std::uint32_t> center_indexes);
  // The first `column_count` columns of all centers, for estimate_prefix_costs().
  CenterPanels(const Int8Rows& centers, std::size_t column_count);

  [[nodiscard]] const Int8Rows& get_centers() const { return centers_; }
  [[nodiscard]] std::span<const CenterPanel> get_panels() const { return panels_; }
  // Returns the center at `position` in the list.
  [[nodiscard]] std::uint32_t get_center_index(std::size_t position) const { return center_indexes_[position]; }

 private:
  CenterPanels(const Int8Rows& centers, std::vector<std::uint32_t> center_indexes, std::size_t column_count);

  const Int8Rows& centers_;
  std::vector<std::uint32_t> center_indexes_;
  std::vector<CenterPanel> panels_;
};

// Between 1 and kFilterRowCount rows. Row i is row_indexes[row_offsets[i]], and its radius is radii[row_offsets[i]].
struct FilterInput {
  const Int8Rows& rows;
  const std::size_t* row_indexes;
  std::span<const std::uint16_t> row_offsets;
  const float* radii;
};

// Indexed like FilterInput::row_offsets. Entries for rows or centers that do not exist are unspecified.
struct FilterOutput {
  alignas(64) std::array<std::array<float, kPanelSize>, kFilterRowCount> estimates;
  std::array<std::uint64_t, kFilterRowCount> masks;
};

// Computes the estimates of QuantizationTerms, and sets a mask bit if estimate <= (radius + center's margin)^2.
void filter_int8(const FilterInput& input, const CenterPanel& panel, FilterOutput& output);

// Computes squared distances from differences, and sets a mask bit if estimate <= radius^2. Four times slower.
void filter_float32(const FilterInput& input, const CenterPanel& panel, MatrixView centers, FilterOutput& output);

// Returns at most kPanelSize centers in the layout of CenterPanel::values. The missing ones are infinitely far.
Buffer<float> transpose_centers(MatrixView centers);

// Computes the estimates of filter_float32() for at most kFilterRowCount rows, and for at least `center_count` centers
// rounded up to a multiple of 8. Sets no mask.
void estimate_float32_costs(MatrixView rows, std::span<const float> transposed_centers, std::size_t center_count,
                            FilterOutput& output);

// The rows of one estimate_prefix_costs() call: their estimates for 5,000 centers fit the L2 cache beside the panels.
inline constexpr std::size_t kPrefixRowCount = 12;

struct PrefixRow {
  const std::uint8_t* codes;
  QuantizationTerms terms;
  float* estimates;     // Output: kPanelSize per panel, aligned to 64 bytes. Infinite where there is no center.
  float* panel_minima;  // Output: one per panel.
};

// Computes the estimates of QuantizationTerms on the panels' columns.
void estimate_prefix_costs(std::span<const PrefixRow, kPrefixRowCount> rows, std::span<const CenterPanel> panels);

}  // namespace coreset
