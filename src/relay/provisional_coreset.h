#pragma once

#include <memory>
#include <string>

#include "relay/region_coreset.h"
#include "relay/step_context.h"

// The states behind a request with a proto::ProvisionalCoreset. They are built on first use, and must not outlive
// `context.states`.
namespace coreset {

// Returns the region's proto::EncodedAnchors without waiting for any slice.
[[nodiscard]] std::shared_ptr<const std::string> serialize_provisional_anchors(StepContext& context);

// Returns null if the first slices have no rows.
[[nodiscard]] std::shared_ptr<const AnchoredReservoir> open_provisional_reservoir(StepContext& context);

// Throws kInvalidArgument if the first slices have no rows.
[[nodiscard]] std::shared_ptr<RegionCoreset> select_provisional_coreset(StepContext& context);

// Frees their memory once the open requests have ended.
void release_provisional_coreset(StepContext& context);

}  // namespace coreset
