#pragma once

#include <cstddef>
#include <future>
#include <optional>

#include "algorithm/coreset/coreset_selection.h"
#include "base/runtime.h"
#include "proto/setup.pb.h"

namespace coreset {

// Computes a reservoir's anchors and assigns its rows to them, in the background. Neither needs the coreset plan, so
// both can start a round trip before it arrives. The getters wait for their result. Thread-safe.
class AnchorSearch {
 public:
  // `reservoir` outlives the object, and its weights are constant until get_anchors() returns. A complete coreset has
  // one anchor at the origin.
  AnchorSearch(const proto::RegionSetup& setup, const Reservoir& reservoir, std::size_t cell_count, bool is_complete,
               Runtime& runtime);
  ~AnchorSearch();

  [[nodiscard]] const Anchors& get_anchors() const;
  // The costs exclude quantization noise.
  [[nodiscard]] const Assignment& get_assignment() const;
  // The tracker of the reservoir's rows. The caller may use it once get_assignment() has returned.
  [[nodiscard]] NearestCenterTracker& get_tracker();

 private:
  std::optional<NearestCenterTracker> tracker_;
  Anchors anchors_;
  Assignment assignment_;
  std::shared_future<void> anchors_task_;
  std::shared_future<void> assignment_task_;
};

// Returns the seed of a region's anchors and coreset.
std::uint64_t derive_region_seed(const proto::RegionSetup& setup);

}  // namespace coreset
