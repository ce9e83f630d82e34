#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "algorithm/sampling/row_streams.h"
#include "proto/sampling.pb.h"

namespace coreset {

// One slot per site of a region.
using SiteSlots = std::vector<std::optional<std::string>>;

// How the sampling steps of a relay reach its sites.
class SiteChannel {
 public:
  virtual ~SiteChannel() = default;

  [[nodiscard]] virtual std::size_t get_site_count() const = 0;

  // Sets each empty or missing slots[site] to fetch_slot(site), concurrently. It may repeat a call that has thrown.
  // If it throws, the filled slots remain.
  virtual void fill_slots(SiteSlots& slots, const std::function<std::string(std::size_t site)>& fetch_slot) = 0;

  // Calls fetch_stream(index) for each of `streams`, concurrently. It may repeat a call that has thrown.
  virtual void run_streams(std::span<const RowStream> streams,
                           const std::function<void(std::size_t)>& fetch_stream) = 0;

  // Calls both, concurrently. Waits for both, and then rethrows the exception of `first`, or else that of `second`.
  virtual void run_together(const std::function<void()>& first, const std::function<void()>& second) = 0;

  // Call it only from `fetch_slot` or `fetch_stream`.
  [[nodiscard]] virtual std::string call_site(std::size_t site, const proto::SamplingRequest& request,
                                              std::uint64_t max_reply_bytes) = 0;
};

// Returns the step of the job's report that `request` belongs to.
inline std::string get_step_name(const proto::SamplingRequest& request) {
  if (request.has_measure()) return "measure";
  if (request.has_draw()) return "seed";
  return request.has_count() || request.has_check_depth() ? "count" : "sample";
}

}  // namespace coreset
