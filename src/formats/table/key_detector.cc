#include "formats/table/key_detector.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <cmath>

namespace coreset {
namespace {

constexpr std::size_t kMaxSampleRowCount = 4096;
constexpr std::size_t kMaxSampleValueCount = std::size_t{1} << 18;
// Fewer values are distinct or sorted by chance, or in a handwritten example.
constexpr std::size_t kMinRowCount = 16;
// Independent draws that should give this many equal pairs give none with a probability of exp(-10).
constexpr double kMinExpectedCollisionCount = 10;
// Sparse keys, such as hashes and account numbers, never collide. They are told from counts by their seven digits.
constexpr double kMinSparseKeyMagnitude = 1e6;
// Pattern matching is quadratic in the length of a name.
constexpr std::size_t kMaxMatchedNameLength = 256;

bool matches_pattern(std::string_view name, const char* pattern, int flags = FNM_CASEFOLD) {
  return name.size() <= kMaxMatchedNameLength &&
         ::fnmatch(pattern, std::string(name).c_str(), FNM_EXTMATCH | flags) == 0;
}

// Names such as customerid and account_no, which a measurement could have too.
bool has_key_affix(std::string_view name) {
  // Joins and readers add a suffix to a repeated name.
  if (matches_pattern(name, "?(*[-_. ])id@(_x|_y|_left|_right|.+([0-9]))")) return true;
  if (matches_pattern(name, "*[a-z]No", 0)) return true;
  return matches_pattern(name, "@(*@(id|key|idx|sku|[ _.]no|nr|number|#)|id[ _]*)") &&
         !matches_pattern(name, "*@(paid|bid|valid|grid|liquid|fluid|acid|solid|lipid|humid|hybrid|turkey)");
}

}  // namespace

bool is_key_name(std::string_view name) {
  return matches_pattern(name,
                         "@(id|ids|idx|index|key|pk|row|rowid|userid|rownum|level_0|uuid|label|labels|target|class|"
                         "cluster|unnamed: *|__index_level_*|*[-_. ]id|*_ids)") ||
         matches_pattern(name, "@(*Id|*[a-z]ID)", 0);
}

KeyDetector::KeyDetector(std::span<const std::string> column_names)
    : column_count_(column_names.size()),
      max_row_count_(std::clamp(kMaxSampleValueCount / column_count_, kMinRowCount, kMaxSampleRowCount)) {
  for (std::size_t index = 0; index < column_count_; ++index) {
    candidates_.push_back({.column_index = index, .has_key_affix = has_key_affix(column_names[index])});
  }
}

void KeyDetector::add_row(std::span<const float> row, std::span<const double> errors) {
  const auto get_value = [&](const Candidate& candidate) {
    return row[candidate.column_index] + (errors.empty() ? 0 : errors[candidate.column_index]);
  };
  std::erase_if(candidates_,
                [&](const Candidate& candidate) { return get_value(candidate) != std::floor(get_value(candidate)); });
  for (Candidate& candidate : candidates_) {
    const double value = get_value(candidate);
    candidate.is_ascending &= row_count_ == 0 || value >= candidate.last_value;
    candidate.is_descending &= row_count_ == 0 || value <= candidate.last_value;
    candidate.last_value = value;
    candidate.values.insert(value);
  }
  ++row_count_;
}

// Returns an empty string if the values could be measurements.
std::string KeyDetector::describe_evidence(const Candidate& candidate) const {
  if (row_count_ < kMinRowCount || candidate.values.size() < row_count_) return {};
  const auto [min_value, max_value] = std::ranges::minmax(candidate.values);
  const double pair_count = static_cast<double>(row_count_ * (row_count_ - 1)) / 2;
  const bool is_dense = pair_count / (max_value - min_value + 1) >= kMinExpectedCollisionCount;
  const bool is_sparse = std::max(max_value, -min_value) >= kMinSparseKeyMagnitude;
  if (!is_dense && !is_sparse && !candidate.is_ascending && !candidate.is_descending) return {};
  return fmt::format("its first {} values are distinct integers from {} to {}, like row numbers or keys", row_count_,
                     min_value, max_value);
}

std::optional<KeyColumn> KeyDetector::find_key_column() const {
  std::vector<KeyColumn> keys;
  for (const Candidate& candidate : candidates_) {
    if (candidate.has_key_affix && candidate.values.size() > 2) {
      return KeyColumn{candidate.column_index, "its name and its integer values suggest a key"};
    }
    if (std::string evidence = describe_evidence(candidate); !evidence.empty()) {
      keys.push_back({candidate.column_index, std::move(evidence)});
    }
  }
  // A table does not consist of keys alone.
  if (keys.empty() || keys.size() == column_count_) return std::nullopt;
  return keys.front();
}

}  // namespace coreset
