#include "relay/copy_transfer.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/message.h"
#include "proto/protocol.pb.h"

namespace coreset {
namespace {

// The largest request that a site accepts.
constexpr std::uint64_t kMaxChunkSizeBytes = 256 << 20;
constexpr std::size_t kMaxErrorSizeBytes = 1024;

}  // namespace

proto::CopyOutcome run_copy_order(const proto::CopyOrder& order, std::uint64_t epoch, Transport& transport,
                                  Runtime& runtime, RateLimiter& rate_limiter) {
  check_argument(order.mib_per_second() > 0 && order.source() != order.target(),
                 "the order has mib_per_second={} and source={}, expected a positive rate and another target",
                 order.mib_per_second(), order.source());
  const std::uint64_t transfer_id = runtime.generate_identifier();
  std::set<std::string> called_holders;
  proto::CopyOutcome outcome;
  const auto call_holder = [&](const std::string& holder, proto::CopyRequest::Step step, std::string chunk = {}) {
    proto::CopyRequest request;
    request.set_transfer_id(transfer_id);
    request.set_step(step);
    request.set_chunk(std::move(chunk));
    if (called_holders.insert(holder).second) *request.mutable_order() = order;
    proto::SiteRequest envelope;
    envelope.set_epoch(epoch);
    envelope.set_copy_request(request.SerializeAsString());
    try {
      ByteCount byte_count;
      const std::string reply = transport.call(holder, envelope.SerializeAsString(),
                                               {.max_reply_bytes = kMaxChunkSizeBytes, .is_bulk = true}, byte_count);
      return parse_message<proto::CopyReply>(parse_message<proto::SiteReply>(reply).payload());
    } catch (const Error&) {
      if (outcome.failed_holder().empty()) outcome.set_failed_holder(holder);
      throw;
    }
  };
  try {
    for (proto::CopyReply reply;
         (reply = call_holder(order.source(), proto::CopyRequest::STEP_READ)).size_bytes() > 0;) {
      outcome.set_size_bytes(outcome.size_bytes() + reply.size_bytes());
      rate_limiter.wait_for_bytes(runtime, reply.size_bytes(), order.mib_per_second());
      if (!order.target().empty())
        call_holder(order.target(), proto::CopyRequest::STEP_WRITE, std::move(*reply.mutable_chunk()));
    }
    if (!order.target().empty()) call_holder(order.target(), proto::CopyRequest::STEP_COMMIT);
    return outcome;
  } catch (const Error& error) {
    if (outcome.failed_holder().empty()) throw;
    outcome.set_error_message(std::string_view(error.what()).substr(0, kMaxErrorSizeBytes));
  }
  const std::string& other = outcome.failed_holder() == order.source() ? order.target() : order.source();
  try {
    if (called_holders.contains(other)) call_holder(other, proto::CopyRequest::STEP_CANCEL);
  } catch (const Error& error) {
    spdlog::debug("holder={} keeps transfer_id={:016x} until it expires: {}", other, transfer_id, error.what());
  }
  return outcome;
}

}  // namespace coreset
