#pragma once

#include <cstdint>
#include <span>
#include <variant>

#include "algorithm/reservoir/reservoir.h"
#include "algorithm/reservoir/slice_labels.h"
#include "kernels/nearest/exact_label_tracker.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {

// Assigns a reservoir's rows to the centers of successive rounds. Each result is a pure function of the calls, whatever
// the cache holds, and is valid until the next call. Unusable after a call has thrown. Not thread-safe.
class ReservoirLabels {
 public:
  // `anchors` is empty or belongs to reservoir.anchor_labels, and `cache` may be null. All outlive the object.
  ReservoirLabels(const Reservoir& reservoir, MatrixView anchors, LabelCache* cache)
      : reservoir_(reservoir), anchors_(anchors), cache_(cache) {}

  // Returns the exact nearest centers. The first call starts from the cache's labels, and replaces them.
  const Assignment& assign_exactly(const CenterSet& centers);

  // As NearestCenterTracker::update(), or as its assign() if `is_first` or after assign_exactly().
  const Assignment& assign_approximately(const CenterSet& centers, bool is_first);

 private:
  const Assignment& restore_labels(const CenterSet& centers, ExactLabelTracker& tracker) const;

  const Reservoir& reservoir_;
  MatrixView anchors_;
  LabelCache* cache_;
  bool has_stored_labels_ = false;
  std::variant<std::monostate, ExactLabelTracker, NearestCenterTracker> tracker_;
};

}  // namespace coreset
