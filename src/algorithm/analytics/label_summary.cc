#include "algorithm/analytics/label_summary.h"

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

template <typename Values>
void add_values(Values& total, const Values& part) {
  if (total.empty()) total.resize(part.size(), 0);
  check_argument(part.size() == total.size(), "cannot merge label summaries: center_count={}, expected {}", part.size(),
                 total.size());
  std::ranges::transform(total, part, total.begin(), std::plus());
}

std::uint64_t make_pair_key(std::uint32_t from_label, std::uint32_t to_label) {
  return std::uint64_t{from_label} << 32U | to_label;
}

}  // namespace

MoveCounter::MoveCounter(std::size_t center_count) {
  totals_.mutable_previous_sizes()->resize(static_cast<int>(center_count), 0);
  totals_.mutable_unmoved_counts()->resize(static_cast<int>(center_count), 0);
}

void MoveCounter::add_rows(std::span<const std::int32_t> previous_labels, std::span<const std::int32_t> labels) {
  for (std::size_t row = 0; row < labels.size(); ++row) {
    if (labels[row] < 0 || previous_labels[row] < 0) continue;
    ++(*totals_.mutable_previous_sizes())[previous_labels[row]];
    if (labels[row] == previous_labels[row]) {
      ++(*totals_.mutable_unmoved_counts())[labels[row]];
    } else {
      ++pair_counts_[make_pair_key(previous_labels[row], labels[row])];
    }
  }
}

void MoveCounter::add_moves(const proto::SegmentMoves& moves) {
  const int pair_count = moves.row_counts_size();
  check_argument(moves.from_labels_size() == pair_count && moves.to_labels_size() == pair_count,
                 "cannot merge moves: {} from_labels and {} to_labels, expected {}", moves.from_labels_size(),
                 moves.to_labels_size(), pair_count);
  add_values(*totals_.mutable_previous_sizes(), moves.previous_sizes());
  add_values(*totals_.mutable_unmoved_counts(), moves.unmoved_counts());
  totals_.set_is_truncated(totals_.is_truncated() || moves.is_truncated());
  for (int pair = 0; pair < pair_count; ++pair) {
    pair_counts_[make_pair_key(moves.from_labels(pair), moves.to_labels(pair))] += moves.row_counts(pair);
  }
}

proto::SegmentMoves MoveCounter::get_moves() const {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> pairs(pair_counts_.begin(), pair_counts_.end());
  std::ranges::sort(pairs, {}, [](const auto& pair) { return std::pair(~pair.second, pair.first); });
  proto::SegmentMoves moves = totals_;
  if (const std::size_t max_count = get_max_move_count(moves.previous_sizes_size()); pairs.size() > max_count) {
    pairs.resize(max_count);
    moves.set_is_truncated(true);
  }
  for (const auto& [key, row_count] : pairs) {
    moves.add_from_labels(static_cast<std::uint32_t>(key >> 32U));
    moves.add_to_labels(static_cast<std::uint32_t>(key));
    moves.add_row_counts(row_count);
  }
  return moves;
}

proto::LabelSummary merge_label_summaries(std::span<const proto::LabelSummary> parts) {
  proto::LabelSummary total;
  std::optional<MoveCounter> moves;
  for (const proto::LabelSummary& part : parts) {
    add_values(*total.mutable_cluster_sizes(), part.cluster_sizes());
    add_values(*total.mutable_cluster_weights(), part.cluster_weights());
    add_values(*total.mutable_cluster_costs(), part.cluster_costs());
    total.set_cost(total.cost() + part.cost());
    total.set_rounding_cost(total.rounding_cost() + part.rounding_cost());
    total.set_center_rounding_cost(total.center_rounding_cost() + part.center_rounding_cost());
    total.set_zero_vector_count(total.zero_vector_count() + part.zero_vector_count());
    total.set_digest(compute_checksum(std::array{total.digest(), part.digest()}));
    if (!part.has_moves()) continue;
    if (!moves) moves.emplace(part.moves().previous_sizes_size());
    moves->add_moves(part.moves());
  }
  if (moves) *total.mutable_moves() = moves->get_moves();
  return total;
}

}  // namespace coreset
