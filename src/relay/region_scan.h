#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "relay/region_sites.h"

namespace coreset {

// Has a region's sites read all their rows, and combines the replies in site order. A method that throws BlockedRequest
// keeps what it has received, and continues when it is called again. Not thread-safe.
class RegionScan {
 public:
  // `client` must outlive the object.
  RegionScan(SiteClient& client, proto::RegionSetup setup) : sites_(client, std::move(setup)) {}

  // Sends each site the chunks that it lacks.
  [[nodiscard]] proto::LabelSummary assign_rows(SiteAccess& access, std::span<const std::string_view> center_chunks);
  // Returns once every site has found its label file in this round. A site that has lost it labels its rows again.
  void confirm_labels(SiteAccess& access, std::uint64_t round_id, std::span<const std::string_view> center_chunks);

 private:
  proto::LabelSummary request_labels(SiteAccess& access, std::size_t site,
                                     std::span<const std::string_view> center_chunks, bool is_confirmation,
                                     std::uint64_t max_summary_bytes);

  RegionSites sites_;
  std::vector<std::optional<proto::LabelSummary>> summaries_;
  std::uint64_t round_id_ = 0;
  std::vector<std::optional<proto::LabelSummary>> confirmations_;
};

}  // namespace coreset
