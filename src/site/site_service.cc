#include "site/site_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <ranges>

#include "algorithm/plan/message_bounds.h"
#include "base/message.h"
#include "base/task_context.h"
#include "rpc/session_table.h"
#include "site/site_session.h"

namespace coreset {
namespace {

// Runs `operation` and turns errors with `code`, which an operator can resolve, into kUnavailable so that the job
// waits.
template <typename Operation>
auto wait_on_error(ErrorCode code, const Operation& operation) {
  try {
    return operation();
  } catch (const Error& error) {
    if (error.get_code() != code) throw;
    throw Error(ErrorCode::kUnavailable, "{}", error.what());
  }
}

// Whether `node` may never have had `selection`, while another of its holders is known to have had it.
bool is_optional_holder(const proto::SiteVersion& selection, const std::string& node) {
  const auto is_confirmed = [&](const std::string& holder) {
    return !std::ranges::contains(selection.unconfirmed_holders(), holder);
  };
  return !is_confirmed(node) && std::ranges::any_of(selection.holders(), is_confirmed);
}

// One job's sessions at this node, one for each site that the node has served. Thread-safe.
class JobSessions {
 public:
  // The session is valid while this object lives.
  SiteSession& open_session(const SegmentStore& node_store, const proto::SiteRequest& request) {
    const std::scoped_lock lock(mutex_);
    SiteSession& session = entries_.try_emplace(request.version().site(), node_store, request).first->second.session;
    if (stop_source_.stop_requested()) session.cancel_scans();
    return session;
  }

  // All of a job's requests share one, since one may wait for the work of another.
  [[nodiscard]] TaskContext get_task_context() const { return {stop_source_.get_token(), progress_}; }

  void cancel_scans() {
    stop_source_.request_stop();
    const std::scoped_lock lock(mutex_);
    for (auto& [site, entry] : entries_) entry.session.cancel_scans();
  }

 private:
  struct Entry {
    Entry(const SegmentStore& node_store, const proto::SiteRequest& request)
        : store(node_store.locate_site(request.version().site())),
          session(store, wait_on_error(ErrorCode::kDataLoss, [&] {
                    return store.open_snapshot(request.setup().dataset(), request.version());
                  })) {}

    SegmentStore store;
    SiteSession session;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::stop_source stop_source_;
  std::shared_ptr<ProgressCounter> progress_ = std::make_shared<ProgressCounter>();
};

}  // namespace

struct SiteService::State {
  proto::SiteReply pin_version(const proto::SiteRequest& request) {
    const proto::PinRequest& pin = request.pin();
    check_argument(pin.required_size() == 1, "cannot pin job_id={}: version_count={}, expected 1", request.job_id(),
                   pin.required_size());
    const std::lock_guard lock(pin_mutex);
    sessions.check_not_released(request.job_id(), request.epoch());
    proto::SiteReply reply;
    proto::SiteVersion selection = pin.required(0);
    if (pin.has_previous_replica_site()) {
      const std::vector<std::string> sites = store.list_replica_sites();
      const auto next_site = std::ranges::upper_bound(sites, pin.previous_replica_site());
      if (next_site == sites.end()) {
        reply.set_payload("");
        return reply;
      }
      selection.set_site(*next_site);
    }
    proto::SiteVersion version = wait_on_error(ErrorCode::kDataLoss, [&] {
      try {
        return store.locate_site(selection.site())
            .pin_version(request.job_id(), pin.dataset(), selection, request.epoch());
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kDataLoss || !is_optional_holder(selection, store.get_site())) throw;
        throw Error(ErrorCode::kNotFound,
                    "version={} of dataset={:?} was replaced or dropped, and node={} has no usable copy of it; submit "
                    "a new job",
                    selection.version(), pin.dataset(), store.get_site());
      }
    });
    const auto checked = std::ranges::find(pin.checked_epochs(), store.get_site(), &proto::CheckedEpoch::holder);
    const std::uint64_t checked_epoch = checked == pin.checked_epochs().end() ? 0 : checked->epoch();
    for (const proto::PinnedJob& job :
         store.record_job(request.job_id(), request.epoch(), checked_epoch) | std::views::take(kMaxPreviousJobCount)) {
      *version.add_previous_jobs() = job;
    }
    version.set_site(selection.site());
    version.add_holders(store.get_site());
    reply.set_payload(version.SerializeAsString());
    return reply;
  }

  proto::SiteReply release_job(const proto::SiteRequest& request) {
    if (const auto session = sessions.release_session(request.job_id(), request.epoch())) session->cancel_scans();
    const std::lock_guard lock(pin_mutex);
    if (request.release().release_pins()) {
      std::vector<std::string> sites = store.list_replica_sites();
      sites.push_back(store.get_site());
      for (const std::string& site : sites) {
        SegmentStore site_store = store.locate_site(site);
        site_store.locate_labels().remove_labels(request.job_id());
        site_store.release_pin(request.job_id(), request.release().dataset());
      }
    }
    proto::SiteReply reply;
    reply.set_payload("");
    return reply;
  }

  proto::SiteReply collect_dataset(const proto::ReleaseRequest& request) {
    const std::string& dataset = request.dataset();
    check_argument(open_registry != nullptr, "cannot collect dataset={:?}: the service has no RegistryFactory",
                   dataset);
    // One site's failure must not block the purges of the others.
    std::exception_ptr failure;
    for (const std::string& site : request.collected_sites()) {
      try {
        store.locate_site(site).collect_dataset(dataset, *open_registry(site, dataset));
      } catch (const Error& error) {
        // Each further site would wait as long for an unreachable coordinator.
        if (error.get_code() == ErrorCode::kUnavailable) throw;
        failure = std::current_exception();
      }
    }
    for (const std::string& site : request.candidate_sites()) {
      try {
        store.locate_site(site).restore_reservation(dataset, open_registry);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kPermissionDenied) throw;
        spdlog::warn("purges of site={} need `coreset site-collect` at this node: {}", site, error.what());
      }
    }
    if (failure) std::rethrow_exception(failure);
    proto::SiteReply reply;
    reply.set_payload("");
    return reply;
  }

  proto::SiteReply dispatch_request(const proto::SiteRequest& request) {
    store.check_epoch(request.epoch());
    if (request.has_pin()) return pin_version(request);
    if (request.release().collected_sites_size() + request.release().candidate_sites_size() > 0)
      return collect_dataset(request.release());
    if (request.has_release()) return release_job(request);
    const auto job =
        sessions.open_session(request.job_id(), request.epoch(), [] { return std::make_shared<JobSessions>(); });
    const TaskScope scope(job->get_task_context());
    return job->open_session(store, request).handle_request(request);
  }

  SegmentStore& store;
  RegistryFactory open_registry;
  SessionTable<JobSessions> sessions;
  std::mutex pin_mutex;  // Keeps a pin in progress from following its release.
};

SiteService::SiteService(SegmentStore& store, Runtime& runtime, RegistryFactory open_registry)
    : state_(new State{store, std::move(open_registry), SessionTable<JobSessions>(runtime)}) {}

SiteService::~SiteService() = default;

std::vector<std::string> SiteService::list_session_job_ids() const { return state_->sessions.list_job_ids(); }

void SiteService::expire_sessions() { state_->sessions.expire_sessions(); }

std::string SiteService::handle_request(std::string_view request) {
  return wait_on_error(ErrorCode::kResourceExhausted, [&] {
    return state_->dispatch_request(parse_message<proto::SiteRequest>(request)).SerializeAsString();
  });
}

}  // namespace coreset
