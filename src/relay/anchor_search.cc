#include "relay/anchor_search.h"

#include <malloc.h>

#include "algorithm/solver/refinement.h"
#include "base/parallel.h"
#include "base/random.h"

namespace coreset {

AnchorSearch::AnchorSearch(const proto::RegionSetup& setup, const Reservoir& reservoir, std::size_t cell_count,
                           bool is_complete, Runtime& runtime)
    : anchors_task_(runtime.start_task(
          [this, &reservoir, plan = JobPlan(setup.job()), seed = derive_region_seed(setup), cell_count, is_complete] {
            run_parallel(2, [&](std::size_t task) {
              if (task == 0) {
                anchors_ = is_complete ? Anchors{.points = Matrix(1, plan.dimension, 0)}
                                       : compute_anchors(plan, reservoir, cell_count, seed);
              } else {
                // The tracker's copy of the rows sets the peak memory, so the freed sample pages are returned first.
                ::malloc_trim(0);
                tracker_.emplace(reservoir.points);
              }
            });
          })),
      assignment_task_(runtime.start_task([this, &reservoir] {
        const Matrix& anchors = get_anchors().points;
        assignment_ = remove_noise(tracker_->assign(anchors), reservoir);
      })) {}

// The assignment task waits for the anchors task.
AnchorSearch::~AnchorSearch() { assignment_task_.wait(); }

const Anchors& AnchorSearch::get_anchors() const {
  anchors_task_.get();
  return anchors_;
}

const Assignment& AnchorSearch::get_assignment() const {
  assignment_task_.get();
  return assignment_;
}

NearestCenterTracker& AnchorSearch::get_tracker() {
  anchors_task_.get();
  return tracker_.value();
}

std::uint64_t derive_region_seed(const proto::RegionSetup& setup) {
  return RandomStream{setup.job().seed(), setup.region_index()}.draw_bits();
}

}  // namespace coreset
