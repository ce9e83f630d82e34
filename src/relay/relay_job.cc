#include "relay/relay_job.h"

#include <ranges>

#include "base/message.h"
#include "base/task_context.h"
#include "relay/step_handlers.h"

namespace coreset {

RelayJob::RelayJob(const std::string& job_id, Transport& transport, Runtime& runtime, SharedStates& shared_states)
    : runtime_(runtime),
      shared_states_(shared_states),
      session_id_(runtime.generate_identifier()),
      client_(job_id, transport, runtime) {}

bool RelayJob::merge_log(const proto::LogSuffix& suffix, StepContext& context) {
  if (!log_.merge_suffix(suffix)) return false;
  while (entries_.size() < log_.get_size()) {
    ParsedEntry entry{parse_message<proto::RelayLogEntry>(log_.get_entry(entries_.size()))};
    if (const auto* setup = find_region_setup(entry.message))
      entry.sites = std::make_unique<RegionSites>(client_, *setup);
    if (auto site_entry = make_site_log_entry(entry.message)) {
      client_.append_log_entry(std::move(*site_entry));
      entry.is_in_site_log = true;
    }
    entries_.push_back(std::move(entry));
  }
  for (const ParsedEntry& entry : entries_ | std::views::take(get_prefix_size(suffix))) {
    context.log.push_back(&entry.message);
    if (entry.sites) context.sites = entry.sites.get();
    context.access.seed_log_size += entry.is_in_site_log ? 1 : 0;
  }
  return true;
}

void RelayJob::limit_payload(const proto::RelayRequest& request, proto::RelayReply& reply) {
  const std::lock_guard lock(payload_mutex_);
  const std::uint64_t size_bytes = reply.payload().size();
  const std::uint64_t counted_bytes = request.payload_byte_limit() > 0 ? size_bytes : 0;
  if (request.session_id() == session_id_) {
    payload_byte_limit_ = std::max(payload_byte_limit_, request.payload_byte_limit());
  }
  if (size_bytes > request.max_payload_bytes() || sent_payload_bytes_ + counted_bytes > payload_byte_limit_) {
    reply.set_payload_size_bytes(size_bytes);
  } else {
    sent_payload_bytes_ += counted_bytes;
  }
  reply.set_sent_payload_bytes(sent_payload_bytes_);
}

proto::RelayReply RelayJob::handle_request(const proto::RelayRequest& request) {
  const TaskScope scope({.stop_token = client_.get_stop_token()});
  proto::RelayReply reply;
  reply.set_session_id(session_id_);
  StepContext context{.request = request,
                      .access = {request.epoch(), Milliseconds(request.site_wait_ms()), 0, request.site_byte_limit()},
                      .client = client_,
                      .runtime = runtime_,
                      .states = states_,
                      .shared_states = shared_states_};
  bool has_log = false;
  {
    const std::lock_guard lock(log_mutex_);
    if (!call_ids_.insert(request.call_id()).second) {
      throw Error(ErrorCode::kUnavailable, "call_id={:016x} was received twice", request.call_id());
    }
    if (request.session_id() == 0 || request.session_id() == session_id_) has_log = merge_log(request.log(), context);
    reply.set_log_size(static_cast<std::uint32_t>(log_.get_size()));
  }
  if (has_log) {
    try {
      reply.set_payload(handle_step(context));
    } catch (const BlockedRequest& blocked) {
      *reply.mutable_blockage() = blocked.blockage;
    }
  }
  limit_payload(request, reply);
  *reply.mutable_site_traffic() = client_.get_traffic();
  return reply;
}

}  // namespace coreset
