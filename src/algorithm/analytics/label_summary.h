#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "base/error.h"
#include "base/hash.h"
#include "proto/assign.pb.h"

namespace coreset {

// Adds the rows of `part` after those of `total`. Throws kInvalidArgument if the center counts differ.
inline void merge_label_summary(proto::LabelSummary& total, const proto::LabelSummary& part) {
  auto& sizes = *total.mutable_cluster_sizes();
  if (sizes.empty()) sizes.resize(part.cluster_sizes_size(), 0);
  check_argument(part.cluster_sizes_size() == sizes.size(), "cannot merge cluster sizes: center_count={}, expected {}",
                 part.cluster_sizes_size(), sizes.size());
  std::ranges::transform(sizes, part.cluster_sizes(), sizes.begin(), std::plus());
  total.set_cost(total.cost() + part.cost());
  total.set_zero_vector_count(total.zero_vector_count() + part.zero_vector_count());
  total.set_digest(compute_checksum(std::array{total.digest(), part.digest()}));
}

}  // namespace coreset
