#include "codec/residual_codec.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/bytes.h"
#include "base/parallel.h"
#include "base/random.h"
#include "codec/basis_training.h"
#include "codec/direction_codec.h"
#include "codec/entropy_coder.h"
#include "codec/ordered_sum.h"
#include "codec/reflector_basis.h"
#include "codec/row_attributes.h"
#include "kernels/rotation.h"

namespace coreset {

struct ResidualModel {
  double relative_distortion = 0;  // 0 in exact mode.
  ReflectorBasis basis;
};

namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::size_t kModelHeaderSize = 1 + 4 + 8 + 2;
constexpr double kMaxRelativeDistortion = 0.5;
constexpr std::size_t kRowBlockSize = 256;
// Directions are rotated before they are quantized. On sparse or integer data, the error would otherwise follow the
// values instead of averaging out. The seed is part of the stored format.
constexpr std::uint64_t kRotationSeed = 1;
// The budget for a row's anchor index, weight and norm. Rows that need more take it from their directions.
constexpr double kAttributeBits = 24;

void check_distortion(double relative_distortion) {
  check_argument(relative_distortion >= kMinRelativeDistortion && relative_distortion <= kMaxRelativeDistortion,
                 "cannot code residual rows: relative_distortion={}, expected {} to {}", relative_distortion,
                 kMinRelativeDistortion, kMaxRelativeDistortion);
}

// Lossy messages are padded to this size, so that the decoder allocates only a fixed multiple of its input.
std::size_t get_min_size(std::size_t row_count, std::size_t dimension) { return row_count * (dimension + 16) / 64; }

// Validated access to the residuals of ResidualRows, by position in row_indexes.
class ResidualReader {
 public:
  ResidualReader(const ResidualRows& rows, MatrixView anchors)
      : rows_(rows), anchors_(anchors), rotation_(anchors.dimension, kRotationSeed) {
    const std::size_t count = rows.points.row_count;
    check_argument(rows.row_indexes.empty() || rows.points.dimension == anchors.dimension,
                   "cannot encode residual rows: dimension={}, expected {}", rows.points.dimension, anchors.dimension);
    check_argument(rows.anchor_indexes.size() == count && rows.weights.size() == count &&
                       (rows.noise_costs.empty() || rows.noise_costs.size() == count),
                   "cannot encode residual rows: anchor_index_count={}, weight_count={} and noise_cost_count={}, "
                   "expected {}",
                   rows.anchor_indexes.size(), rows.weights.size(), rows.noise_costs.size(), count);
  }

  // Also checks the row; call it before other methods.
  [[nodiscard]] double compute_squared_norm(std::size_t position) const {
    const std::size_t row = rows_.row_indexes[position];
    check_argument(row < rows_.points.row_count, "cannot encode residual rows: row_index={}, expected less than {}",
                   row, rows_.points.row_count);
    check_argument(rows_.anchor_indexes[row] < anchors_.row_count,
                   "cannot encode residual row {}: anchor_index={}, expected less than {}", row,
                   rows_.anchor_indexes[row], anchors_.row_count);
    const std::span<const float> point = rows_.points.get_row(row);
    const std::span<const float> anchor = anchors_.get_row(rows_.anchor_indexes[row]);
    const double squared_norm = sum_terms(point.size(), [&](std::size_t index) {
      const double difference = double{point[index]} - anchor[index];
      return difference * difference;
    });
    check_argument(std::isfinite(squared_norm) && std::isfinite(rows_.weights[row]) && rows_.weights[row] > 0,
                   "cannot encode residual row {}: squared_norm={} and weight={}, expected finite values and a "
                   "positive weight",
                   row, squared_norm, rows_.weights[row]);
    return squared_norm;
  }

  [[nodiscard]] std::vector<double> compute_squared_norms() const {
    std::vector<double> squared_norms(rows_.row_indexes.size());
    run_parallel_blocks(squared_norms.size(), kRowBlockSize, [&](std::size_t begin, std::size_t end) {
      for (std::size_t position = begin; position < end; ++position) {
        squared_norms[position] = compute_squared_norm(position);
      }
    });
    return squared_norms;
  }

  // Writes the rotated residual, scaled to a mean squared value of 1.
  void read_direction(std::size_t position, double squared_norm, std::span<float> output) const {
    const std::size_t row = rows_.row_indexes[position];
    const std::span<const float> point = rows_.points.get_row(row);
    const std::span<const float> anchor = anchors_.get_row(rows_.anchor_indexes[row]);
    const double scale = std::sqrt(static_cast<double>(output.size()) / squared_norm);
    thread_local std::vector<double> values;
    values.resize(output.size());
    for (std::size_t index = 0; index < output.size(); ++index)
      values[index] = (double{point[index]} - anchor[index]) * scale;
    rotation_.rotate(values);
    std::ranges::transform(values, output.begin(), [](double value) { return static_cast<float>(value); });
  }

 private:
  ResidualRows rows_;
  MatrixView anchors_;
  Rotation rotation_;
};

std::vector<std::size_t> list_nonzero_positions(std::span<const double> squared_norms) {
  std::vector<std::size_t> positions;
  for (std::size_t position = 0; position < squared_norms.size(); ++position) {
    if (squared_norms[position] > 0) positions.push_back(position);
  }
  return positions;
}

// Returns the directions of up to `count` evenly spaced rows, in random order.
Matrix sample_directions(ResidualRows rows, MatrixView anchors, std::size_t count) {
  std::vector<std::size_t> row_indexes(std::min(count, rows.row_indexes.size()));
  for (std::size_t index = 0; index < row_indexes.size(); ++index) {
    row_indexes[index] = rows.row_indexes[index * rows.row_indexes.size() / row_indexes.size()];
  }
  RandomStream({count}).shuffle(std::span(row_indexes));
  rows.row_indexes = row_indexes;
  const ResidualReader residuals(rows, anchors);
  const std::vector<double> squared_norms = residuals.compute_squared_norms();
  const std::vector<std::size_t> positions = list_nonzero_positions(squared_norms);
  Matrix directions(positions.size(), anchors.dimension);
  run_parallel_blocks(positions.size(), kRowBlockSize, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      residuals.read_direction(positions[index], squared_norms[positions[index]], directions.get_row(index));
    }
  });
  return directions;
}

void append_exact_rows(const ResidualRows& rows, std::string& bytes) {
  for (const std::size_t row : rows.row_indexes) append_value(bytes, rows.anchor_indexes[row]);
  for (const std::size_t row : rows.row_indexes) append_value(bytes, rows.weights[row]);
  for (const std::size_t row : rows.row_indexes) bytes += view_bytes(rows.points.get_row(row));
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

std::string train_residual_model(const ResidualRows& sample, MatrixView anchors, const ResidualOptions& options) {
  ReflectorBasis basis;
  if (!options.is_exact) {
    check_distortion(options.relative_distortion);
    const std::size_t row_count = get_training_row_count(anchors.dimension, options.total_row_count);
    basis = train_basis(sample_directions(sample, anchors, row_count), options.relative_distortion,
                        options.total_row_count);
  }
  std::string bytes;
  append_value(bytes, kFormatVersion);
  append_value(bytes, static_cast<std::uint32_t>(anchors.dimension));
  append_value(bytes, options.is_exact ? 0.0 : options.relative_distortion);
  basis.append_to(bytes);
  return bytes;
}

ResidualCodec::ResidualCodec(std::string_view model, MatrixView anchors) : anchors_(anchors) {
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

std::string ResidualCodec::encode_rows(const ResidualRows& rows, const SignalLimits& limits) const {
  const std::size_t row_count = rows.row_indexes.size();
  const std::size_t dimension = anchors_.dimension;
  check_argument(std::in_range<std::uint32_t>(row_count),
                 "cannot encode residual rows: row_count={}, expected under 2^32", row_count);
  const ResidualReader residuals(rows, anchors_);
  const std::vector<double> squared_norms = residuals.compute_squared_norms();
  std::string bytes;
  append_value(bytes, static_cast<std::uint32_t>(row_count));
  if (model_->relative_distortion == 0) {
    append_exact_rows(rows, bytes);
    return bytes;
  }

  RowAttributes attributes;
  double noise_share_sum = 0;
  for (std::size_t position = 0; position < row_count; ++position) {
    const std::size_t row = rows.row_indexes[position];
    const double noise_cost = rows.noise_costs.empty() ? 0 : std::max(0.0F, rows.noise_costs[row]);
    attributes.anchor_indexes.push_back(rows.anchor_indexes[row]);
    attributes.weights.push_back(rows.weights[row]);
    attributes.squared_norms.push_back(std::max(squared_norms[position] - noise_cost, 0.0));
    if (squared_norms[position] > noise_cost) noise_share_sum += noise_cost / squared_norms[position];
  }
  append_attributes(attributes, bytes);
  const std::vector<std::size_t> positions = list_nonzero_positions(attributes.squared_norms);
  const DirectionPrecision precision{.relative_distortion = model_->relative_distortion,
                                     .max_lost_amplitude = limits.max_lost_amplitude,
                                     .noise_share = noise_share_sum / static_cast<double>(positions.size() + 1)};
  const std::size_t max_size = get_max_residual_size(row_count, dimension, anchors_.row_count,
                                                     std::min(model_->relative_distortion, limits.size_distortion));
  bytes += encode_directions(
      [&](std::size_t index, std::span<float> output) {
        residuals.read_direction(positions[index], squared_norms[positions[index]], output);
      },
      {positions.size(), dimension}, model_->basis, precision, max_size - bytes.size());
  bytes.resize(std::max(bytes.size(), sizeof(std::uint32_t) + get_min_size(row_count, dimension)));
  return bytes;
}

DecodedRows ResidualCodec::decode_rows(std::string_view bytes) const {
  ByteReader reader(bytes, "residual rows");
  const std::size_t row_count = reader.read_value<std::uint32_t>();
  DecodedRows rows = model_->relative_distortion == 0 ? read_exact_rows(reader, row_count, anchors_)
                                                      : read_lossy_rows(reader, row_count, anchors_, *model_);
  rows.relative_distortion = model_->relative_distortion;
  for (const double weight : rows.weights) {
    check_argument(std::isfinite(weight) && weight > 0,
                   "cannot decode residual rows: weight={}, expected a positive finite value", weight);
  }
  return rows;
}

std::size_t get_max_residual_model_size(std::size_t dimension) {
  // A reflector's integers have a mean square of at most 32^2, and therefore an entropy under 8 bits.
  return kModelHeaderSize + kIntegersOverheadBytes +
         ReflectorBasis::get_integer_count(dimension, ReflectorBasis::get_max_reflector_count(dimension));
}

std::size_t get_max_residual_size(std::size_t row_count, std::size_t dimension, std::size_t anchor_count,
                                  double relative_distortion) {
  check_distortion(relative_distortion);
  const double direction_bits = static_cast<double>(dimension) * get_direction_bits_per_value(relative_distortion);
  // With few dimensions, the directions have no bits to spare for unusually costly attributes.
  const double spare_bits = direction_bits / 8;
  const double attribute_bits =
      std::max(kAttributeBits, static_cast<double>(get_max_attribute_bits(anchor_count)) - spare_bits);
  return sizeof(std::uint32_t) + get_attributes_overhead_size() + get_direction_overhead_size({row_count, dimension}) +
         static_cast<std::size_t>(std::ceil(static_cast<double>(row_count) * (direction_bits + attribute_bits) / 8));
}

std::size_t get_max_exact_residual_size(std::size_t row_count, std::size_t dimension) {
  return sizeof(std::uint32_t) + row_count * (sizeof(std::uint32_t) + sizeof(double) + dimension * sizeof(float));
}

}  // namespace coreset
