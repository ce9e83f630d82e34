#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

namespace coreset {

// Follows a column that holds no numbers, to tell whether it marks the last row as column sums, which would get a
// center of their own.
class LabelColumn {
 public:
  // `is_row_name` is set for the first column, the ID and an index. A missing value marks sums if `needs_labels` is
  // set.
  LabelColumn(bool is_row_name, bool needs_labels) : is_row_name_(is_row_name), needs_labels_(needs_labels) {}

  // Takes the label of each row in order. A missing value is empty.
  void add_label(std::string_view label);

  // Returns how the last row is marked as sums, or the empty string.
  [[nodiscard]] std::string describe_total_row() const;

 private:
  bool is_row_name_;
  bool needs_labels_;
  std::uint64_t row_count_ = 0;
  std::uint64_t missing_count_ = 0;
  std::string last_label_;
  // Counts the consecutive last rows that have last_label_.
  std::uint64_t run_length_ = 0;
  // Whether two consecutive rows before those have one label.
  bool has_earlier_run_ = false;
  // The labels of sums that earlier rows have shown to be data.
  std::set<std::string> categories_;
};

}  // namespace coreset
