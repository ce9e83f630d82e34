#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "coordinator/relay_client/blocked_sites.h"
#include "coordinator/relay_client/job_operation.h"
#include "coordinator/relay_client/link_window.h"
#include "coordinator/relay_client/relay_channel.h"
#include "proto/protocol.pb.h"
#include "rpc/job_log.h"

namespace coreset {

// Which of the concurrent requests to a region gets the link first. A kEagerBulk reply is as large in its first round
// trip as an interactive one, but does not measure the link.
enum class CallPriority : std::uint8_t { kInteractive, kEagerBulk, kBulk };

// One job's requests to one region: the job's log, transfers in ranges, and retries. Thread-safe.
class RegionClient {
 public:
  // Both references must outlive the client.
  RegionClient(JobOperation& operation, const proto::Region& region);
  ~RegionClient() { discard_prefetches(); }

  [[nodiscard]] const proto::Region& get_region() const { return region_; }
  [[nodiscard]] std::size_t get_log_size() const;
  void append_entry(const proto::RelayLogEntry& entry, proto::EntryScope scope = proto::ENTRY_SCOPE_JOB);

  // Records that a previous coordinator process delivered the current log.
  void assume_log_delivered();

  // See LinkWindow::get_link_rate.
  [[nodiscard]] double get_download_rate() const { return download_window_.get_link_rate(); }

  // Evaluates `operation` on the first `log_size` entries and returns the payload. Requests, entries and
  // payloads may have any size. Among requests of equal `priority`, the lowest `sequence_number` gets the link first.
  // Throws as JobRunner's methods do.
  [[nodiscard]] std::string call_relay(const std::string& step, proto::RelayRequest operation, std::size_t log_size,
                                       CallPriority priority = CallPriority::kBulk, std::uint32_t sequence_number = 0);

  // Starts the first call of a call_relay with these arguments, while another request delivers the whole log and
  // collects the reservoir; see PrepareCall.prefetch_rank. A later call_relay with an equal `operation` continues from
  // the reply, so its log must give the same payload. A failure has no effect but its bytes.
  void start_prefetch(const std::string& step, const proto::RelayRequest& operation, CallPriority priority,
                      std::uint32_t sequence_number);
  // Waits for the unused prefetches, so that their bytes are counted exactly, and discards their replies.
  void discard_prefetches();

 private:
  struct Request;

  struct Prefetch {
    std::shared_future<void> task;
    RelayChoice relay;
    std::uint64_t transfer_id = 0;
    std::optional<RelayExchange> exchange;  // Set by `task` unless the call fails.
  };

  // Bytes that cross the link in ranges.
  struct Transfer {
    std::uint64_t id = 0;
    std::string bytes;
    std::vector<ByteRange> missing;
    int relay_index = -1;          // Of the relay that holds the other end.
    std::uint64_t session_id = 0;  // That holds an upload's ranges.
  };

  struct LogUpload {
    Transfer transfer;
    std::size_t log_size = 0;
  };

  struct State {
    JobLog log;
    std::vector<LogReceiver> relays;
    std::map<std::string, std::unique_ptr<Prefetch>> prefetches;  // By serialized operation.
    // The site bytes of the latest request, by session, step and operation.
    std::map<std::tuple<std::uint64_t, std::string, proto::RelayRequest::OperationCase>, std::uint64_t> used_site_bytes;
    // Set while the other relays are asked whether they reach the sites that block this one.
    std::optional<int> probe_origin_index;
    Milliseconds next_probe_time = Milliseconds::min();
  };

  // The next five throw RelayFailure. They return early, false or nothing if the relay has lost its end of a transfer.
  RelayExchange exchange_call(Request& request, proto::RelayCall call, const ByteDemand& demand);
  bool upload_ranges(Request& request, Transfer& upload);
  // Uploads the entries that the relay lacks if they are large, and returns the suffix that remains.
  std::optional<proto::LogSuffix> upload_log(Request& request);
  void prepare_payload(Request& request);
  void download_ranges(Request& request);

  [[nodiscard]] Request make_request(const std::string& step, proto::RelayRequest operation, std::size_t log_size,
                                     CallPriority priority, std::uint32_t sequence_number) const;
  [[nodiscard]] proto::RelayCall make_prepare_call(const Request& request) const;
  // Throws RelayFailure.
  [[nodiscard]] RelayExchange exchange_prepare_call(Request& request, proto::RelayCall call);
  void apply_prepare_reply(Request& request, RelayExchange exchange);
  // Waits for the prefetch of the request's operation, if there is one, and applies its reply.
  void adopt_prefetch(Request& request);
  [[nodiscard]] Transfer make_upload(const proto::RelayRequest& message, const RelayChoice& relay);
  [[nodiscard]] proto::LogSuffix make_log_suffix(const Request& request) const;
  [[nodiscard]] std::uint64_t estimate_site_bytes(const Request& request) const;
  void handle_relay_failure(Request& request, const RelayFailure& failure);
  void handle_blocking_sites(Request& request, const proto::BlockedStatus& blocked_status, Milliseconds reply_time);
  // Throws kDeadlineExceeded if `duration` has reached the site timeout.
  void report_blocking_nodes(Request& request, const std::vector<proto::BlockingNode>& nodes, Milliseconds duration);

  JobOperation& operation_;
  Runtime& runtime_;
  const proto::Region& region_;
  const Milliseconds site_timeout_;
  const std::uint64_t max_report_bytes_;
  BlockedSites blocked_sites_;
  BlockedSites relay_outage_;  // Lists the region itself while none of its relays answers.
  std::atomic<Milliseconds> next_outage_record_time_{Milliseconds::min()};
  LinkWindow upload_window_;
  LinkWindow download_window_;
  Guarded<LogUpload> log_upload_;  // Locked during the upload, so that concurrent requests share it.
  Guarded<State> state_;
  RelayChannel channel_;
};

using RegionClients = std::vector<std::unique_ptr<RegionClient>>;

// Sends make_call(region_index) to every region, concurrently, and returns the payloads. They are stored under
// `checkpoint_key`, and a job that resumes takes them from there. An empty key stores nothing.
std::vector<std::string> call_regions(JobOperation& operation, const RegionClients& regions, const std::string& step,
                                      const std::string& checkpoint_key,
                                      const std::function<proto::RelayRequest(std::size_t)>& make_call);

}  // namespace coreset
