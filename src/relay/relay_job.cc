#include "relay/relay_job.h"

#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/message.h"
#include "relay/step_handlers.h"
#include "relay/stored_entries.h"
#include "rpc/request_log.h"

namespace coreset {
namespace {

CallKey get_call_key(const proto::RelayCall& call) { return {call.epoch(), call.call_number()}; }

Error make_revocation_error(const proto::RelayCall& call) {
  return {ErrorCode::kUnavailable, "call_number={} was revoked or received twice", call.call_number()};
}

}  // namespace

RelayJob::RelayJob(const std::string& job_id, Transport& transport, Runtime& runtime, SharedStates& shared_states)
    : runtime_(runtime),
      shared_states_(shared_states),
      session_id_(runtime.generate_identifier()),
      mark_(shared_states.session_marks, session_id_),
      client_(job_id, transport, runtime, &mark_) {}

bool RelayJob::is_restarted_by(const proto::RelayCall& call) const {
  if (mark_.has_failed()) return true;
  if (!call.has_prepare() || get_prefix_size(call.prepare().request().log()) > 0) return false;
  const auto log = log_.lock();
  return log->bytes.get_size() > 0 && call.epoch() > log->first_epoch;
}

void RelayJob::admit_call(const proto::RelayCall& call) {
  const auto calls = calls_.lock();
  const CallKey first_open_key(call.epoch(), call.call_number() - std::min(call.call_number(), call.open_call_span()));
  calls->first_open_key = std::max(calls->first_open_key, first_open_key);
  calls->served_keys.erase(calls->served_keys.begin(), calls->served_keys.lower_bound(calls->first_open_key));
  client_.revoke_access_before(calls->first_open_key);
  if (get_call_key(call) < calls->first_open_key || !calls->served_keys.insert(get_call_key(call)).second) {
    throw make_revocation_error(call);
  }
}

bool RelayJob::merge_log(std::uint64_t epoch, const proto::LogSuffix& suffix, proto::RelayReply& reply) {
  const auto log = log_.lock();
  if (log->bytes.get_size() == 0) log->first_epoch = epoch;
  load_entries(suffix, client_.get_job_id(), shared_states_);
  if (auto gap = log->bytes.merge_suffix(suffix, client_.get_job_id(), shared_states_.entry_cache)) {
    *reply.mutable_log_gap() = std::move(*gap);
    return false;
  }
  while (log->entries.size() < log->bytes.get_size()) {
    ParsedEntry entry{parse_message<proto::RelayLogEntry>(log->bytes.get_entry(log->entries.size()))};
    if (const auto* setup = find_region_setup(entry.message)) {
      entry.sites = std::make_unique<RegionSites>(client_, *setup);
    }
    if (auto site_entry = make_site_log_entry(entry.message)) {
      client_.append_log_entry(std::move(*site_entry), log->bytes.get_scope(log->entries.size()));
      entry.is_in_site_log = true;
    }
    log->entries.push_back(std::move(entry));
  }
  return true;
}

std::shared_ptr<JobStates> RelayJob::open_states(std::uint64_t epoch, std::size_t setup_index) {
  const auto current = states_.lock();
  const std::pair position(epoch, setup_index);
  if (setup_index != current->position.second) {
    if (position < current->position)
      throw Error(ErrorCode::kConflict, "cannot serve setup_index={}: a later request has superseded it", setup_index);
    current->states = std::make_shared<JobStates>();
  }
  if (current->states->is_damaged) current->states = std::make_shared<JobStates>();
  current->position = std::max(current->position, position);
  return current->states;
}

std::string RelayJob::compute_payload(const proto::RelayCall& call, const proto::RelayRequest& request) {
  const RequestLog request_log(call.job_id(), request);
  const boost::scope::scope_exit refuse_prefetches([&] {
    if (request.has_sampling()) prefetch_queue_.close_unopened_queue();
  });
  for (const proto::SiteHolders& holders : call.prepare().late_holders()) client_.add_holders(holders);
  const std::size_t log_size = get_prefix_size(call.prepare().request().log());
  std::size_t setup_index = 0;
  for (const auto log = log_.lock(); const std::size_t index : std::views::iota(std::size_t{0}, log_size)) {
    if (log->entries[index].sites) setup_index = index;
  }
  const std::shared_ptr<JobStates> states = open_states(call.epoch(), setup_index);
  StepContext context{.request = request,
                      .access = {.epoch = call.epoch(),
                                 .call_number = call.call_number(),
                                 .wait_time = Milliseconds(call.prepare().site_wait_ms()),
                                 .stall_timeout = std::chrono::seconds(call.prepare().site_timeout_seconds()),
                                 .byte_limit = call.prepare().site_byte_limit()},
                      .client = client_,
                      .runtime = runtime_,
                      .states = *states,
                      .shared_states = shared_states_,
                      .prefetch_queue = prefetch_queue_};
  for (const auto log = log_.lock(); const ParsedEntry& entry : log->entries | std::views::take(log_size)) {
    if (entry.sites) context.log.clear();
    context.log.push_back(&entry.message);
    if (entry.sites) context.sites = entry.sites.get();
    context.access.seed_log_size += entry.is_in_site_log ? 1 : 0;
  }
  for (const auto log = log_.lock(); context.sites != nullptr && log->stored_size < log_size; ++log->stored_size) {
    if (log->bytes.get_scope(log->stored_size) != proto::ENTRY_SCOPE_JOB)
      store_entry(context, log->bytes.get_entry(log->stored_size));
  }
  try {
    return handle_step(context);
  } catch (const Error& error) {
    if (!states->is_damaged) throw;
    throw Error(ErrorCode::kUnavailable, "the relay must load its reservoir again: {}", error.what());
  }
}

void RelayJob::send_range(const proto::RelayCall& call, const std::string& payload, std::uint64_t offset,
                          std::uint64_t max_size_bytes, proto::RelayReply& reply) {
  check_argument(offset <= payload.size(), "cannot read at offset={}, expected at most {}", offset, payload.size());
  reply.set_payload(payload.substr(offset, max_size_bytes));
  if (offset + reply.payload().size() == payload.size()) transfers_.finish_transfer(call.transfer_id());
  const auto calls = calls_.lock();
  if (get_call_key(call) < calls->first_open_key) throw make_revocation_error(call);
  calls->sent_payload_bytes += reply.payload().size();
}

void RelayJob::prepare_payload(const proto::RelayCall& call, proto::RelayReply& reply) {
  const proto::PrepareCall& prepare = call.prepare();
  if (!merge_log(call.epoch(), prepare.request().log(), reply)) return;
  const auto upload = prepare.upload_id() != 0 ? transfers_.find_contents(prepare.upload_id()) : nullptr;
  if (prepare.upload_id() != 0 && !upload) {
    reply.mutable_missing_transfer();
    return;
  }
  const auto payload = transfers_.prepare_payload(call.transfer_id(), [&] {
    return compute_payload(call, upload ? parse_message<proto::RelayRequest>(upload->bytes) : prepare.request());
  });
  reply.set_payload_size_bytes(payload->bytes.size());
  reply.set_payload_checksum(payload->checksum);
  send_range(call, payload->bytes, 0, prepare.max_range_bytes(), reply);
}

proto::RelayReply RelayJob::handle_call(const proto::RelayCall& call) {
  const TaskScope scope({.stop_token = client_.get_stop_token(), .progress = progress_});
  const Milliseconds start_time = runtime_.get_monotonic_time();
  admit_call(call);
  proto::RelayReply reply;
  reply.set_session_id(session_id_);
  if (call.session_id() != 0 && call.session_id() != session_id_) {
    reply.mutable_log_gap()->set_log_size(static_cast<std::uint32_t>(log_.lock()->bytes.get_size()));
    const SessionMarks* marks = shared_states_.session_marks;
    if (const auto bound = marks != nullptr ? marks->find_former_bound(call.session_id()) : std::nullopt) {
      reply.set_former_site_bytes(bound->size_bytes);
      reply.set_former_raise_count(bound->raise_count);
    }
  } else if (call.has_prepare()) {
    try {
      if (const std::uint64_t rank = call.prepare().prefetch_rank(); rank == 0) {
        prepare_payload(call, reply);
      } else if (!prefetch_queue_.run_call(rank, [&] { prepare_payload(call, reply); })) {
        reply.mutable_missing_transfer();
      }
    } catch (const BlockedRequest& blocked) {
      *reply.mutable_blocked_status() = blocked.blocked_status;
    }
    client_.report_traffic(call.prepare().known_site_bytes(), reply);
    reply.set_handler_ms(static_cast<std::uint32_t>((runtime_.get_monotonic_time() - start_time).count()));
  } else if (call.has_write()) {
    reply.set_payload("");
    if (const auto upload = transfers_.write_range(call.transfer_id(), call.write())) {
      merge_log(call.epoch(), parse_message<proto::RelayRequest>(upload->bytes).log(), reply);
    }
  } else if (const auto payload = transfers_.find_contents(call.transfer_id())) {
    send_range(call, payload->bytes, call.read().offset(), call.read().size_bytes(), reply);
  } else {
    reply.mutable_missing_transfer();
  }
  reply.set_sent_payload_bytes(calls_.lock()->sent_payload_bytes);
  return reply;
}

}  // namespace coreset
