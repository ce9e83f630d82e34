// Apart from column_transform.cc, so that the Python extension links no protobuf.
#include <algorithm>
#include <functional>

#include "base/error.h"
#include "features/column_transform.h"
#include "proto/job.pb.h"

namespace coreset {

ColumnTransform decode_transform(const proto::RowTransform& message, std::size_t dimension) {
  ColumnTransform transform{.means = {std::from_range, message.means()},
                            .scales = {std::from_range, message.scales()},
                            .is_cosine = message.should_normalize(),
                            .skips_zero_vectors = message.should_skip_zero_vectors(),
                            .origin = {std::from_range, message.origin()}};
  const std::span<const double> offsets = message.rounding_offsets();
  const auto is_valid = [&](std::span<const double> values) { return values.empty() || values.size() == dimension; };
  check_argument(transform.scales.size() == transform.means.size() && is_valid(transform.means) &&
                     is_valid(transform.origin) && is_valid(offsets),
                 "cannot transform rows: mean_count={}, scale_count={} and origin_count={}, expected 0 or dimension={}",
                 transform.means.size(), transform.scales.size(), transform.origin.size() + offsets.size(), dimension);
  if (transform.means.empty() && !offsets.empty()) transform.origin.assign_range(offsets);
  std::ranges::transform(transform.means, offsets, transform.means.begin(), std::plus());
  return transform;
}

}  // namespace coreset
