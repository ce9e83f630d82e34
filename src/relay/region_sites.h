#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string>

#include "algorithm/plan/job_plan.h"
#include "algorithm/sampling/row_streams.h"
#include "proto/protocol.pb.h"
#include "relay/site_client.h"

namespace coreset {

// A region's non-empty sites in one job, addressed by index. Thread-safe.
class RegionSites {
 public:
  // `client` must outlive the object.
  RegionSites(SiteClient& client, proto::RegionSetup setup)
      : client_(client), setup_(std::move(setup)), plan_(setup_.job()) {}

  [[nodiscard]] const proto::RegionSetup& get_setup() const { return setup_; }
  [[nodiscard]] const JobPlan& get_plan() const { return plan_; }
  [[nodiscard]] std::size_t get_site_count() const { return setup_.versions_size(); }
  [[nodiscard]] const proto::SiteVersion& get_version(std::size_t site) const {
    return setup_.versions(static_cast<int>(site));
  }

  // See SiteClient::call_site.
  [[nodiscard]] std::string call_site(SiteAccess& access, const std::string& step, std::size_t site,
                                      proto::SiteRequest request, std::uint64_t max_payload_bytes) const {
    *request.mutable_setup() = setup_.job();
    *request.mutable_version() = get_version(site);
    return client_.call_site(access, step, get_version(site).site(), std::move(request), max_payload_bytes);
  }

  // See SiteClient::fill_slots. There is one slot per site.
  template <typename T, typename Fetch>
  void fill_slots(const SiteAccess& access, std::vector<std::optional<T>>& slots, const Fetch& fetch_slot) const {
    slots.resize(get_site_count());
    client_.fill_slots(access, slots, [&](std::size_t site) { return get_version(site).site(); }, fetch_slot);
  }

  // Calls fetch_stream(index) for each of `streams`, with the retries and exceptions of fill_slots.
  void run_streams(const SiteAccess& access, std::span<const RowStream> streams,
                   const std::function<void(std::size_t)>& fetch_stream) const {
    std::vector<std::optional<bool>> slots(streams.size());
    const auto get_site_name = [&](std::size_t index) { return get_version(streams[index].site_index).site(); };
    client_.fill_slots(access, slots, get_site_name, [&](std::size_t index) {
      fetch_stream(index);
      return true;
    });
  }

 private:
  SiteClient& client_;
  proto::RegionSetup setup_;
  JobPlan plan_;
};

}  // namespace coreset
