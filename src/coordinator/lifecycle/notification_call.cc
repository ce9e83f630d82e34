#include "coordinator/lifecycle/notification_call.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "algorithm/budget/message_bounds.h"
#include "base/message.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

constexpr Milliseconds kMinRetryDelay{1000};
constexpr Milliseconds kMaxRetryDelay{60'000};

}  // namespace

Milliseconds compute_notification_delay(Milliseconds previous_delay) {
  return std::clamp(2 * previous_delay, kMinRetryDelay, kMaxRetryDelay);
}

proto::RelayReply send_notification(Transport& transport, const RegionConfig& region, const std::string& relay,
                                    const std::string& node, const proto::RelayCall& request,
                                    const std::stop_token& stop_token) {
  const proto::ReleaseRequest& release = request.release();
  // The reply to a retention may name every site of the request, with a few more bytes for each.
  // That to probes has an entry for each.
  const bool names_sites = release.has_retention() || !release.probes().empty();
  const std::uint64_t max_reply_bytes =
      kEnvelopeSizeBytes + (names_sites ? 2 * release.ByteSizeLong() : 0) + release.probes_size() * kSiteEntrySizeBytes;
  const int site_count = release.sites_size() + release.probes_size();
  const std::uint64_t max_call_bytes = compute_call_byte_bound(request.ByteSizeLong() + max_reply_bytes);
  std::uint64_t link_bytes = max_call_bytes;
  std::uint64_t site_bytes = site_count * max_call_bytes;
  bool is_upper_bound = true;
  // Pairs the two log lines, since calls for one node may overlap.
  static std::atomic<std::uint64_t> call_count = 0;
  const std::uint64_t call_id = ++call_count;
  const auto log_bytes = [&](std::string_view event) {
    spdlog::info(
        "notification of node={} {}: total_bytes={} cross_region_bytes={} is_upper_bound={} site_count={} "
        "call_id={}",
        node, event, link_bytes + site_bytes, region.is_local ? 0 : link_bytes, is_upper_bound, site_count, call_id);
  };
  // Accounts for the call if this process crashes.
  log_bytes("started");
  ByteCount count;
  proto::RelayReply reply;
  try {
    reply = parse_message<proto::RelayReply>(transport.call(
        relay, request.SerializeAsString(), {.max_reply_bytes = max_reply_bytes, .stop_token = stop_token}, count));
    site_bytes = reply.committed_site_bytes();
    is_upper_bound = reply.site_traffic().is_upper_bound();
  } catch (const Error& error) {
    if (count.request_state == RequestState::kUnsent) site_bytes = 0;
    spdlog::debug("cannot notify node={} through relay={}: {}", node, relay, error.what());
  }
  link_bytes = count.sent + count.received + bound_lost_bytes(count, max_call_bytes, true);
  log_bytes("ended");
  return reply;
}

}  // namespace coreset
