#include "algorithm/refinement/shared_centers.h"

#include <algorithm>
#include <vector>

#include "algorithm/coreset/coreset_part.h"
#include "algorithm/refinement/refinement_messages.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "codec/difference_codec.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

// The margin keeps a center from changing whenever its cluster's cost is estimated lower.
constexpr double kSharedDistortion = kCenterDistortion / 2;
// Of the first entry, so that the second one has few of its errors to correct.
constexpr float kFirstToleranceFactor = 1.0F / 16;

}  // namespace

float get_shared_tolerance(double mean_cost) { return static_cast<float>(kSharedDistortion * mean_cost); }

void apply_center_entry(const proto::EncodedAnchors& entry, std::size_t dimension, Matrix& shared_centers) {
  if (entry.anchor_count() > 0 && entry.anchor_count() == shared_centers.get_row_count()) {
    apply_differences(entry.differences(), shared_centers.get_mutable_view());
  } else {
    shared_centers = decode_anchors(entry, dimension, shared_centers);
  }
}

proto::EncodedAnchors encode_solution_entry(const proto::CenterSolution& solution, std::size_t dimension,
                                            MatrixView shared_centers) {
  Matrix centers = convert_matrix<float>(parse_matrix<double>(solution.centers(), dimension, "solution").get_view());
  const std::vector<float> max_errors = compute_tolerances(solution.weights(), solution.costs(), kCenterDistortion);
  run_parallel(shared_centers.row_count, [&](std::size_t center) {
    if (compute_squared_distance(centers.get_row(center), shared_centers.get_row(center)) <= max_errors[center])
      std::ranges::copy(shared_centers.get_row(center), centers.get_row(center).begin());
  });
  return encode_anchors(centers, compute_tolerances(solution.weights(), solution.costs(), kSharedDistortion),
                        shared_centers);
}

SharedCenterChain begin_center_chain(const RefinedCenters& refined, double mean_cost) {
  const std::vector<float> tolerances = compute_tolerances(refined.weights, refined.costs, kSharedDistortion);
  SharedCenterChain chain;
  chain.request.set_first_tolerance(kFirstToleranceFactor * get_shared_tolerance(mean_cost));
  chain.first_entry = encode_first_entry(refined.partition_centers, chain.request);
  Matrix shared_centers = decode_anchors(chain.first_entry, refined.centers.get_dimension());
  proto::EncodedAnchors& second_entry = *chain.request.mutable_second_entry();
  second_entry.set_anchor_count(tolerances.size());
  second_entry.set_differences(encode_differences(convert_matrix<float>(refined.centers.get_view()), tolerances,
                                                  kDifferenceBitCount, shared_centers.get_mutable_view()));
  return chain;
}

proto::EncodedAnchors encode_first_entry(Float64MatrixView partition_centers,
                                         const proto::SharedCentersRequest& request) {
  return encode_anchors(convert_matrix<float>(partition_centers),
                        std::vector(partition_centers.row_count, request.first_tolerance()), {});
}

}  // namespace coreset
