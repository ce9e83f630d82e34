#include "storage/partitions/row_overlap.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <ranges>
#include <tuple>

#include "base/hash.h"
#include "storage/partitions/new_object.h"
#include "storage/partitions/snapshot.h"

namespace coreset {
namespace {

constexpr std::size_t kProbeValueCount = 8;
// Fewer values could be roundings of each other by chance, or without IDs equal.
constexpr std::uint64_t kMinValueCount = 32;
// One row in this many may lack a match, as after a few corrections.
constexpr std::uint64_t kRowsPerMismatch = 16;
// Whole numbers with trailing zeros have at least three significant digits.
constexpr double kMaxRelativeError = 0.005;
// Zeros are a rounding of every small row, but no export of it.
constexpr double kMaxSquaredErrorShare = 1.0 / 16;

// Whether `rounded` may be `value` with fewer decimal digits.
bool is_rounding(float rounded, float value) {
  const double error = std::abs(static_cast<double>(rounded) - value) -
                       std::numeric_limits<float>::epsilon() * std::abs(static_cast<double>(value));
  if (error <= 0) return true;
  if (error > std::max(0.5, kMaxRelativeError * std::abs(value))) return false;
  std::array<char, 64> buffer{};
  const std::string_view text(buffer.data(),
                              std::to_chars(buffer.begin(), buffer.end(), rounded, std::chars_format::fixed).ptr);
  const std::size_t point = text.find('.');
  const double exponent = point != text.npos ? -static_cast<double>(text.size() - 1 - point)
                          : rounded == 0     ? 0
                                             : static_cast<double>(text.size() - 1 - text.find_last_not_of('0'));
  return error <= std::pow(10.0, exponent) / 2;
}

// Compares as many values as the shorter row has.
bool differ_only_in_digits(std::span<const float> left, std::span<const float> right) {
  const auto is_rounded_copy = [](std::span<const float> copy, std::span<const float> original) {
    return std::ranges::all_of(std::views::zip_transform(is_rounding, copy, original), std::identity());
  };
  double squared_error = 0;
  double squared_norm = 0;
  for (const auto [left_value, right_value] : std::views::zip(left, right)) {
    squared_error += std::pow(static_cast<double>(left_value) - right_value, 2);
    squared_norm += std::pow(static_cast<double>(left_value), 2);
  }
  return squared_error <= kMaxSquaredErrorShare * squared_norm &&
         (is_rounded_copy(left, right) || is_rounded_copy(right, left));
}

std::uint64_t get_row_key(const InputRows& input, std::size_t row) {
  return input.ids.empty() ? input.checksums[row] : compute_checksum(input.ids[row]);
}

// `weights` are those of the input's rows, or empty.
std::uint64_t compute_weighted_checksum(const InputRows& input, std::span<const double> weights, std::size_t row) {
  return input.checksums[row] + (weights.empty() ? 0 : std::bit_cast<std::uint32_t>(static_cast<float>(weights[row])));
}

bool has_enough_values(const proto::Extent& extent, std::size_t dimension) {
  return extent.row_count() * dimension >= kMinValueCount;
}

void add_origin(const proto::PartitionEntry& entry, MutableMatrixView rows) {
  for (std::size_t row = 0; !entry.layout().origin().empty() && row < rows.row_count; ++row) {
    for (auto&& [value, origin] : std::views::zip(rows.get_row(row), entry.layout().origin()))
      value = static_cast<float>(value + origin);
  }
}

// Calls `visit` with the rows of `entry` and their weights until it returns false. `reader` is at row `begin`, which
// starts a file.
void scan_rows(RowReader& reader, const proto::PartitionEntry& entry, std::uint64_t begin, const auto& visit) {
  std::uint64_t first_row = begin;
  for (RowBatch batch; reader.read_batch(batch); first_row += batch.rows.get_row_count()) {
    add_origin(entry, batch.rows.get_mutable_view());
    std::vector<std::uint64_t> checksums;
    checksums.reserve(batch.rows.get_row_count());
    for (std::size_t row = 0; row < batch.rows.get_row_count(); ++row)
      checksums.push_back(compute_checksum(batch.rows.get_row(row)));
    if (!visit(InputRows{batch.rows.get_view(), first_row - begin, first_row, checksums, batch.ids}, batch.weights))
      return;
  }
}

// A stored partition whose files are read in ascending order.
struct PartitionScan {
  PartitionScan(const StoreContext& context, const proto::ObjectHeader& header)
      : entry(header.entry()),
        snapshot(context, {}, header.schema(), {&entry}),
        reader(snapshot.open_partition_reader(0)) {}

  const proto::PartitionEntry& entry;
  Snapshot snapshot;
  std::unique_ptr<PartitionReader> reader;
};

// The rows of an append, for comparisons with stored files.
class AppendedRows {
 public:
  AppendedRows(const StoreContext& context, const proto::ObjectHeader& header)
      : entry_(header.entry()), snapshot_(context, {}, header.schema(), {&entry_}) {
    scan_rows(*snapshot_.open_reader(), entry_, 0, [&](const InputRows& input, std::span<const double> weights) {
      for (std::size_t row = 0; row < input.rows.row_count; ++row)
        rows_.push_back(
            {get_row_key(input, row), compute_weighted_checksum(input, weights, row), input.partition_row + row});
      weights_.append_range(weights);
      return true;
    });
    std::ranges::sort(rows_);
  }

  // `aligned_row` is the append's row that stands for the file's first one if both have the same order.
  [[nodiscard]] bool contains_file(PartitionScan& scan, const proto::Extent& extent, std::uint64_t first_row,
                                   std::uint64_t aligned_row) const {
    // By the first of the append's equal rows.
    boost::unordered_flat_map<const Row*, std::size_t> unmatched_counts;
    std::uint64_t mismatch_count = 0;
    const std::uint64_t max_mismatch_count = extent.row_count() / kRowsPerMismatch;
    scan.reader->skip_to_file(first_row);
    scan_rows(*scan.reader, scan.entry, first_row, [&](const InputRows& stored, std::span<const double> weights) {
      RowPairs pairs;
      for (std::size_t row = 0; row < stored.rows.row_count; ++row) {
        const std::uint64_t key = get_row_key(stored, row);
        const auto equal_rows =
            std::ranges::equal_range(rows_, std::pair(key, compute_weighted_checksum(stored, weights, row)), {},
                                     [](const Row& other) { return std::pair(other.key, other.checksum); });
        if (!equal_rows.empty()) {
          std::size_t& count = unmatched_counts.try_emplace(equal_rows.data(), equal_rows.size()).first->second;
          count > 0 ? --count : ++mismatch_count;
        } else if (const auto partner = find_partner(stored, key, aligned_row + stored.extent_row + row);
                   partner && has_enough_values(extent, stored.rows.dimension) &&
                   (weights.empty() || has_weight(*partner, weights[row]))) {
          pairs.emplace_back(*partner, row);
        } else {
          ++mismatch_count;
        }
      }
      if (mismatch_count <= max_mismatch_count) mismatch_count += count_mismatches(stored.rows, std::move(pairs));
      return mismatch_count <= max_mismatch_count && stored.extent_row + stored.rows.row_count < extent.row_count();
    });
    // Rows that are frequent in the append are in it by chance.
    const auto frequent_count =
        std::ranges::count_if(unmatched_counts, [](const auto& entry) { return entry.second > 0; });
    return mismatch_count <= max_mismatch_count && 2 * frequent_count <= std::ssize(unmatched_counts);
  }

 private:
  struct Row {
    std::uint64_t key = 0;
    std::uint64_t checksum = 0;
    std::uint64_t index = 0;

    auto operator<=>(const Row&) const = default;
  };
  // Indexes of an appended row and of a stored one.
  using RowPairs = std::vector<std::pair<std::uint64_t, std::size_t>>;

  // Returns the row that may be a stored one with other digits: one with its ID, or else the one at its position.
  [[nodiscard]] std::optional<std::uint64_t> find_partner(const InputRows& stored, std::uint64_t key,
                                                          std::uint64_t aligned_row) const {
    if (stored.ids.empty()) return aligned_row < rows_.size() ? std::optional(aligned_row) : std::nullopt;
    const auto rows = std::ranges::equal_range(rows_, key, {}, &Row::key);
    if (rows.empty()) return std::nullopt;
    return rows.size() == 1 || aligned_row >= rows_.size() ? rows.front().index : aligned_row;
  }

  [[nodiscard]] bool has_weight(std::uint64_t row, double weight) const {
    return row < weights_.size() &&
           differ_only_in_digits(std::array{static_cast<float>(weights_[row])}, std::array{static_cast<float>(weight)});
  }

  [[nodiscard]] std::uint64_t count_mismatches(MatrixView stored_rows, RowPairs pairs) const {
    if (pairs.empty()) return 0;
    std::ranges::sort(pairs);
    std::vector indexes(std::from_range, pairs | std::views::keys);
    indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
    Matrix rows(indexes.size(), stored_rows.dimension);
    snapshot_.read_rows(indexes, rows.get_mutable_view());
    add_origin(entry_, rows.get_mutable_view());
    return std::ranges::count_if(pairs, [&](const auto& pair) {
      return !differ_only_in_digits(rows.get_row(std::ranges::lower_bound(indexes, pair.first) - indexes.begin()),
                                    stored_rows.get_row(pair.second));
    });
  }

  const proto::PartitionEntry& entry_;
  Snapshot snapshot_;
  // In ascending order.
  std::vector<Row> rows_;
  // By row index. Empty without weights.
  std::vector<double> weights_;
};

}  // namespace

void update_row_probe(const InputRows& input, proto::Extent& extent) {
  proto::RowProbe& probe = *extent.mutable_probe();
  for (std::size_t row = 0; row < input.rows.row_count; ++row) {
    const std::uint64_t key = get_row_key(input, row);
    if (probe.row_count() == 0 || key < probe.key()) {
      const auto values = input.rows.get_row(row) | std::views::take(kProbeValueCount);
      probe.mutable_values()->Assign(values.begin(), values.end());
      probe.set_key(key);
      probe.set_row_index(input.extent_row + row);
      probe.clear_row_count();
    }
    if (key == probe.key()) probe.set_row_count(probe.row_count() + 1);
  }
}

OverlapFinder::OverlapFinder(std::span<const proto::ObjectHeader* const> stored) {
  for (const proto::ObjectHeader* header : stored) {
    const proto::PartitionLayout& layout = header->entry().layout();
    for (std::uint64_t first_row = 0; const proto::Extent& extent : layout.extents()) {
      if (extent.has_probe() && (layout.id_type() != 0 || has_enough_values(extent, layout.dimension()))) {
        files_by_key_[extent.probe().key()].push_back(files_.size());
        if (layout.id_type() == 0) files_by_row_[extent.probe().row_index()].push_back(files_.size());
        files_.push_back({header, &extent, first_row});
      }
      first_row += extent.row_count();
    }
  }
}

void OverlapFinder::add_rows(const InputRows& input) {
  for (std::size_t row = 0; !files_.empty() && row < input.rows.row_count; ++row) {
    const std::uint64_t key = get_row_key(input, row);
    const auto compare_probes = [&](const auto& files, std::uint64_t value, bool has_equal_keys) {
      const auto entry = files.find(value);
      for (const std::size_t index : entry == files.end() ? std::span<const std::size_t>() : entry->second) {
        StoredFile& file = files_[index];
        const proto::RowProbe& probe = file.extent->probe();
        if ((probe.key() == key) != has_equal_keys || !differ_only_in_digits(input.rows.get_row(row), probe.values()))
          continue;
        if (file.match_count == 0) file.matched_row = input.partition_row + row;
        // Only equal rows are counted one by one.
        file.match_count = has_equal_keys && input.ids.empty() ? file.match_count + 1 : probe.row_count();
      }
    };
    compare_probes(files_by_key_, key, true);
    compare_probes(files_by_row_, input.extent_row + row, false);
  }
}

std::string OverlapFinder::describe_conflict(const StoreContext& context, const proto::ObjectHeader& appended) const {
  std::optional<AppendedRows> rows;
  std::optional<PartitionScan> scan;
  for (const StoredFile& file : files_) {
    const proto::Extent& extent = *file.extent;
    const proto::PartitionEntry& entry = file.header->entry();
    // The catalog recognizes a repetition.
    if (entry.row_set_hash() == appended.entry().row_set_hash()) return {};
    if (file.match_count != extent.probe().row_count()) continue;
    if (!rows) rows.emplace(context, appended);
    // A compaction may have deleted a registered file, and then its probe decides.
    bool is_repeated = true;
    completes_without_data_loss([&] {
      if (!scan || &scan->entry != &entry) scan.emplace(context, *file.header);
      is_repeated = rows->contains_file(*scan, extent, file.first_row, file.matched_row - extent.probe().row_index());
    });
    if (!is_repeated) continue;
    return fmt::format(
        "cannot append to dataset={:?}: the input repeats the rows of {} in partition={}, perhaps with other digits; "
        "nothing was changed. Append only the new rows, or ingest all rows with --partition or --replace. If these are "
        "other rows, pass a new --key",
        context.dataset, extent.name(), entry.name());
  }
  return {};
}

}  // namespace coreset
