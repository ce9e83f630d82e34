#include "storage/partitions/rounding_recorder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/bytes.h"
#include "base/hash.h"

namespace coreset {
namespace {

constexpr std::size_t kRecentValueCount = 16384;
// A smaller difference may be that between a decimal number and its float32 copy. Distinct integers are never equal.
constexpr double kMinMergedDifference = 1;

}  // namespace

RoundingRecorder::RoundingRecorder(FileSystem& file_system, std::filesystem::path path, std::size_t dimension)
    : file_system_(file_system),
      path_(std::move(path)),
      dimension_(dimension),
      ranges_(dimension),
      squared_error_sums_(dimension),
      first_remainders_(dimension),
      has_merged_values_(dimension),
      recent_checksums_(kRecentValueCount / dimension + 1),
      recent_errors_(recent_checksums_.size(), dimension) {}

void RoundingRecorder::detect_merged_rows(MatrixView rows, std::span<const double> errors) {
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const std::uint64_t checksum = compute_checksum(rows.get_row(row));
    const std::size_t slot = checksum % recent_checksums_.size();
    const std::span<const double> row_errors = errors.subspan(row * dimension_, dimension_);
    const std::span<double> recent_errors = recent_errors_.get_row(slot);
    if (std::exchange(recent_checksums_[slot], checksum) != checksum) {
      std::ranges::copy(row_errors, recent_errors.begin());
      continue;
    }
    for (std::size_t column = 0; column < dimension_; ++column) {
      if (std::abs(row_errors[column] - recent_errors[column]) >= kMinMergedDifference)
        has_merged_values_[column] = true;
    }
  }
}

void RoundingRecorder::add_ranges(MatrixView rows, std::span<const double> errors) {
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    ranges_.add_row([values = rows.get_row(row).data(), row_errors = &errors[row * dimension_]](std::size_t column) {
      return values[column] + row_errors[column];
    });
  }
}

void RoundingRecorder::add_batch(std::uint64_t first_row, MatrixView rows, std::span<const double> errors,
                                 std::span<const double> weights) {
  row_count_ += rows.row_count;
  add_ranges(rows, errors);
  detect_merged_rows(rows, errors);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const double weight = weights.empty() ? 1 : weights[row];
    std::ranges::transform(squared_error_sums_, errors.subspan(row * dimension_, dimension_),
                           squared_error_sums_.begin(),
                           [&](double sum, double error) { return sum + weight * error * error; });
  }
  const std::vector<double> origin = choose_origin();
  if (origin.empty()) return;
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < dimension_; ++column) {
    if (origin[column] != 0) columns.push_back(column);
  }
  if (runs_.empty() || runs_.back().end_row != first_row || runs_.back().columns != columns)
    runs_.push_back({first_row, first_row, size_bytes_, columns});
  runs_.back().end_row += rows.row_count;
  std::vector<double> kept_errors;
  for (std::size_t offset = 0; offset < errors.size(); offset += dimension_) {
    for (const std::size_t column : columns) kept_errors.push_back(errors[offset + column]);
  }
  if (!file_) file_ = file_system_.create_file(path_);
  file_->write_at(size_bytes_, view_bytes(kept_errors));
  size_bytes_ += view_bytes(kept_errors).size();
}

void RoundingRecorder::extend_ranges(std::uint64_t first_row, MatrixView rows) {
  add_ranges(rows, read_errors(first_row, rows.row_count));
}

std::vector<double> RoundingRecorder::choose_origin() const {
  std::vector<double> origin(dimension_);
  for (std::size_t column = 0; column < dimension_; ++column) {
    if (squared_error_sums_[column] > 0) origin[column] = ranges_.choose_origin(column);
  }
  clear_if_zero(origin);
  return origin;
}

std::vector<double> RoundingRecorder::read_errors(std::uint64_t first_row, std::size_t row_count) const {
  std::vector<double> errors(row_count * dimension_);
  const std::uint64_t end_row = first_row + row_count;
  for (auto run = std::ranges::upper_bound(runs_, first_row, {}, &ErrorRun::end_row);
       run != runs_.end() && run->first_row < end_row; ++run) {
    const std::uint64_t begin = std::max(first_row, run->first_row);
    const std::uint64_t end = std::min(end_row, run->end_row);
    const std::size_t row_size_bytes = run->columns.size() * sizeof(double);
    Buffer<double> kept_errors((end - begin) * run->columns.size());
    file_->read_at(run->offset_bytes + (begin - run->first_row) * row_size_bytes,
                   {reinterpret_cast<char*>(kept_errors.data()), (end - begin) * row_size_bytes});
    for (std::size_t row = begin - first_row, index = 0; row < end - first_row; ++row) {
      for (const std::size_t column : run->columns) errors[row * dimension_ + column] = kept_errors[index++];
    }
  }
  return errors;
}

void RoundingRecorder::apply_origin(std::uint64_t first_row, MutableMatrixView rows, std::span<const double> weights,
                                    std::span<const double> origin) {
  const std::vector<double> errors = read_errors(first_row, rows.row_count);
  for (std::size_t column = 0; column < dimension_; ++column) {
    if (origin[column] == 0) continue;
    double sum = first_row == 0 ? 0 : squared_error_sums_[column];
    for (std::size_t row = 0; row < rows.row_count; ++row) {
      const double rounded = rows.get_row(row)[column];
      const double value = rounded + errors[row * dimension_ + column];
      // float64 rounds integers above 2^53. Every result shares that error as far as all rows do.
      const double remainder = errors[row * dimension_ + column] - (value - rounded);
      if (first_row + row == 0) first_remainders_[column] = remainder;
      const double difference = value - origin[column];
      const double error = (difference - static_cast<float>(difference)) + (remainder - first_remainders_[column]);
      sum += (weights.empty() ? 1 : weights[row]) * error * error;
    }
    squared_error_sums_[column] = sum;
    has_merged_values_[column] = false;
  }
  subtract_origin(rows, errors, origin);
}

std::vector<proto::StoredRounding> RoundingRecorder::finish_rows() {
  if (file_) file_system_.remove_file(path_);
  clear_if_zero(squared_error_sums_);
  std::vector<proto::StoredRounding> columns(squared_error_sums_.size());
  for (std::size_t column = 0; column < columns.size(); ++column) {
    columns[column].set_squared_error_sum(squared_error_sums_[column]);
    columns[column].set_has_merged_values(has_merged_values_[column]);
  }
  return columns;
}

}  // namespace coreset
