#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <span>

#include "base/buffer.h"
#include "base/row_view.h"
#include "kernels/nearest/center_set.h"

// Nearest-center search in d dimensions. All values are finite and their squared distances fit float32. Every function
// runs on the compute threads, and its result depends on neither their number nor the instruction set.
namespace coreset {

inline constexpr std::uint32_t kNoCenter = std::numeric_limits<std::uint32_t>::max();

struct Assignment {
  Buffer<std::uint32_t> labels;
  // costs[i] is CenterSet::compute_cost() of row i and center labels[i].
  Buffer<float> costs;
};

enum class SearchAccuracy : std::uint8_t {
  kExact,  // Ties go to the lowest index.
  // The expected total cost is within 0.01% of the minimum, and a row that equals a center has cost 0.
  kApproximate,
  // The expected total cost is within 0.3%, which a sample of each request's rows checks, but a row of ordinary cost
  // may miss its center. Up to three times faster for k >= 2,560.
  kRough,
  // The same within 1%, since the loss of that search grows with k.
  kCoarse,
  // The same, in half as many dimensions if the sample allows. The alternatives are then much worse.
  kCoarsest,
};

// The rough search adds about 0.05% to a solution's cost, which pays only where full searches take most of the time.
inline SearchAccuracy choose_search_accuracy(std::size_t k, std::size_t dimension) {
  constexpr std::size_t kMinRoughValueCount = std::size_t{1} << 23;
  return k * dimension < kMinRoughValueCount ? SearchAccuracy::kApproximate : SearchAccuracy::kRough;
}

// Other centers near a row than its nearest, in ascending order of estimated distance, padded with kNoCenter.
using Alternatives = std::array<std::uint32_t, 7>;

struct NearCenters {
  std::uint32_t label;
  float cost;
  Alternatives alternatives;
  // If the request has a bound_factor, a lower bound on the cost of every other center: the second lowest cost, or
  // bound_factor times the lowest, or the row's max_cost, whichever is lowest.
  float other_cost;
};

struct SearchRequest {
  RowView rows;
  // The rows to search, or empty for all.
  std::span<const std::uint32_t> row_indexes;
  // Empty, or for each of `rows` a center that is probably near it. Hints save time, and do not affect the accuracy.
  std::span<const std::uint32_t> hints;
  bool needs_alternatives = true;
  // With SearchAccuracy::kExact, the alternatives begin with every other center that is within this distance of the
  // nearest one's bound_distance_above(), as far as they have room, even if `needs_alternatives` is false.
  float tie_margin = 0;
  // 0, or at least 1 with SearchAccuracy::kExact and no hints. See NearCenters.
  float bound_factor = 0;
  // Empty, or with a bound_factor, for each of `rows` the cost above which centers may be ignored. If all are above it,
  // the label is any center, or kNoCenter with an infinite cost. The sink may overwrite its row's entry.
  std::span<const float> max_costs;
};

// Called concurrently, once for each row. May overwrite that row's hint.
using NearCentersSink = std::function<void(std::size_t row, const NearCenters& near_centers)>;

// Returns `rows` in stable order of labels[row]. Rows with one label read the same centers, which then stay in the
// cache.
std::vector<std::uint32_t> sort_by_label(std::span<const std::uint32_t> rows, std::span<const std::uint32_t> labels,
                                         std::size_t center_count);

class CenterIndex;
class CenterTables;

struct IndexOptions {
  // If not null, has centers of a similar distribution, which saves analyzing the new ones.
  const CenterIndex* similar_index = nullptr;
  // How many rows will be searched. For few rows that analysis takes more time than it saves.
  std::size_t row_count = std::numeric_limits<std::size_t>::max();
};

// Labels any number of batches of rows with one set of centers. Thread-safe.
class CenterIndex {
 public:
  // Throws kInvalidArgument if there is no center.
  CenterIndex(CenterSet centers, SearchAccuracy accuracy, IndexOptions options = {});

  [[nodiscard]] const CenterSet& get_centers() const;

  // These throw kInvalidArgument if the rows have another dimension than the centers.
  [[nodiscard]] Assignment find_nearest(RowView rows, std::span<const std::uint32_t> hints = {}) const;
  void search_rows(const SearchRequest& request, const NearCentersSink& sink) const;

 private:
  std::shared_ptr<const CenterTables> tables_;
};

// What `index` has found for each of some rows, with alternatives.
struct SearchResult {
  CenterIndex index;
  Buffer<NearCenters> rows;
};

}  // namespace coreset
