// Recognizes row numbers and keys, which would decide the clusters if they became features by default.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

// Whether a column of this name holds an identifier or a class label, whatever its values.
bool is_key_name(std::string_view name);

struct KeyColumn {
  std::size_t column_index = 0;
  std::string evidence;
};

// Judges columns by their first rows; docs/input-formats.md states the rules. Not thread-safe.
class KeyDetector {
 public:
  explicit KeyDetector(std::span<const std::string> column_names);

  // `errors` holds the source values minus `row`, or is empty if they are equal.
  void add_row(std::span<const float> row, std::span<const double> errors);
  [[nodiscard]] bool needs_rows() const { return !candidates_.empty() && row_count_ < max_row_count_; }
  [[nodiscard]] std::optional<KeyColumn> find_key_column() const;

 private:
  // A column whose values have all been integers.
  struct Candidate {
    std::size_t column_index = 0;
    bool has_key_affix = false;
    bool is_ascending = true;
    bool is_descending = true;
    double last_value = 0;
    boost::unordered_flat_set<double> values;
  };

  [[nodiscard]] std::string describe_evidence(const Candidate& candidate) const;

  std::size_t column_count_;
  std::size_t max_row_count_;
  std::size_t row_count_ = 0;
  std::vector<Candidate> candidates_;
};

}  // namespace coreset
