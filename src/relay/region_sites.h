#pragma once

#include <cstddef>
#include <string>

#include "algorithm/plan/job_plan.h"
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

 private:
  SiteClient& client_;
  proto::RegionSetup setup_;
  JobPlan plan_;
};

}  // namespace coreset
