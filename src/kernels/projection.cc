#include "kernels/projection.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "base/random.h"

namespace coreset {
namespace {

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
}

void Projection::project_rows(MatrixView rows, std::span<Sketch> output) const {
  check_argument(rows.row_count == output.size() && (rows.dimension == dimension_ || output.empty()),
                 "cannot project rows: row_count={}, dimension={}, expected {} and {}", rows.row_count, rows.dimension,
                 output.size(), dimension_);
  for (std::size_t index = 0; index < rows.row_count; ++index) {
    const auto row = rows.get_row(index);
    Sketch sketch{};
    if (column_images_.empty()) std::ranges::copy(row, sketch.begin());
    for (std::size_t column = 0; column < column_images_.size(); ++column) {
      for (std::size_t axis = 0; axis < kSketchDimension; ++axis) {
        sketch[axis] = std::fma(row[column], column_images_[column][axis], sketch[axis]);
      }
    }
    output[index] = sketch;
  }
}

}  // namespace coreset
