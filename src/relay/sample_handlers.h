#pragma once

#include <cstddef>
#include <memory>

#include "algorithm/sampling/reservoir_collector.h"
#include "relay/step_context.h"

namespace coreset {

// Builds the region's reservoir on first use. It lives as long as `context.states`.
[[nodiscard]] RegionSample& collect_sample(StepContext& context);

// The first slices of a region's reservoir, and what they refer to.
struct PartialSample {
  std::shared_ptr<const RegionSample> sample;  // Other requests may be writing its reservoir.
  PartialReservoir reservoir;
};

// Fetches only what those slices need. The result must not outlive `context.states`.
[[nodiscard]] PartialSample collect_partial_sample(StepContext& context, std::size_t slice_count);

// Fetches only the pilot. Returns no anchors if too many of its rows cannot be decoded.
[[nodiscard]] proto::EncodedAnchors collect_anchors(StepContext& context);

[[nodiscard]] SliceOwner get_slice_owner(const StepContext& context);

}  // namespace coreset
