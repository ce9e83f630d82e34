#include "storage/partitions/source_identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "base/bytes.h"
#include "base/hash.h"
#include "formats/column_rounding.h"

namespace coreset {
namespace {

// float32 holds every integer below this magnitude.
constexpr double kMinComparedMagnitude = 0x1p24;
// Bounds the sizes of the manifest and the catalog.
constexpr int kMaxComparedColumnCount = 16;
// Exports drop digits: fractions below this difference, and those after the 15th significant digit.
constexpr double kMinTolerance = 0.1;
constexpr int kToleranceExponent = -45;

// Returns RangeError::float32_copy_errors.
std::array<double, 3> list_float32_copy_errors(float value) {
  const auto compute_text_error = [&](std::string_view text) {
    double parsed = value;
    std::from_chars(text.begin(), text.end(), parsed);
    return parsed - value;
  };
  return {0, compute_text_error(fmt::format("{}", value)), compute_text_error(fmt::format("{:.9g}", value))};
}

bool contains_error(const auto& errors, double error, double tolerance) {
  return std::ranges::any_of(errors, [&](double other) { return std::abs(other - error) <= tolerance; });
}

bool has_other_range(const proto::RangeError& input, double minimum_error, double maximum_error) {
  const auto is_different = [&](double left, double right) {
    const bool is_float32_copy =
        (left == 0 || right == 0) && contains_error(input.float32_copy_errors(), left + right, input.tolerance());
    return !is_float32_copy && std::abs(left - right) > input.tolerance();
  };
  return is_different(input.minimum_error(), minimum_error) || is_different(input.maximum_error(), maximum_error);
}

// Returns the error that all of a column's values have, if the ingest of `entry` has recorded one.
std::optional<double> find_common_error(const proto::PartitionEntry& entry, std::uint32_t column_index) {
  const auto& columns = entry.layout().column_rounding();
  if (std::cmp_greater_equal(column_index, columns.size()) ||
      std::ranges::all_of(columns, [](const auto& column) { return column.squared_error_sum() == 0; })) {
    return std::nullopt;
  }
  const proto::StoredRounding& stored = columns[static_cast<int>(column_index)];
  const ColumnRounding rounding{stored.error_sum(), stored.squared_error_sum(), stored.has_merged_values()};
  if (rounding.compute_scatter(entry.total_weight()) > 0) return std::nullopt;
  return rounding.error_sum / entry.total_weight();
}

std::string extend_digest(std::string bytes, const RangeErrorList& errors) {
  for (const proto::RangeError& column : errors) {
    append_value(bytes, column.column_index());
    append_value(bytes, column.minimum_error());
    append_value(bytes, column.maximum_error());
  }
  return compute_digest(bytes);
}

// Returns those of `partitions`, which are sorted by name, that have the float32 rows of `staged`, and its name unless
// it is unnamed.
template <typename Partition>
auto filter_equal_rows(const google::protobuf::RepeatedPtrField<Partition>& partitions,
                       const proto::PartitionEntry& staged) {
  const auto has_equal_rows = [&](const Partition& other) {
    return other.digest() == staged.digest() ||
           (!other.range_errors().empty() && other.digest() == extend_digest(staged.digest(), other.range_errors()));
  };
  return std::views::filter(staged.name().starts_with(kUnnamedPrefix)
                                ? std::ranges::subrange(partitions.begin(), partitions.end())
                                : std::ranges::equal_range(partitions, staged.name(), {}, &Partition::name),
                            has_equal_rows);
}

// A partition that the site has or had, with the float32 rows of a staged one.
struct DigestCandidate {
  bool is_different = false;
  bool has_same_key = false;
  bool is_current = false;
  bool is_held = false;
  const RangeErrorList* range_errors = nullptr;  // Null if it has none.

  // An append is the copy of a partition that its holder lacks before it is the repetition of another.
  [[nodiscard]] auto get_priority() const {
    return std::tuple(has_same_key, is_current, range_errors != nullptr, !is_held);
  }
};

std::map<PartitionKey, DigestCandidate> list_digest_candidates(const proto::Manifest& manifest,
                                                               const proto::SiteRetention& catalog,
                                                               const proto::PartitionEntry& staged,
                                                               std::string_view key) {
  std::map<PartitionKey, DigestCandidate> candidates;
  for (const auto* partitions : {&catalog.superseded(), &catalog.current()}) {
    for (const proto::Partition& other : filter_equal_rows(*partitions, staged)) {
      DigestCandidate& candidate = candidates[make_partition_key(other)];
      candidate.is_different = has_other_source_values({}, other.range_errors(), staged.range_errors());
      candidate.has_same_key |= !key.empty() && other.key_checksum() == compute_key_checksum(key);
      candidate.is_current = partitions == &catalog.current();
      candidate.range_errors = other.range_errors().empty() ? nullptr : &other.range_errors();
    }
  }
  for (const proto::PartitionEntry& other : filter_equal_rows(manifest.partitions(), staged)) {
    DigestCandidate& candidate = candidates[make_partition_key(other)];
    candidate.is_held = other.removed_version() == 0;
    // The catalog's errors prevail, so that all holders agree.
    if (candidate.range_errors != nullptr) continue;
    if (!other.range_errors().empty()) candidate.range_errors = &other.range_errors();
    candidate.is_different = has_other_source_values(other, other.range_errors(), staged.range_errors());
  }
  return candidates;
}

}  // namespace

RangeErrorList compute_range_errors(const ColumnRanges& ranges) {
  RangeErrorList errors;
  for (const bool is_constant : {true, false}) {
    for (std::uint32_t index = 0; index < ranges.minimums.size() && errors.size() < kMaxComparedColumnCount; ++index) {
      const double minimum = ranges.minimums[index];
      const double maximum = ranges.maximums[index];
      const double magnitude = std::max(-minimum, maximum);
      if (magnitude < kMinComparedMagnitude || (minimum == maximum) != is_constant) continue;
      const double tolerance = std::max(kMinTolerance, std::ldexp(1.0, std::ilogb(magnitude) + kToleranceExponent));
      const auto may_be_float32 = [&](double value) {
        const auto rounded = static_cast<float>(value);
        return contains_error(list_float32_copy_errors(rounded), value - rounded, tolerance);
      };
      if (!is_constant && may_be_float32(minimum) && may_be_float32(maximum)) continue;
      proto::RangeError& column = *errors.Add();
      column.set_column_index(index);
      column.set_minimum_error(minimum - static_cast<float>(minimum));
      column.set_maximum_error(maximum - static_cast<float>(maximum));
      column.set_tolerance(tolerance);
      if (!is_constant) continue;
      for (const double error : list_float32_copy_errors(static_cast<float>(minimum)))
        column.add_float32_copy_errors(error);
    }
  }
  return errors;
}

bool has_other_source_values(const proto::PartitionEntry& stored, const RangeErrorList& stored_errors,
                             const RangeErrorList& input_errors) {
  return std::ranges::any_of(input_errors, [&](const proto::RangeError& input) {
    const auto match = std::ranges::find(stored_errors, input.column_index(), &proto::RangeError::column_index);
    if (match != stored_errors.end()) return has_other_range(input, match->minimum_error(), match->maximum_error());
    // Manifests before format 5 have no range errors, but their sums of errors determine a constant.
    const bool is_constant = !input.float32_copy_errors().empty();
    const std::optional<double> error = find_common_error(stored, input.column_index());
    return is_constant && error && has_other_range(input, *error, *error);
  });
}

void assign_partition_digest(const proto::Manifest& manifest, const proto::SiteRetention& catalog, std::string_view key,
                             proto::PartitionEntry& staged) {
  const auto candidates = list_digest_candidates(manifest, catalog, staged, key);
  const bool has_collision = std::ranges::any_of(candidates | std::views::values, &DigestCandidate::is_different);
  // Partitions of different names may share a digest although their source values differ.
  std::set<std::string_view> excluded_digests;
  for (const auto& [partition_key, candidate] : candidates) {
    if (candidate.is_different && candidate.is_current) excluded_digests.insert(partition_key.second);
  }
  const std::pair<const PartitionKey, DigestCandidate>* best = nullptr;
  for (const auto& entry : candidates) {
    const auto& [partition_key, candidate] = entry;
    // After a collision, removed contents with unknown errors would make every new input a late retry.
    const bool is_ambiguous = has_collision && !candidate.has_same_key && candidate.range_errors == nullptr;
    if (candidate.is_different ||
        (!candidate.is_current && (is_ambiguous || excluded_digests.contains(partition_key.second)))) {
      continue;
    }
    if (best == nullptr || candidate.get_priority() > best->second.get_priority()) best = &entry;
  }
  if (best == nullptr) {
    if (has_collision) staged.set_digest(extend_digest(staged.digest(), staged.range_errors()));
  } else if (best->first.second != staged.digest()) {
    staged.set_digest(best->first.second);
    *staged.mutable_range_errors() = *best->second.range_errors;
  }
}

}  // namespace coreset
