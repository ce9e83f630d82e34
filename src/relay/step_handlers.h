#pragma once

#include <optional>
#include <string>

#include "relay/step_context.h"

// A handler returns the payload of one request, of any size. It runs concurrently with other handlers, may be repeated,
// and may be the first request that a relay sees, so it computes whatever earlier state it lacks.
namespace coreset {

// Calls the handler of the request's operation. Throws kInvalidArgument if there is none.
[[nodiscard]] std::string handle_step(StepContext& context);

// Returns what `entry` adds to the sites' log.
[[nodiscard]] std::optional<std::string> make_site_log_entry(const proto::RelayLogEntry& entry);
// Returns the sites that requests use from `entry` on, or null if it does not change them.
[[nodiscard]] const proto::RegionSetup* find_region_setup(const proto::RelayLogEntry& entry);

std::string handle_pin(StepContext& context);
// Returns the holder's watermark of the probe's site, or an empty list if it does not answer.
[[nodiscard]] proto::VersionList send_probe(SiteClient& client, const SiteAccess& access, const std::string& dataset,
                                            const proto::HolderProbe& probe);

std::string handle_assign(StepContext& context);

std::string handle_sampling(StepContext& context);

std::string handle_anchors(StepContext& context);
std::string handle_anchor_points(StepContext& context);
std::string handle_header(StepContext& context);
std::string handle_coreset_totals(StepContext& context);
std::string handle_parts(StepContext& context);

std::string handle_refine(StepContext& context);
std::string handle_share_centers(StepContext& context);

}  // namespace coreset
