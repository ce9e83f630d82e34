#include "kernels/sketch/projection.h"

#include <algorithm>
#include <cmath>
#include <type_traits>

#include "base/error.h"
#include "base/random.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sketch/projection.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr std::size_t kTileColumnCount = 128;

// Each output value is one chain of fused multiply-adds in column order, so the vector width has no effect.
template <std::size_t kRowCount, typename T>
HWY_INLINE void project_tile(MatrixView rows, const std::array<T, kSketchDimension>* column_images, Sketch* output) {
  constexpr hn::ScalableTag<T> kTag;
  constexpr std::size_t kLaneCount = hn::MaxLanes(kTag);
  constexpr std::size_t kPartCount = kSketchDimension / kLaneCount;
  hn::Vec<decltype(kTag)> sums[kRowCount][kPartCount];
  for (auto& row_sums : sums) std::fill_n(row_sums, kPartCount, hn::Zero(kTag));
  for (std::size_t first = 0; first < rows.dimension; first += kTileColumnCount) {
    const std::size_t column_count = std::min(kTileColumnCount, rows.dimension - first);
    HWY_ALIGN T values[kRowCount][kTileColumnCount];
    for (std::size_t row = 0; row < kRowCount && !std::is_same_v<T, float>; ++row) {
      std::copy_n(rows.get_row(row).data() + first, column_count, values[row]);
    }
    for (std::size_t column = 0; column < column_count; ++column) {
      HWY_UNROLL(8)
      for (std::size_t row = 0; row < kRowCount; ++row) {
        const auto value =
            hn::Set(kTag, std::is_same_v<T, float> ? rows.get_row(row)[first + column] : values[row][column]);
        for (std::size_t part = 0; part < kPartCount; ++part) {
          const auto image = hn::Load(kTag, column_images[first + column].data() + part * kLaneCount);
          sums[row][part] = hn::MulAdd(value, image, sums[row][part]);
        }
      }
    }
  }
  HWY_UNROLL(8)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    HWY_ALIGN T sketch[kSketchDimension];
    for (std::size_t part = 0; part < kPartCount; ++part) hn::Store(sums[row][part], kTag, sketch + part * kLaneCount);
    std::ranges::copy(sketch, output[row].begin());
  }
}

template <typename T>
void project_tiles(MatrixView rows, const std::array<T, kSketchDimension>* column_images, Sketch* output) {
  // The accumulators must fit the registers.
  constexpr std::size_t kTileRowCount = HWY_MAX_BYTES == 64 ? 8 : std::is_same_v<T, float> ? 5 : 3;
  std::size_t row = 0;
  for (; row + kTileRowCount <= rows.row_count; row += kTileRowCount) {
    project_tile<kTileRowCount>(rows.slice_rows(row, kTileRowCount), column_images, output + row);
  }
  for (; row < rows.row_count; ++row) project_tile<1>(rows.slice_rows(row, 1), column_images, output + row);
}

void project_in_float64(MatrixView rows, const Sketch* images, Sketch* output) { project_tiles(rows, images, output); }
void project_in_float32(MatrixView rows, const Float32Sketch* images, Sketch* output) {
  project_tiles(rows, images, output);
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(project_in_float64);
HWY_EXPORT(project_in_float32);

double compute_direction_product(std::span<const Sketch> images, std::size_t left, std::size_t right) {
  double product = 0;
  for (const Sketch& image : images) product += image[left] * image[right];
  return product;
}

// Applies Gram-Schmidt to Gaussian directions. Each gets the squared norm dimension / kSketchDimension.
Buffer<Sketch> make_column_images(std::size_t dimension, std::uint64_t projection_seed) {
  RandomStream random({projection_seed, dimension});
  Buffer<Sketch> images(dimension);
  const double squared_norm = static_cast<double>(dimension) / kSketchDimension;
  for (std::size_t direction = 0; direction < kSketchDimension; ++direction) {
    for (Sketch& image : images) image[direction] = random.draw_normal();
    for (std::size_t earlier = 0; earlier < direction; ++earlier) {
      const double overlap = compute_direction_product(images, direction, earlier) / squared_norm;
      for (Sketch& image : images) image[direction] -= overlap * image[earlier];
    }
    const double scale = std::sqrt(squared_norm / compute_direction_product(images, direction, direction));
    for (Sketch& image : images) image[direction] *= scale;
  }
  return images;
}

}  // namespace

Projection::Projection(std::size_t dimension, std::uint64_t projection_seed) : dimension_(dimension) {
  check_argument(dimension > 0, "cannot create projection: dimension=0, expected at least 1");
  if (dimension > kSketchDimension) column_images_ = make_column_images(dimension, projection_seed);
  for (const Sketch& image : column_images_) std::ranges::copy(image, float32_images_.emplace_back().begin());
}

void Projection::project_rows(MatrixView rows, std::span<Sketch> output, bool is_float32) const {
  check_argument(rows.row_count == output.size() && (rows.dimension == dimension_ || output.empty()),
                 "cannot project rows: row_count={}, dimension={}, expected {} and {}", rows.row_count, rows.dimension,
                 output.size(), dimension_);
  if (!column_images_.empty()) {
    if (is_float32) {
      HWY_DYNAMIC_DISPATCH(project_in_float32)(rows, float32_images_.data(), output.data());
    } else {
      HWY_DYNAMIC_DISPATCH(project_in_float64)(rows, column_images_.data(), output.data());
    }
    return;
  }
  for (std::size_t index = 0; index < rows.row_count; ++index) {
    output[index] = {};
    std::ranges::copy(rows.get_row(index), output[index].begin());
  }
}

}  // namespace coreset
#endif
