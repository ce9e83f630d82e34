#include "formats/validating_reader.h"

#include <bit>
#include <cmath>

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
  while (decode_batch(batch)) {
    const std::size_t row_count = batch.rows.get_row_count();
    reject_non_finite_rows(batch.rows);
    if (first_rejection_ && skipped_row_description_.empty()) {
      skipped_row_description_ =
          fmt::format("{}: {}", describe_row(decoded_row_count_ + first_rejection_->first), first_rejection_->second);
    }
    if (first_rejection_ && !options_.skip_invalid_rows) {
      refuse_file("{}; correct the row{}", skipped_row_description_,
                  options_.suggests_options ? ", or pass --skip-invalid-rows" : "");
    }
    if (!rounding_errors_.empty() && !options_.allow_precision_loss) {
      if (!precision_checker_) precision_checker_.emplace(dimension_);
      for (std::size_t row = 0; row < row_count; ++row) {
        if (is_rejected_[row]) continue;
        precision_checker_->add_row(batch.rows.get_row(row), {&rounding_errors_[row * dimension_], dimension_});
      }
    }
    if (first_rejection_) remove_rejected_rows(batch);
    decoded_row_count_ += row_count;
    if (batch.rows.get_row_count() > 0) return true;
  }
  if (read_file_version() != initial_file_version_) {
    refuse_file("the file changed while it was read; retry once it is complete");
  }
  check_precision();
  return false;
}

ValidatingReader::FileVersion ValidatingReader::read_file_version() const {
  std::error_code ignored;
  return {std::filesystem::file_size(path_, ignored), std::filesystem::last_write_time(path_, ignored)};
}

std::string ValidatingReader::describe_row(std::uint64_t row_index) const { return fmt::format("row {}", row_index); }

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
  rounding_errors_.clear();
  is_rejected_.assign(row_count, false);
  first_rejection_.reset();
}

void ValidatingReader::reject_row(std::size_t batch_row_index, std::string_view reason) {
  is_rejected_[batch_row_index] = true;
  if (!first_rejection_ || batch_row_index < first_rejection_->first) first_rejection_.emplace(batch_row_index, reason);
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
    }
    ++kept_count;
  }
  skipped_row_count_ += is_rejected_.size() - kept_count;
  batch.rows.resize_rows(kept_count);
  if (!batch.ids.empty()) batch.ids.resize(kept_count);
}

void ValidatingReader::check_precision() const {
  if (!precision_checker_) return;
  if (const std::optional<PrecisionLoss> loss = precision_checker_->find_loss()) {
    refuse_file(
        "float32 cannot resolve the spread of {}: {}; subtract the same offset from this column in every file{}",
        describe_column(loss->column_index), loss->description,
        options_.suggests_options ? ", or pass --allow-precision-loss" : "");
  }
}

}  // namespace coreset
