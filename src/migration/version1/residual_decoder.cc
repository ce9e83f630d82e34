#include "migration/version1/residual_decoder.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/bytes.h"
#include "base/parallel.h"
#include "codec/entropy_coder.h"
#include "codec/ordered_sum.h"
#include "kernels/rotation.h"
#include "migration/version1/direction_decoder.h"
#include "migration/version1/reflector_basis.h"
#include "migration/version1/row_attributes.h"

namespace coreset::version1 {

struct ResidualModel {
  double relative_distortion = 0;  // 0 in exact mode.
  ReflectorBasis basis;
};

namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr double kMinRelativeDistortion = 1e-4;
constexpr double kMaxRelativeDistortion = 0.5;
constexpr std::uint64_t kRotationSeed = 1;

void check_distortion(double relative_distortion) {
  check_argument(relative_distortion >= kMinRelativeDistortion && relative_distortion <= kMaxRelativeDistortion,
                 "cannot decode residual model: relative_distortion={}, expected {} to {}", relative_distortion,
                 kMinRelativeDistortion, kMaxRelativeDistortion);
}

// Lossy messages are padded to this size, so that the decoder allocates only a fixed multiple of its input.
std::size_t get_min_size(std::size_t row_count, std::size_t dimension) { return row_count * (dimension + 16) / 64; }

std::vector<std::size_t> list_nonzero_positions(std::span<const double> squared_norms) {
  std::vector<std::size_t> positions;
  for (std::size_t position = 0; position < squared_norms.size(); ++position) {
    if (squared_norms[position] > 0) positions.push_back(position);
  }
  return positions;
}

void check_finite(MatrixView rows, std::string_view name) {
  const auto count = std::ranges::count_if(rows.get_values(), [](float value) { return !std::isfinite(value); });
  check_argument(count == 0, "cannot decode residual rows: {} have non_finite_count={}, expected 0", name, count);
}

DecodedRows read_exact_rows(ByteReader& reader, std::size_t row_count, MatrixView anchors) {
  DecodedRows rows;
  rows.anchor_indexes = reader.read_vector<std::uint32_t>(row_count);
  rows.weights = reader.read_vector<double>(row_count);
  const std::string_view values = reader.read_bytes(row_count, anchors.dimension * sizeof(float));
  reader.check_end();
  rows.points = Matrix(row_count, anchors.dimension);
  values.copy(reinterpret_cast<char*>(rows.points.get_mutable_view().data), values.size());
  check_finite(rows.points, "exact rows");
  for (const std::uint32_t anchor : rows.anchor_indexes) {
    check_argument(anchor < anchors.row_count, "cannot decode residual rows: anchor_index={}, expected less than {}",
                   anchor, anchors.row_count);
  }
  return rows;
}

void restore_row(const Rotation& rotation, std::span<const float> anchor, std::span<const float> rotated,
                 double squared_norm, std::span<float> output) {
  constexpr double kMaxFloat = std::numeric_limits<float>::max();
  thread_local std::vector<double> values;
  values.assign(rotated.begin(), rotated.end());
  const std::span<double> direction = values;
  rotation.rotate_back(direction);
  const double direction_norm =
      std::sqrt(sum_terms(direction.size(), [&](std::size_t index) { return direction[index] * direction[index]; }));
  const double scale = std::sqrt(squared_norm) / direction_norm;
  for (std::size_t index = 0; index < output.size(); ++index) {
    output[index] = static_cast<float>(std::clamp(anchor[index] + scale * direction[index], -kMaxFloat, kMaxFloat));
  }
}

DecodedRows read_lossy_rows(ByteReader& reader, std::size_t row_count, MatrixView anchors, const ResidualModel& model) {
  const std::size_t size_bytes = reader.get_remaining_size();
  const std::size_t min_size = get_min_size(row_count, anchors.dimension);
  check_argument(size_bytes >= min_size,
                 "cannot decode residual rows: size_bytes={}, expected at least {} (row_count={})", size_bytes,
                 min_size, row_count);
  RowAttributes attributes = read_attributes(reader, row_count, anchors.row_count);
  Matrix points(row_count, anchors.dimension);
  const auto get_anchor = [&](std::size_t row) { return anchors.get_row(attributes.anchor_indexes[row]); };
  for (std::size_t row = 0; row < row_count; ++row) {
    if (attributes.squared_norms[row] == 0) std::ranges::copy(get_anchor(row), points.get_row(row).begin());
  }
  const std::vector<std::size_t> positions = list_nonzero_positions(attributes.squared_norms);
  const Rotation rotation(anchors.dimension, kRotationSeed);
  decode_directions(reader, {positions.size(), anchors.dimension}, model.basis,
                    [&](std::size_t index, std::span<const float> direction) {
                      const std::size_t row = positions[index];
                      restore_row(rotation, get_anchor(row), direction, attributes.squared_norms[row],
                                  points.get_row(row));
                    });
  if (size_bytes > min_size) reader.check_end();
  return {std::move(points), std::move(attributes.weights), std::move(attributes.anchor_indexes)};
}

}  // namespace

ResidualDecoder::ResidualDecoder(std::string_view model, MatrixView anchors) : anchors_(anchors) {
  ByteReader reader(model, "residual model");
  const auto version = reader.read_value<std::uint8_t>();
  check_argument(version == kFormatVersion, "cannot decode residual model: format_version={}, expected {}", version,
                 kFormatVersion);
  const auto dimension = reader.read_value<std::uint32_t>();
  check_argument(dimension == anchors.dimension && dimension > 0,
                 "cannot decode residual model: dimension={}, expected the anchors' positive dimension ({})", dimension,
                 anchors.dimension);
  const auto relative_distortion = reader.read_value<double>();
  if (relative_distortion != 0) check_distortion(relative_distortion);
  model_ = std::make_shared<const ResidualModel>(relative_distortion, ReflectorBasis(dimension, reader));
  reader.check_end();
  check_finite(anchors, "anchors");
}

DecodedRows ResidualDecoder::decode_rows(std::string_view bytes) const {
  ByteReader reader(bytes, "residual rows");
  const std::size_t row_count = reader.read_value<std::uint32_t>();
  DecodedRows rows = model_->relative_distortion == 0 ? read_exact_rows(reader, row_count, anchors_)
                                                      : read_lossy_rows(reader, row_count, anchors_, *model_);
  for (const double weight : rows.weights) {
    check_argument(std::isfinite(weight) && weight > 0,
                   "cannot decode residual rows: weight={}, expected a positive finite value", weight);
  }
  return rows;
}

}  // namespace coreset::version1
