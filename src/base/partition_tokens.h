// The characters and numbers of a partition's name, for partition_order.cc and partition_bounds.cc.
#pragma once

#include <compare>
#include <functional>
#include <optional>
#include <string_view>

namespace coreset {

inline constexpr std::string_view kDigits = "0123456789";

// How a comparison reads digits. By default each run of them is an integer.
struct DigitReading {
  bool has_fractions = false;  // A point between digits is a decimal point.
  bool has_dates = false;      // Two dates such as 203002 and 20300201 compare from the left.
};

// One character or one number.
struct NameToken {
  // A number ranks among the characters as its digits do.
  unsigned char character = '0';
  double value = 0;
  // As written. Both are empty for a number with a sign or an exponent.
  std::string_view integer;
  std::string_view fraction;

  [[nodiscard]] bool is_number() const { return character == '0'; }
};

// Splits a name into tokens.
class NameTokenReader {
 public:
  NameTokenReader(std::string_view name, bool has_fractions);

  [[nodiscard]] bool has_token() const { return !remainder_.empty(); }
  NameToken read_token();

 private:
  std::string_view take_prefix(std::size_t size);
  std::string_view take_digits();

  std::string_view remainder_;
  bool has_fractions_;
  // Set if the whole name is a number with a sign or an exponent.
  std::optional<double> number_;
};

// Whether `digits` is YYYY, YYYYMM, or YYYYMMDD with any time of day, from 1970 to 2099.
[[nodiscard]] bool is_compact_date(std::string_view digits);
// Returns false if a point separates fields: after a year, as in 2030.10, in a version, as in v1.10, or in 1.2.3.
[[nodiscard]] bool may_have_fractions(std::string_view name);

[[nodiscard]] std::weak_ordering compare_tokens(NameTokenReader left, NameTokenReader right, bool has_dates);
// A name and a bound have one reading, so that a bound may be a prefix of the names. By default, the documented one.
[[nodiscard]] std::weak_ordering compare_with_bound(std::string_view name, std::string_view bound,
                                                    DigitReading reading = {.has_fractions = true, .has_dates = true});

using BoundComparison = std::function<std::weak_ordering(std::string_view name, std::string_view bound)>;
// Like is_partition_in_range. `compare` gets neither an append's name nor null.
[[nodiscard]] bool is_in_range(std::string_view name, std::string_view first, std::string_view last,
                               const BoundComparison& compare);

}  // namespace coreset
