#include "formats/validating_reader.h"

#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/input_text.h"

namespace coreset {
namespace {

// Compares exponent bits, which the compiler vectorizes.
bool are_all_finite(std::span<const float> values) {
  constexpr std::uint32_t kExponentMask = 0x7f800000;
  std::uint32_t max_exponent = 0;
  for (const float value : values) {
    max_exponent = std::max(max_exponent, std::bit_cast<std::uint32_t>(value) & kExponentMask);
  }
  return max_exponent != kExponentMask;
}

}  // namespace

bool ValidatingReader::read_batch(RowBatch& batch) {
  while (next_row_index_ != end_row_index_ && decode_batch(batch)) {
    const std::size_t row_count = batch.rows.get_row_count();
    reject_non_finite_rows(batch.rows);
    if (first_rejection_ && skipped_row_description_.empty()) {
      skipped_row_description_ = fmt::format("{}: {}", describe_row(first_rejection_->first), first_rejection_->second);
    }
    if (first_rejection_ && !options_.skip_invalid_rows) {
      refuse_file("{}; correct the row{}", skipped_row_description_,
                  options_.suggests_options ? ", or pass --skip-invalid-rows" : "");
    }
    if (first_rejection_) remove_rejected_rows(batch);
    next_row_index_ += row_count;
    if (batch.rows.get_row_count() > 0) return true;
  }
  if (read_file_version() != initial_file_version_) {
    refuse_file("the file changed while it was read; retry once it is complete");
  }
  return false;
}

void ValidatingReader::select_rows(std::uint64_t first_row_index, std::uint64_t row_count) {
  const std::optional<std::vector<std::uint64_t>> group_sizes = get_row_group_sizes();
  if (!group_sizes) return RowReader::select_rows(first_row_index, row_count);
  const std::uint64_t file_row_count = std::reduce(group_sizes->begin(), group_sizes->end());
  if (first_row_index > file_row_count || row_count > file_row_count - first_row_index) {
    refuse_file("row_count={} at first_row_index={} exceeds file_row_count={}", row_count, first_row_index,
                file_row_count);
  }
  next_row_index_ = first_row_index;
  end_row_index_ = first_row_index + row_count;
}

ValidatingReader::FileVersion ValidatingReader::read_file_version() const {
  std::error_code ignored;
  return {std::filesystem::file_size(path_, ignored), std::filesystem::last_write_time(path_, ignored)};
}

std::string ValidatingReader::describe_row(std::size_t batch_row_index) const {
  return fmt::format("row {}", next_row_index_ + batch_row_index);
}

std::string ValidatingReader::describe_column(std::size_t column_index) const {
  return column_names_.empty() ? fmt::format("column {}", column_index)
                               : fmt::format("column {:?}", column_names_[column_index]);
}

void ValidatingReader::set_columns(std::uint64_t dimension, std::vector<std::string> column_names) {
  if (dimension == 0 || dimension > kMaxColumnCount) {
    refuse_file("dimension={}, expected 1 to {}", dimension, kMaxColumnCount);
  }
  dimension_ = dimension;
  column_names_ = std::move(column_names);
}

void ValidatingReader::begin_batch(RowBatch& batch, std::size_t row_count) {
  if (batch.rows.get_dimension() != dimension_) batch.rows = Matrix(row_count, dimension_);
  batch.rows.resize_rows(row_count);
  batch.ids.resize(get_id_type() == IdType::kNone ? 0 : row_count);
  batch.weights.resize(has_weights() ? row_count : 0);
  batch.file_row_indexes.resize(row_count);
  std::ranges::iota(batch.file_row_indexes, next_row_index_);
  rounding_errors_.clear();
  is_rejected_.assign(row_count, false);
  first_rejection_.reset();
}

void ValidatingReader::store_weight(RowBatch& batch, std::size_t batch_row_index, double weight) {
  batch.weights[batch_row_index] = weight;
  if (weight >= std::numeric_limits<float>::min() && weight <= std::numeric_limits<float>::max()) return;
  reject_row(batch_row_index, fmt::format("weight column {:?} is {}, expected a positive value from 1.2e-38 to 3.4e38",
                                          options_.weight_column, quote_input(fmt::to_string(weight))));
}

void ValidatingReader::reject_row(std::size_t batch_row_index, std::string_view reason) {
  is_rejected_[batch_row_index] = true;
  if (!first_rejection_ || batch_row_index < first_rejection_->first) first_rejection_.emplace(batch_row_index, reason);
}

void ValidatingReader::skip_all_rows(std::uint64_t row_count, std::string_view reason) {
  skipped_row_count_ = row_count;
  skipped_row_description_ = fmt::format("{}: {}", describe_row(0), reason);
  end_row_index_ = next_row_index_;
}

void ValidatingReader::reject_non_finite_rows(MatrixView rows) {
  if (!first_rejection_ && are_all_finite(rows.get_values())) return;
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const std::span<const float> values = rows.get_row(row);
    if (is_rejected_[row] || are_all_finite(values)) continue;
    const auto column = static_cast<std::size_t>(
        std::ranges::find_if(values, [](float value) { return !std::isfinite(value); }) - values.begin());
    // A finite value minus its infinite rounding is infinite, whereas infinity minus infinity is NaN.
    if (!rounding_errors_.empty() && std::isinf(rounding_errors_[row * dimension_ + column])) {
      reject_row(row, fmt::format("{} overflows float32, expected a magnitude below 3.4e38", describe_column(column)));
    } else {
      reject_row(row, fmt::format("{} is {}, expected a finite value", describe_column(column),
                                  std::isnan(values[column]) ? "NaN" : "infinite"));
    }
  }
}

void ValidatingReader::remove_rejected_rows(RowBatch& batch) {
  std::size_t kept_count = 0;
  for (std::size_t row = 0; row < is_rejected_.size(); ++row) {
    if (is_rejected_[row]) continue;
    if (kept_count != row) {
      std::ranges::copy(batch.rows.get_row(row), batch.rows.get_row(kept_count).begin());
      if (!batch.ids.empty()) batch.ids[kept_count] = std::move(batch.ids[row]);
      if (has_weights()) batch.weights[kept_count] = batch.weights[row];
      batch.file_row_indexes[kept_count] = batch.file_row_indexes[row];
      if (!rounding_errors_.empty()) {
        std::copy_n(&rounding_errors_[row * dimension_], dimension_, &rounding_errors_[kept_count * dimension_]);
      }
    }
    ++kept_count;
  }
  skipped_row_count_ += is_rejected_.size() - kept_count;
  batch.rows.resize_rows(kept_count);
  if (!batch.ids.empty()) batch.ids.resize(kept_count);
  if (has_weights()) batch.weights.resize(kept_count);
  batch.file_row_indexes.resize(kept_count);
  if (!rounding_errors_.empty()) rounding_errors_.resize(kept_count * dimension_);
}

}  // namespace coreset
