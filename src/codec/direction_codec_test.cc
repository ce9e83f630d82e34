#include "codec/direction_codec.h"

#include <gtest/gtest.h>

#include "codec/test_rows.h"

namespace coreset {
namespace {

Matrix generate_directions(RowKind kind, DirectionShape shape) {
  Matrix rows = generate_rows(kind, shape.row_count, shape.dimension, 1);
  const std::vector<float> origin(shape.dimension);
  for (std::size_t row = 0; row < shape.row_count; ++row) {
    if (rows.get_row(row)[0] == 0) rows.get_row(row)[0] = 1;
    const double scale = std::sqrt(shape.dimension / measure_squared_error(rows.get_row(row), origin));
    for (float& value : rows.get_row(row)) value = static_cast<float>(value * scale);
  }
  return rows;
}

TEST(DirectionCodecTest, AnySizeLimitDownToTheOverheadIsMet) {
  const ReflectorBasis basis;
  for (const RowKind kind : kRowKinds) {
    for (const DirectionShape shape : {DirectionShape{20000, 1}, {2000, 64}, {20, 2000}}) {
      const Matrix rows = generate_directions(kind, shape);
      const auto source = [&](std::size_t row, std::span<float> output) {
        std::ranges::copy(rows.get_row(row), output.begin());
      };
      for (const std::size_t bits_per_value : {0, 1}) {
        const std::size_t max_size =
            get_direction_overhead_size(shape) + shape.row_count * shape.dimension * bits_per_value / 8;
        const std::string bytes = encode_directions(source, shape, basis, {.relative_distortion = 0.01}, max_size);
        EXPECT_LE(bytes.size(), max_size);

        Matrix decoded(shape.row_count, shape.dimension, NAN);
        ByteReader reader(bytes, "directions");
        decode_directions(reader, shape, basis, [&](std::size_t row, std::span<const float> direction) {
          std::ranges::copy(direction, decoded.get_row(row).begin());
        });
        EXPECT_TRUE(are_values_finite(decoded));
      }
    }
  }
}

}  // namespace
}  // namespace coreset
