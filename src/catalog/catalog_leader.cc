#include "catalog/catalog_leader.h"

#include <algorithm>
#include <exception>
#include <optional>

#include "base/message.h"
#include "catalog/commands/command_planner.h"
#include "catalog/commands/file_list_expiry.h"
#include "catalog/commands/imported_checksums.h"
#include "catalog/commands/put_matching.h"
#include "catalog/commands/synchronization.h"
#include "catalog/copies/copy_entries.h"
#include "catalog/state/catalog_queries.h"

namespace coreset {
namespace {

Error make_divergence_error(const std::string& holder, std::string_view evidence) {
  return {ErrorCode::kDataLoss,
          "holder={} has diverged from the catalog: {}. Either the disk is another cluster's, or the catalog has lost "
          "commits; run `coreset site-accept` there",
          holder, evidence};
}

Error make_watermark_error(const std::string& holder, const proto::LogPosition& watermark) {
  return make_divergence_error(holder, fmt::format("it has seen log_index={}, which the log lacks", watermark.index()));
}

// A holder writes its view before any object, so nothing shows that the log has seen a disk without one.
void check_objects_decided(const SiteState& site, const RequestContext& context, const proto::DiskListing& listing) {
  if (listing.watermark().index() > 0 || listing.is_accepted()) return;
  // Earlier releases wrote neither view nor headers. Without a recorded version, such files are an interrupted
  // ingest's.
  const auto holder = site.holders.find(context.holder);
  const bool had_manifest = holder != site.holders.end() && holder->second.imported_version.version() > 0;
  const auto undecided_count = std::ranges::count_if(listing.object_ids(), [&](ObjectId object_id) {
    return !site.objects.contains(object_id) &&
           (had_manifest || !std::ranges::contains(listing.incomplete_object_ids(), object_id));
  });
  if (undecided_count == 0) return;
  throw make_divergence_error(context.holder,
                              fmt::format("it has no view, and object_count={} that the log lacks", undecided_count));
}

// A replaced leader's state is a committed prefix. Death is final, and an earlier base only refuses more.
bool can_read_old_state(const proto::CatalogRequest& request) {
  return !request.has_command() && request.copies().empty() &&
         (!request.has_listing() || request.listing().is_locked());
}

void describe_site(const SiteState& site, const RequestContext& context, proto::CatalogReply& reply) {
  const bool is_described = reply.has_outcome() && reply.outcome().version() == site.version;
  *reply.mutable_version() =
      is_described ? reply.outcome().site_version() : describe_selection(site, site.list_current_partitions());
  reply.mutable_version()->set_site(context.site);
  reply.mutable_version()->clear_partition_runs();
  *reply.mutable_schema() = site.schema;
  reply.set_is_retired(site.is_retired);
  reply.set_next_append_name(get_next_append_name(site));
}

}  // namespace

// Exclusive access to the planned state.
class CatalogLeader::Decision {
 public:
  explicit Decision(CatalogLeader& leader) : leader_(leader), planned_(leader.planned_.lock()) {}

  [[nodiscard]] const CatalogState& get_state() const { return planned_->state; }
  [[nodiscard]] bool has_appended() const { return has_appended_; }

  // Of an entry that includes the planned state, as far as the decision has read it.
  [[nodiscard]] proto::LogPosition get_position() const {
    if (earlier_position_) return *earlier_position_;
    return std::ranges::max(planned_->position, leader_.log_.get_committed_position(), {}, &proto::LogPosition::index);
  }

  // Declares that the decision has read only this site and the jobs, so that it need not wait for other sites' entries.
  void limit_to_site(const RequestContext& context) {
    const auto queue = leader_.queue_.lock();
    const proto::LogPosition committed = leader_.log_.get_committed_position();
    const auto is_at_site = [&](const proto::SiteChange& change) {
      return change.site() == context.site && change.dataset() == context.dataset;
    };
    for (const auto& [index, entry, attachments] : *queue) {
      if (index <= committed.index()) continue;
      if (!entry.job_changes().empty() || !entry.dataset_changes().empty() ||
          std::ranges::any_of(entry.site_changes(), is_at_site))
        return;
    }
    earlier_position_ = committed;
  }

  // The caller claims nothing about the catalog.
  void skip_commit_wait() { earlier_position_.emplace(); }

  // Does nothing with an empty entry.
  void append_entry(proto::CatalogEntry planned_entry) {
    std::vector<SharedBytes> attachments = detach_file_lists(planned_entry);
    std::string payload = planned_entry.SerializeAsString();
    if (payload.empty()) return;
    // An entry that a later leader could not parse, such as one with invalid UTF-8, must never be stored.
    auto entry = parse_message<proto::CatalogEntry>(payload);
    planned_->position =
        leader_.log_.append_entry({std::move(payload), attachments, list_unused_attachments(planned_->state, entry)});
    has_appended_ = true;
    planned_->state.apply_entry(planned_->position.index(), entry, attachments);
    leader_.queue_.lock()->emplace_back(planned_->position.index(), std::move(entry), std::move(attachments));
  }

 private:
  CatalogLeader& leader_;
  Locked<PlannedState> planned_;
  bool has_appended_ = false;
  std::optional<proto::LogPosition> earlier_position_;
};

CatalogLeader::CatalogLeader(CatalogLog& log) : log_(log) {
  const auto planned = planned_.lock();
  const auto committed = committed_.lock();
  log_.replay_entries([&](std::uint64_t index, const LogPayload& payload) {
    const auto entry = parse_message<proto::CatalogEntry>(payload.bytes);
    planned->state.apply_entry(index, entry, payload.attachments);
    committed->apply_entry(index, entry, payload.attachments);
  });
}

Locked<const CatalogState> CatalogLeader::read_state() {
  {
    const auto committed = committed_.lock();
    const std::uint64_t committed_index = log_.get_committed_position().index();
    for (const auto queue = queue_.lock(); !queue->empty() && queue->front().index <= committed_index;
         queue->pop_front()) {
      committed->apply_entry(queue->front().index, queue->front().entry, queue->front().attachments);
    }
  }
  return std::as_const(committed_).lock();
}

std::exception_ptr CatalogLeader::make_decision(const std::function<void(Decision&)>& decide, bool allows_old_state,
                                                CommitWait& wait) {
  std::exception_ptr refusal;
  Decision decision(*this);
  try {
    decide(decision);
  } catch (const Error& error) {
    // These claim nothing about the catalog.
    if (error.get_code() == ErrorCode::kUnavailable || error.get_code() == ErrorCode::kResourceExhausted)
      return std::current_exception();
    refusal = std::current_exception();
  }
  wait.index = std::max(wait.index, decision.get_position().index());
  wait.needs_confirmation |= !decision.has_appended() && (!allows_old_state || refusal);
  return refusal;
}

void CatalogLeader::wait_for_outcomes(const CommitWait& wait) {
  if (wait.needs_confirmation) log_.confirm_leadership();
  log_.wait_for_commit(wait.index);
  std::ignore = read_state();
}

void CatalogLeader::run_decision(const std::function<void(Decision&)>& decide, bool allows_old_state) {
  CommitWait wait;
  const std::exception_ptr refusal = make_decision(decide, allows_old_state, wait);
  wait_for_outcomes(wait);
  if (refusal) std::rethrow_exception(refusal);
}

void CatalogLeader::commit_entry(const Planner& plan) {
  run_decision([&](Decision& decision) { decision.append_entry(plan(decision.get_state())); });
}

proto::CatalogReply CatalogLeader::decide_request(Decision& decision, const RequestContext& context,
                                                  const proto::CatalogRequest& request) {
  proto::CatalogReply reply;
  const CatalogState& state = decision.get_state();
  const proto::DiskListing& listing = request.listing();
  if (!log_.has_position(listing.watermark())) throw make_watermark_error(context.holder, listing.watermark());
  check_objects_decided(get_request_site(state, context), context, listing);
  if (request.is_waiting()) {
    proto::CatalogEntry entry;
    entry.add_site_changes()->set_dataset(context.dataset);
    entry.mutable_site_changes(0)->set_site(context.site);
    decision.append_entry(entry);
  }
  if (request.has_command()) {
    decision.append_entry(plan_command(state, context, request));
    *reply.mutable_outcome() = describe_outcome(state, context, request.command());
  }
  if (!request.copies().empty()) decision.append_entry(plan_copy_binding(state, context, request));
  decision.append_entry(plan_transfer_recovery(state, context, request));
  decision.append_entry(plan_imported_checksums(state, context, request.checksums()));
  if (request.has_listing() && reply.outcome().required_name().empty()) {
    const auto compare_listing = [&] {
      return compare_disk(get_request_site(state, context), context.holder, listing);
    };
    const DiskComparison disk = compare_listing();
    const std::uint64_t compared_index = state.get_index();
    decision.append_entry(plan_synchronization(state, context, listing, disk));
    if (request.is_confirmation() && !request.has_command()) {
      decision.skip_commit_wait();
      return reply;
    }
    describe_synchronization(state, context, listing, state.get_index() == compared_index ? disk : compare_listing(),
                             reply);
    if (listing.is_locked()) request_imported_checksums(state, context, disk, reply);
  }
  if (can_read_old_state(request) && !decision.has_appended()) decision.limit_to_site(context);
  describe_site(get_request_site(state, context), context, reply);
  if (const auto& settings = state.get_dataset(context.dataset).copy_settings; settings.copy_count() > 0) {
    *reply.mutable_copy_settings() = settings;
  }
  *reply.mutable_position() = decision.get_position();
  return reply;
}

proto::CatalogReply CatalogLeader::handle_request(const RequestContext& context, const proto::CatalogRequest& request) {
  proto::CatalogReply reply;
  run_decision([&](Decision& decision) { reply = decide_request(decision, context, request); },
               can_read_old_state(request));
  return reply;
}

std::vector<std::exception_ptr> CatalogLeader::handle_requests(std::span<const RequestContext> contexts,
                                                               const proto::CatalogRequest& request) {
  std::vector<std::exception_ptr> refusals;
  CommitWait wait;
  for (const RequestContext& context : contexts) {
    refusals.push_back(make_decision([&](Decision& decision) { decide_request(decision, context, request); },
                                     can_read_old_state(request), wait));
  }
  wait_for_outcomes(wait);
  return refusals;
}

void CatalogLeader::check_watermark(const proto::LogPosition& watermark, const std::string& holder) {
  if (log_.has_position(watermark)) return;
  log_.confirm_leadership();
  throw make_watermark_error(holder, watermark);
}

}  // namespace coreset
