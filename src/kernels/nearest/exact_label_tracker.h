#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/row_view.h"
#include "kernels/nearest/center_index.h"

// The contracts of center_index.h apply.
namespace coreset {

// A view of an ExactLabelTracker's state for consecutive rows.
struct SavedLabels {
  std::size_t first_row = 0;
  std::span<const std::uint64_t> center_checksums;
  // One entry per row.
  std::span<const std::uint32_t> labels;
  std::span<const float> costs;
  std::span<const float> other_costs;
};

// Keeps the exact nearest centers of the same rows, with 12 bytes per row: its label, its cost and a lower bound on the
// cost of all other centers. Every assignment equals find_nearest_centers() bit for bit, but searches most rows
// only among the centers that changed, or not at all. A returned reference is valid until the next call. After a call
// has thrown, only assign() may follow. Not thread-safe.
class ExactLabelTracker {
 public:
  // Of the last call.
  struct Work {
    std::size_t changed_center_count = 0;
    std::size_t scanned_row_count = 0;   // Among the changed centers.
    std::size_t searched_row_count = 0;  // Among all centers.
  };

  // `points` outlives the tracker.
  explicit ExactLabelTracker(RowView points) : points_(points) {}

  // `saved` is from get_saved_labels() of any trackers and centers, for disjoint ranges of equal rows. The bounds stay
  // as tight as they were, so they can be saved and restored any number of times.
  const Assignment& assign(CenterSet centers, std::span<const SavedLabels> saved = {});

  // For any centers after an assign(). Reads only the rows whose bound does not exclude the centers' movements, and
  // lowers the other rows' bounds.
  const Assignment& update(CenterSet centers);

  [[nodiscard]] SavedLabels get_saved_labels(std::size_t begin, std::size_t end) const;
  [[nodiscard]] const Work& get_work() const { return work_; }

 private:
  void set_centers(CenterSet centers);
  // Sets is_changed[center] for the centers that `previous_checksums` lacks. Returns false instead if they are so many
  // that the previous labels save no time.
  bool mark_changed_centers(std::span<const std::uint64_t> previous_checksums,
                            std::vector<std::uint8_t>& is_changed) const;
  // Compares `rows` with the changed centers, and then searches all centers for the rows that have no label.
  void relabel_rows(std::span<const std::uint32_t> rows, std::span<const std::uint8_t> is_changed);
  void merge_result(std::size_t row, const NearCenters& changed, bool is_label_changed);

  RowView points_;
  CenterSet centers_;
  std::vector<std::uint64_t> checksums_;
  Assignment assignment_;
  Buffer<float> other_costs_;  // Never below the costs.
  Work work_;
};

}  // namespace coreset
