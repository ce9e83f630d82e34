#pragma once

#include <cstddef>

#include "algorithm/solver/refined_centers.h"
#include "proto/refinement.pb.h"

// A warm job's log gives every relay the centers from which it starts, as a chain of differences. A cold job can begin
// the chain, with a first entry that crosses no link: both sides derive it from the last round's partition centers.
namespace coreset {

// Returns the squared error of the shared centers, if their clusters are unknown, for rows with `mean_cost`.
[[nodiscard]] float get_shared_tolerance(double mean_cost);

// Adds an entry's differences to `shared_centers`, which is empty before the first. Throws kInvalidArgument if the
// entry is malformed.
void apply_center_entry(const proto::EncodedAnchors& entry, std::size_t dimension, Matrix& shared_centers);

// Returns the entry that moves `shared_centers` to the centers of `solution`, of which there are at least as many. A
// center that is near enough for refinement keeps its bits, and so the relays keep its rows' labels.
[[nodiscard]] proto::EncodedAnchors encode_solution_entry(const proto::CenterSolution& solution, std::size_t dimension,
                                                          MatrixView shared_centers);

struct SharedCenterChain {
  proto::EncodedAnchors first_entry;
  proto::SharedCentersRequest request;  // Has the second entry.
};

// Returns entries after which a job that starts from `refined.centers` has to change few shared centers.
[[nodiscard]] SharedCenterChain begin_center_chain(const RefinedCenters& refined, double mean_cost);

// Returns the chain's first entry.
[[nodiscard]] proto::EncodedAnchors encode_first_entry(Float64MatrixView partition_centers,
                                                       const proto::SharedCentersRequest& request);

}  // namespace coreset
