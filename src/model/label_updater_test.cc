#include "model/label_updater.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/bytes.h"
#include "base/matrix_operations.h"
#include "base/random.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 3000;
constexpr std::size_t kCenterCount = 600;

struct DataShape {
  std::size_t dimension = 48;
  double scale = 1;
  double offset = 0;
  // Small integers give many ties.
  bool is_integral = false;
  bool is_cosine = false;
};

Float64Matrix make_points(std::size_t count, const DataShape& shape, std::uint64_t seed) {
  Float64Matrix points(count, shape.dimension);
  RandomStream random{seed};
  for (double& value : points.get_mutable_view().get_values()) {
    const double uniform = 3 * random.draw_uniform();
    value = ((shape.is_integral ? std::floor(uniform) : uniform) - 1) * shape.scale + shape.offset;
  }
  return points;
}

// Returns the number of rows for which the update searched all centers.
template <typename T>
std::size_t check_update(BasicMatrixView<const T> rows, const Model& earlier_model, const Model& model) {
  std::vector<std::int64_t> labels(rows.row_count);
  std::vector<double> costs(rows.row_count);
  Predictor(earlier_model).find_labels<T>({rows}, labels, costs);
  const Predictor predictor(model);
  const std::size_t searched_row_count =
      LabelUpdater(predictor, compute_center_checksums(earlier_model), compute_center_checksums(model))
          .update_labels(rows, std::span(labels), costs);
  std::vector<std::int64_t> expected_labels(rows.row_count);
  std::vector<double> expected_costs(rows.row_count);
  predictor.find_labels<T>({rows}, expected_labels, expected_costs);
  EXPECT_EQ(labels, expected_labels);
  EXPECT_EQ(view_bytes(costs), view_bytes(expected_costs));
  return searched_row_count;
}

TEST(LabelUpdaterTest, EqualsASearchOfAllCenters) {
  const std::vector<DataShape> shapes = {{},
                                         {.dimension = 2},
                                         {.dimension = 256},
                                         {.scale = 1e-25},
                                         {.scale = 1e30},
                                         {.offset = 1e9},
                                         {.dimension = 7, .is_integral = true},
                                         {.scale = 0.1, .is_integral = true},
                                         {.is_cosine = true},
                                         {.dimension = 5, .is_integral = true, .is_cosine = true}};
  for (std::uint64_t seed = 0; const DataShape& shape : shapes) {
    SCOPED_TRACE(seed);
    const Model earlier_model{.centers = make_points(kCenterCount, shape, ++seed),
                              .transform = {.is_cosine = shape.is_cosine, .skips_zero_vectors = true}};
    Float64Matrix rows = make_points(kRowCount, shape, 100 + seed);
    std::ranges::fill(rows.get_row(0), 0);
    for (double& value : rows.get_row(1)) value *= 1e7;
    const Float64Matrix new_centers = make_points(kCenterCount + 50, shape, 200 + seed);
    for (const std::size_t center_count : {kCenterCount - 50, kCenterCount, kCenterCount + 50}) {
      for (const std::size_t stride : {4UZ, 1000UZ}) {
        Model model = earlier_model;
        model.centers.resize_rows(center_count);
        for (std::size_t center = kCenterCount; center < center_count; ++center)
          std::ranges::copy(new_centers.get_row(center), model.centers.get_row(center).begin());
        // A center relocates, duplicates an unchanged one, moves by one unit in the last place, or moves a little.
        for (std::size_t center = stride; center + 1 < center_count; center += stride) {
          const std::span<double> values = model.centers.get_row(center);
          const std::size_t kind = center / stride % 5;
          if (kind == 0) std::ranges::copy(new_centers.get_row(center), values.begin());
          if (kind == 1) std::ranges::copy(model.centers.get_row(center + 1), values.begin());
          if (kind == 2) std::ranges::copy(model.centers.get_row(center - 1), values.begin());
          if (kind == 3) values[0] = std::nextafter(values[0], 1e40);
          if (kind == 4) values[1] += 0.1 * shape.scale;
        }
        check_update<double>(rows, earlier_model, model);
        check_update<float>(convert_matrix<float>(rows.get_view()), earlier_model, model);
      }
    }
  }
}

TEST(LabelUpdaterTest, SearchesAllCentersOnlyForRowsOfAChangedCenter) {
  const Model earlier_model{.centers = make_points(kCenterCount, {}, 1)};
  Model model = earlier_model;
  for (std::size_t center = 0; center < kCenterCount; center += 10) model.centers.get_row(center)[0] += 0.01;
  const std::size_t searched_row_count = check_update<double>(make_points(kRowCount, {}, 2), earlier_model, model);
  EXPECT_GT(searched_row_count, 0);
  EXPECT_LT(searched_row_count, kRowCount / 10);
}

TEST(LabelUpdaterTest, AnotherTransformChangesEveryCenter) {
  const Model model{.centers = make_points(3, {.dimension = 1}, 1), .transform = {.means = {0}, .scales = {1}}};
  for (const ColumnTransform& transform : std::vector<ColumnTransform>{
           {.means = {1}, .scales = {1}}, {.means = {0}, .scales = {2}}, {{0}, {1}, /*is_cosine=*/true}}) {
    const Model other{.centers = model.centers, .transform = transform};
    EXPECT_EQ(list_changed_centers(compute_center_checksums(model), compute_center_checksums(other)).size(), 3);
  }
}

}  // namespace
}  // namespace coreset
