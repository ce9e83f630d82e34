#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/predictor.h"

namespace coreset {

// Returns one checksum per center, which also covers the transform. Equal checksums mean equal costs for every row.
[[nodiscard]] std::vector<std::uint64_t> compute_center_checksums(const Model& model);

// Returns the indexes in `checksums` at which `earlier_checksums` has another value or none.
[[nodiscard]] std::vector<std::uint32_t> list_changed_centers(std::span<const std::uint64_t> earlier_checksums,
                                                              std::span<const std::uint64_t> checksums);

// Whether a LabelUpdater is faster than a search of all centers.
[[nodiscard]] constexpr bool is_update_faster(std::size_t changed_center_count, std::size_t center_count) {
  return 2 * changed_center_count <= center_count;
}

// Converts the results of Predictor::find_labels under an earlier model to those under another one, bit for bit. A row
// is compared only with the centers that changed, unless its own center changed and none of those is nearer than that
// one was. Thread-safe.
class LabelUpdater {
 public:
  // `predictor` outlives the updater, and skips zero vectors as the earlier model did. The checksums are the earlier
  // model's and its own, and `is_update_faster` for them.
  LabelUpdater(const Predictor& predictor, std::span<const std::uint64_t> earlier_checksums,
               std::span<const std::uint64_t> checksums);

  // `labels` and `costs` have one entry per row. Returns the number of rows for which it searched all centers.
  template <typename T>
  std::size_t update_labels(BasicMatrixView<const T> rows, std::span<std::int64_t> labels,
                            std::span<double> costs) const;

 private:
  const Predictor& predictor_;
  std::vector<std::uint32_t> changed_centers_;
  std::vector<std::uint8_t> is_changed_;        // Also for the removed centers.
  std::vector<double> safe_costs_;              // Per center, the cost below which no changed center can take its rows.
  std::optional<Predictor> changed_predictor_;  // Unset if changed_centers_ is empty.
};

}  // namespace coreset
