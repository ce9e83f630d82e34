#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace coreset {

// Recognizes a row of column sums among a table's last rows. docs/input-formats.md states the rule. Not thread-safe.
class TotalDetector {
 public:
  // One value is rarely the sum of this many by chance.
  static constexpr std::uint64_t kMinTermCount = 16;

  struct Total {
    std::size_t later_row_count = 0;
    std::size_t column_index = 0;  // Its value exceeds every term.
  };

  explicit TotalDetector(std::size_t column_count = 0) : columns_(column_count) {}

  void add_value(std::size_t column_index, float value);
  // `min_last_term_count` replaces kMinTermCount for a last row that sums all other rows. Below kMinTermCount, that
  // row needs a value far above its terms or two matching columns; every other row needs both. A column whose sum
  // exceeds 16 times its largest term suffices if most columns hold sums or means.
  [[nodiscard]] std::optional<Total> find_total(std::uint64_t min_last_term_count) const;

 private:
  // Rows of means, extremes and other statistics may precede or follow the sums.
  static constexpr std::size_t kTailRowCount = 8;

  struct Terms {
    double sum = 0;
    double magnitude_sum = 0;
    float max_magnitude = 0;
    float last_value = 0;
    std::uint64_t nonzero_count = 0;

    void add_term(float value);
  };

  struct Column {
    Terms terms;                              // The values before the tail.
    std::array<float, kTailRowCount> tail{};  // A ring buffer, initially of zeros.
    std::uint64_t value_count = 0;

    [[nodiscard]] float get_tail_value(std::size_t index) const { return tail[(value_count + index) % kTailRowCount]; }
  };

  // Compares the tail's row `row_index` with `terms`, which cover the rows before the tail's row `end_index`.
  [[nodiscard]] std::optional<std::size_t> find_total_column(std::span<const Terms> terms, std::size_t end_index,
                                                             std::size_t row_index, std::uint64_t min_term_count) const;

  std::vector<Column> columns_;
};

}  // namespace coreset
