#include "formats/table/label_column.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>

namespace coreset {
namespace {

bool is_total_label(std::string_view label, bool is_row_name) {
  constexpr std::size_t kMaxLabelSizeBytes = 15;
  constexpr auto kLabels = std::to_array<std::string_view>({"total", "totals", "total:", "grand total", "sum"});
  // In other columns these are ordinary values, such as a rating. pandas names its margins "All".
  constexpr auto kRowNames = std::to_array<std::string_view>(
      {"average", "avg", "mean", "median", "subtotal", "summe", "gesamt", "gesamtergebnis", "somme", "total général",
       "total general", "totale", "totaal", "合计", "总计", "合計"});
  if (label.size() > kMaxLabelSizeBytes) return false;
  const std::string text = boost::algorithm::to_lower_copy(std::string(label));
  return std::ranges::contains(kLabels, text) ||
         (is_row_name && (label == "All" || std::ranges::contains(kRowNames, text)));
}

}  // namespace

void LabelColumn::add_label(std::string_view label) {
  missing_count_ += label.empty() ? 1 : 0;
  if (row_count_++ > 0 && label == last_label_) {
    ++run_length_;
    return;
  }
  // A repeated label above other labels is data. So is a first one, such as "All", unless it can only mean sums.
  const bool is_first_category = run_length_ == row_count_ - 1 && !is_total_label(last_label_, /*is_row_name=*/false);
  if ((is_first_category || run_length_ > 1) && is_total_label(last_label_, is_row_name_))
    categories_.insert(last_label_);
  has_earlier_run_ |= run_length_ > 1;
  last_label_ = label;
  run_length_ = 1;
}

std::string LabelColumn::describe_total_row() const {
  constexpr std::uint64_t kMinTermCount = 3;
  if (needs_labels_ && last_label_.empty() && missing_count_ == 1 && row_count_ > kMinTermCount)
    return "is the only one without a value in the first column";
  // A subtotal may be directly above the total. A longer run is a category, unless it follows as many rows with names
  // of their own, and its label can only mean sums.
  constexpr std::uint64_t kMaxTotalRowCount = 2;
  const bool may_be_category =
      has_earlier_run_ || 2 * run_length_ > row_count_ || !is_total_label(last_label_, /*is_row_name=*/false);
  if ((run_length_ > kMaxTotalRowCount && may_be_category) || (row_count_ > 1 && run_length_ == row_count_)) return "";
  // A single row may be the last part of a table.
  const bool is_total = row_count_ == 1
                            ? is_total_label(last_label_, /*is_row_name=*/false)
                            : is_total_label(last_label_, is_row_name_) && !categories_.contains(last_label_);
  return is_total ? fmt::format("has the label {:?}", last_label_) : "";
}

}  // namespace coreset
