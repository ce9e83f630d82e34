#include "algorithm/reservoir/reservoir_labels.h"

#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "base/parallel.h"

namespace coreset {

const Assignment& ReservoirLabels::assign_exactly(const CenterSet& centers) {
  if (auto* tracker = std::get_if<ExactLabelTracker>(&tracker_)) return tracker->update(centers);
  ExactLabelTracker& tracker = tracker_.emplace<ExactLabelTracker>(reservoir_.points);
  if (cache_ == nullptr) return tracker.assign(centers);
  const Assignment& assignment = restore_labels(centers, tracker);
  // Later rounds lower the bounds, which would add up from job to job.
  if (std::exchange(has_stored_labels_, true)) return assignment;
  const std::vector<std::size_t>& offsets = reservoir_.slice_offsets;
  run_parallel(reservoir_.slice_checksums.size(), [&](std::size_t slice) {
    cache_->store_file(slice, [&](const ByteSink& sink) {
      write_slice_labels(tracker.get_saved_labels(offsets[slice], offsets[slice + 1]),
                         reservoir_.slice_checksums[slice], sink);
    });
  });
  return assignment;
}

const Assignment& ReservoirLabels::restore_labels(const CenterSet& centers, ExactLabelTracker& tracker) const {
  const std::vector<std::size_t>& offsets = reservoir_.slice_offsets;
  std::vector<LabelCache::File> files(reservoir_.slice_checksums.size());
  std::vector<SavedLabels> saved(files.size());
  run_parallel(files.size(), [&](std::size_t slice) {
    files[slice] = cache_->open_file(slice);
    saved[slice] =
        open_slice_labels(files[slice].bytes, reservoir_.slice_checksums[slice], offsets[slice + 1] - offsets[slice])
            .value_or(SavedLabels());
    saved[slice].first_row = offsets[slice];
  });
  return tracker.assign(centers, saved);
}

const Assignment& ReservoirLabels::assign_approximately(const CenterSet& centers, bool is_first) {
  if (auto* tracker = std::get_if<NearestCenterTracker>(&tracker_); tracker != nullptr && !is_first)
    return tracker->update(centers);
  NearestCenterTracker& tracker =
      tracker_.emplace<NearestCenterTracker>(reservoir_.points, NearestCenterTracker::kDefaultCentersPerRow,
                                             choose_search_accuracy(centers.get_count(), centers.get_dimension()));
  if (anchors_.row_count == 0) return tracker.assign(centers);
  const Assignment successors = NearestCenterTracker(anchors_).assign(centers);
  Buffer<std::uint32_t> hints(reservoir_.anchor_labels.size());
  run_parallel_blocks(hints.size(), 65536, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) hints[row] = successors.labels[reservoir_.anchor_labels[row]];
  });
  return tracker.assign(centers, hints);
}

}  // namespace coreset
