#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <unordered_map>

#include "proto/assign.pb.h"

namespace coreset {

// Unrelated sets of centers can give center_count² kinds of moves. A summary keeps only so many, the largest.
[[nodiscard]] constexpr std::size_t get_max_move_count(std::size_t center_count) { return 16 * center_count + 4096; }

// Counts the rows by their labels under two sets of centers. Not thread-safe.
class MoveCounter {
 public:
  explicit MoveCounter(std::size_t center_count);

  // Skips the rows whose label is negative. Every other label must be below center_count.
  void add_rows(std::span<const std::int32_t> previous_labels, std::span<const std::int32_t> labels);
  // Throws kInvalidArgument if `moves` is malformed or has another center count.
  void add_moves(const proto::SegmentMoves& moves);

  [[nodiscard]] proto::SegmentMoves get_moves() const;

 private:
  // Without the pairs.
  proto::SegmentMoves totals_;
  // The key's high half is the previous label.
  std::unordered_map<std::uint64_t, std::uint64_t> pair_counts_;
};

// Returns the summary of the rows of `parts`, in that order. Throws kInvalidArgument if the center counts differ.
[[nodiscard]] proto::LabelSummary merge_label_summaries(std::span<const proto::LabelSummary> parts);

}  // namespace coreset
