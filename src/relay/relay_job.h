#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/sketch.h"
#include "proto/protocol.pb.h"
#include "relay/region_scan.h"
#include "relay/region_summary.h"
#include "relay/reservoir_collector.h"
#include "rpc/job_log.h"

namespace coreset {

// One job's session at a relay. Everything in it can be recomputed from the job's log and the sites. Thread-safe.
class RelayJob {
 public:
  RelayJob(const std::string& job_id, Transport& transport, Runtime& runtime);

  // Serves every operation but release.
  [[nodiscard]] proto::RelayReply handle_request(const proto::RelayRequest& request);

  void cancel_calls() { client_.cancel_calls(); }

 private:
  // The parsed entries of one log prefix.
  struct LogView;

  // Returns nothing if the log lacks entries before the request's. Requires log_mutex_.
  [[nodiscard]] std::optional<LogView> merge_log(const proto::LogSuffix& suffix);
  [[nodiscard]] std::string compute_payload(const proto::RelayRequest& request, const LogView& log);
  // Replaces a payload that the request's limits do not permit with its size.
  void limit_payload(const proto::RelayRequest& request, proto::RelayReply& reply);
  [[nodiscard]] proto::VersionList pin_versions(SiteAccess& access, const proto::PinRequest& request);
  [[nodiscard]] proto::DrawReply draw_candidates(SiteAccess& access, const LogView& log,
                                                 const proto::DrawRequest& request);
  // The next four require sites_mutex_.
  void start_anchor_search(const LogView& log, bool is_complete);
  [[nodiscard]] ReservoirCollector& get_collector(const SiteAccess& access, const LogView& log);
  [[nodiscard]] const proto::ReservoirSummary& collect_reservoir(SiteAccess& access, const LogView& log);
  [[nodiscard]] RegionSummary& get_summary(SiteAccess& access, const LogView& log);

  Runtime& runtime_;
  std::uint64_t session_id_;
  SiteClient client_;

  std::mutex payload_mutex_;
  std::uint64_t payload_byte_limit_ = 0;
  std::uint64_t sent_payload_bytes_ = 0;

  std::mutex log_mutex_;
  std::set<std::uint64_t> call_ids_;
  JobLog log_;
  std::vector<std::shared_ptr<const proto::RelayLogEntry>> entries_;
  std::unique_ptr<const RegionSites> sites_;
  std::unique_ptr<RegionScan> scan_;  // Used under sites_mutex_.
  std::vector<Sketch> seeds_;

  std::mutex sites_mutex_;  // Held while a request calls sites.
  std::vector<std::optional<proto::SiteVersion>> pinned_versions_;
  std::pair<std::uint64_t, std::uint32_t> draw_position_;  // The latest epoch and its latest round.
  std::vector<std::optional<proto::SiteCandidates>> candidates_;
  std::unique_ptr<ReservoirCollector> collector_;
  Reservoir reservoir_;
  std::unique_ptr<AnchorSearch> anchor_search_;
  std::unique_ptr<proto::ReservoirSummary> reservoir_summary_;
  std::unique_ptr<RegionSummary> summary_;
};

}  // namespace coreset
