#include "relay/relay_job.h"

#include <limits>

#include "algorithm/plan/message_bounds.h"
#include "algorithm/sampling/cell_factors.h"
#include "base/message.h"
#include "base/task_context.h"
#include "codec/seed_codec.h"

namespace coreset {

struct RelayJob::LogView {
  RegionScan* scan = nullptr;
  std::vector<std::string_view> center_chunks;
  const RegionSites* sites = nullptr;
  std::size_t seed_log_size = 0;
  std::size_t cell_count = 0;  // Meaningful once seeding has ended.
  const proto::SamplingRates* rates = nullptr;
  const proto::CoresetPlan* coreset_plan = nullptr;
  std::vector<proto::CenterUpdate> center_updates;
};

RelayJob::RelayJob(const std::string& job_id, Transport& transport, Runtime& runtime)
    : runtime_(runtime), session_id_(runtime.generate_identifier()), client_(job_id, transport, runtime) {}

std::optional<RelayJob::LogView> RelayJob::merge_log(const proto::LogSuffix& suffix) {
  if (!log_.merge_suffix(suffix)) return std::nullopt;
  while (entries_.size() < log_.get_size()) {
    auto entry = std::make_shared<const proto::RelayLogEntry>(
        parse_message<proto::RelayLogEntry>(log_.get_entry(entries_.size())));
    check_argument(!(entry->has_setup() && sites_) && !(entry->has_scan_setup() && scan_),
                   "cannot apply log entry {}: the log already has that setup", entries_.size());
    if (entry->has_scan_setup()) scan_ = std::make_unique<RegionScan>(client_, entry->scan_setup());
    if (entry->has_transform()) client_.append_log_entry(entry->transform().SerializeAsString());
    if (entry->has_setup()) sites_ = std::make_unique<RegionSites>(client_, entry->setup());
    if (entry->has_seeds()) {
      decode_seeds(entry->seeds(), seeds_);
      client_.append_log_entry(entry->seeds());
    }
    entries_.push_back(std::move(entry));
  }
  LogView view{.scan = scan_.get(), .sites = sites_.get(), .cell_count = seeds_.size()};
  for (const auto& entry : std::span(entries_).first(get_prefix_size(suffix))) {
    view.seed_log_size += entry->has_seeds() || entry->has_transform() ? 1 : 0;
    if (entry->has_center_chunk()) view.center_chunks.emplace_back(entry->center_chunk());
    if (entry->has_rates()) view.rates = &entry->rates();
    if (entry->has_coreset_plan()) view.coreset_plan = &entry->coreset_plan();
    if (entry->has_centers()) view.center_updates.push_back(entry->centers());
  }
  return view;
}

proto::VersionList RelayJob::pin_versions(SiteAccess& access, const proto::PinRequest& request) {
  const auto get_required = [&](std::size_t index) -> const auto& { return request.required(static_cast<int>(index)); };
  pinned_versions_.resize(request.required_size());
  client_.fill_slots(
      access, pinned_versions_, [&](std::size_t index) { return get_required(index).site(); },
      [&](std::size_t index) {
        proto::SiteRequest site_request;
        site_request.mutable_pin()->set_dataset(request.dataset());
        site_request.mutable_pin()->set_is_rerun(request.is_rerun());
        *site_request.mutable_pin()->add_required() = get_required(index);
        if (std::cmp_less(index, request.recorded_size())) {
          *site_request.mutable_pin()->add_recorded() = request.recorded(static_cast<int>(index));
        }
        return parse_message<proto::SiteVersion>(
            client_.call_site(access, "pin", get_required(index).site(), site_request, kSiteEntrySizeBytes));
      });
  proto::VersionList versions;
  for (const auto& version : pinned_versions_) *versions.add_versions() = version.value();
  return versions;
}

proto::DrawReply RelayJob::draw_candidates(SiteAccess& access, const LogView& log, const proto::DrawRequest& request) {
  const auto get_draw = [&](std::size_t index) -> const auto& { return request.draws(static_cast<int>(index)); };
  for (const proto::SiteDraw& draw : request.draws()) {
    check_argument(draw.site_index() < log.sites->get_site_count(), "cannot draw from site_index={}, expected below {}",
                   draw.site_index(), log.sites->get_site_count());
  }
  // A late copy of an earlier request would discard the current candidates and make the sites recompute their costs.
  const std::pair position(access.epoch, request.round());
  if (position < draw_position_) {
    throw Error(ErrorCode::kConflict, "cannot draw round={} in epoch={}: a later request has superseded it",
                request.round(), access.epoch);
  }
  if (std::exchange(draw_position_, position).second != request.round()) candidates_.clear();
  candidates_.resize(request.draws_size());
  client_.fill_slots(
      access, candidates_,
      [&](std::size_t index) { return log.sites->get_version(get_draw(index).site_index()).site(); },
      [&](std::size_t index) {
        const proto::SiteDraw& draw = get_draw(index);
        proto::SiteRequest site_request;
        site_request.mutable_draw()->set_round(request.round());
        *site_request.mutable_draw()->add_draws() = draw;
        return parse_message<proto::SiteCandidates>(log.sites->call_site(
            access, "seed", draw.site_index(), site_request, bound_candidate_bytes(draw.draw_count())));
      });
  proto::DrawReply reply;
  for (const auto& candidates : candidates_) *reply.add_sites() = candidates.value();
  return reply;
}

ReservoirCollector& RelayJob::get_collector(const SiteAccess& access, const LogView& log) {
  draw_position_ = std::max(draw_position_, {access.epoch, std::numeric_limits<std::uint32_t>::max()});
  if (!collector_) collector_ = std::make_unique<ReservoirCollector>(*log.sites, log.cell_count);
  return *collector_;
}

void RelayJob::start_anchor_search(const LogView& log, bool is_complete) {
  anchor_search_ =
      std::make_unique<AnchorSearch>(log.sites->get_setup(), reservoir_, log.cell_count, is_complete, runtime_);
}

const proto::ReservoirSummary& RelayJob::collect_reservoir(SiteAccess& access, const LogView& log) {
  check_argument(log.rates != nullptr, "cannot sample: the log has no sampling rates");
  if (!reservoir_summary_) {
    reservoir_ = get_collector(access, log).collect_reservoir(access, *log.rates);
    reservoir_summary_ = std::make_unique<proto::ReservoirSummary>(summarize_cell_weights(reservoir_, log.cell_count));
    if (!log.sites->get_plan().is_reservoir_sent_whole(reservoir_.weights.size())) start_anchor_search(log, false);
  }
  return *reservoir_summary_;
}

RegionSummary& RelayJob::get_summary(SiteAccess& access, const LogView& log) {
  check_argument(log.coreset_plan != nullptr && std::cmp_equal(log.coreset_plan->cell_factors_size(), log.cell_count),
                 "cannot summarize: the log has no coreset plan for cell_count={}", log.cell_count);
  if (!summary_) {
    std::ignore = collect_reservoir(access, log);
    if (!anchor_search_ || log.coreset_plan->is_complete()) start_anchor_search(log, log.coreset_plan->is_complete());
    summary_ = std::make_unique<RegionSummary>(log.sites->get_setup(), reservoir_, *anchor_search_, *log.coreset_plan,
                                               runtime_);
  }
  return *summary_;
}

std::string RelayJob::compute_payload(const proto::RelayRequest& request, const LogView& log) {
  SiteAccess access{request.epoch(), Milliseconds(request.site_wait_ms()), log.seed_log_size,
                    request.site_byte_limit()};
  std::unique_lock lock(sites_mutex_);
  if (request.has_pin()) return pin_versions(access, request.pin()).SerializeAsString();
  if (request.has_deliver()) return {};
  if (log.scan != nullptr) {
    if (request.has_measure()) return log.scan->measure_features(access).SerializeAsString();
    if (request.has_sketch()) return log.scan->sketch_rows(access).SerializeAsString();
    if (request.has_assign()) return log.scan->assign_rows(access, log.center_chunks).SerializeAsString();
  }
  check_argument(log.sites != nullptr, "cannot serve job_id={}: the log has no setup", request.job_id());
  if (request.has_draw()) return draw_candidates(access, log, request.draw()).SerializeAsString();
  if (request.has_count()) return get_collector(access, log).collect_counts(access).SerializeAsString();
  if (request.has_sample()) return collect_reservoir(access, log).SerializeAsString();

  RegionSummary& summary = get_summary(access, log);
  lock.unlock();
  if (request.has_anchors()) return summary.get_anchors().encoded.SerializeAsString();
  if (request.has_part()) return summary.take_part(request.part()).SerializeAsString();
  check_argument(request.has_refine(), "cannot serve job_id={}: the request has no operation", request.job_id());
  return summary.refine_centers(log.center_updates).SerializeAsString();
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
  std::optional<LogView> log;
  {
    const std::lock_guard lock(log_mutex_);
    if (!call_ids_.insert(request.call_id()).second) {
      throw Error(ErrorCode::kUnavailable, "call_id={:016x} was received twice", request.call_id());
    }
    if (request.session_id() == 0 || request.session_id() == session_id_) log = merge_log(request.log());
    reply.set_log_size(static_cast<std::uint32_t>(log_.get_size()));
  }
  if (log) {
    try {
      reply.set_payload(compute_payload(request, *log));
    } catch (const BlockedRequest& blocked) {
      *reply.mutable_blockage() = blocked.blockage;
    }
  }
  limit_payload(request, reply);
  *reply.mutable_site_traffic() = client_.get_traffic();
  return reply;
}

}  // namespace coreset
