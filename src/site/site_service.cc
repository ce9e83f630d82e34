#include "site/site_service.h"

#include <exception>
#include <map>
#include <mutex>

#include "base/hash.h"
#include "base/message.h"
#include "base/task_context.h"
#include "rpc/request_log.h"
#include "rpc/session_table.h"
#include "site/copy_handler.h"
#include "site/mark_witness.h"
#include "site/operation_runner.h"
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

// One job's sessions at this node, one for each site that the node has served. Thread-safe.
class JobSessions {
 public:
  std::shared_ptr<SiteSession> open_session(const SegmentStore& node_store, const proto::SiteRequest& request,
                                            const CatalogClientFactory& open_catalog, SeedCache& seed_cache) {
    const std::scoped_lock lock(mutex_);
    const std::string& site = request.version().site();
    if (!entries_.contains(site))
      entries_.emplace(site, std::make_shared<Entry>(node_store, request, open_catalog, seed_cache));
    const std::shared_ptr<Entry>& entry = entries_.at(site);
    if (stop_source_.stop_requested()) entry->session.cancel_scans();
    return {entry, &entry->session};
  }

  // The next request chooses the site's objects again.
  void close_session(const std::string& site) {
    const std::scoped_lock lock(mutex_);
    entries_.erase(site);
  }

  // All of a job's requests share one, since one may wait for the work of another.
  [[nodiscard]] TaskContext get_task_context() const { return {stop_source_.get_token(), progress_}; }

  void cancel_scans() {
    stop_source_.request_stop();
    const std::scoped_lock lock(mutex_);
    for (auto& [site, entry] : entries_) entry->session.cancel_scans();
  }

 private:
  struct Entry {
    Entry(const SegmentStore& node_store, const proto::SiteRequest& request, const CatalogClientFactory& open_catalog,
          SeedCache& seed_cache)
        : store(node_store.locate_site(request.version().site())),
          session(store,
                  wait_on_error(
                      ErrorCode::kDataLoss,
                      [&] { return store.open_snapshot(request.setup().dataset(), request.version(), open_catalog); }),
                  seed_cache) {}

    SegmentStore store;
    SiteSession session;
  };

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;
  std::stop_source stop_source_;
  std::shared_ptr<ProgressCounter> progress_ = std::make_shared<ProgressCounter>();
};

}  // namespace

struct SiteService::State {
  proto::SiteReply check_pin(const proto::SiteRequest& request) {
    const proto::PinRequest& pin = request.pin();
    check_argument(pin.required_size() == 1, "cannot pin job_id={}: version_count={}, expected 1", request.job_id(),
                   pin.required_size());
    if (!request.job_id().empty()) sessions.check_not_released(request.job_id(), request.epoch());
    const proto::SiteVersion& selection = pin.required(0);
    proto::SiteVersion version;
    *version.mutable_watermark() = wait_on_error(ErrorCode::kDataLoss, [&] {
      return store.locate_site(selection.site()).check_selection(pin.dataset(), selection, open_catalog);
    });
    version.set_site(selection.site());
    version.add_holders(store.get_site());
    proto::SiteReply reply;
    reply.set_payload(version.SerializeAsString());
    return reply;
  }

  void release_job(const proto::SiteRequest& request) {
    if (const auto session = sessions.release_session(request.job_id(), request.epoch())) session->cancel_scans();
    if (request.release().has_retention()) {
      const proto::CacheRetention& retention = request.release().retention();
      entry_cache.apply_retention(retention);
      seed_cache.apply_retention(
          [&](const std::string& job_id) { return are_entries_retained(retention, compute_checksum(job_id)); });
    }
    if (request.release().release_pins()) store.remove_job_labels(request.job_id());
  }

  void synchronize_sites(const proto::ReleaseRequest& request) {
    const std::string& dataset = request.dataset();
    // One site's failure must not block the purges of the others.
    std::exception_ptr failure;
    proto::CatalogRequest additions;
    additions.mutable_listing()->set_is_disk_verified(true);
    for (const std::string& site : request.collected_sites()) {
      try {
        if (store.locate_site(site).try_synchronize_dataset(dataset, *open_catalog(dataset, site), additions)) continue;
        throw Error(ErrorCode::kUnavailable,
                    "cannot synchronize dataset={:?} of site={}: another process is writing it", dataset, site);
      } catch (const Error&) {
        failure = std::current_exception();
      }
    }
    if (failure) std::rethrow_exception(failure);
  }

  proto::SiteReply dispatch_request(const proto::SiteRequest& request) {
    const RequestLog log(request.job_id(), request);
    store.check_owner();
    store.check_epoch(request.epoch());
    if (request.has_pin()) return check_pin(request);
    if (request.has_site_operation()) {
      check_argument(operations != nullptr, "this site runs no operations");
      proto::SiteReply reply;
      reply.set_payload(operations->poll_operation(parse_message<proto::SiteOperation>(request.site_operation()))
                            .SerializeAsString());
      return reply;
    }
    if (request.has_copy_request()) {
      proto::SiteReply reply;
      reply.set_payload(
          copies.handle_request(parse_message<proto::CopyRequest>(request.copy_request())).SerializeAsString());
      return reply;
    }
    if (request.has_release()) {
      if (request.release().collected_sites().empty()) {
        release_job(request);
      } else {
        synchronize_sites(request.release());
      }
      proto::SiteReply reply;
      reply.set_payload("");
      return reply;
    }
    const auto job =
        sessions.open_session(request.job_id(), request.epoch(), [] { return std::make_shared<JobSessions>(); });
    const TaskScope scope(job->get_task_context());
    try {
      return job->open_session(store, request, open_catalog, seed_cache)->handle_request(request, entry_cache);
    } catch (const Error& error) {
      if (scrubber == nullptr || error.get_code() != ErrorCode::kDataLoss) throw;
      const HeldDataset held{request.setup().dataset(), request.version().site()};
      const auto view = read_site_view(store.locate_site(held.site).locate_dataset(held.dataset));
      if (!view || !view->has_copy_settings()) throw;
      scrubber->request_verification(held);
      job->close_session(held.site);
      throw Error(ErrorCode::kUnavailable, "{}; waiting for its repair from another copy", error.what());
    }
  }

  SegmentStore& store;
  CatalogClientFactory open_catalog;
  OperationRunner* operations;
  Scrubber* scrubber;
  CopyHandler copies;
  SessionTable<JobSessions> sessions;
  EntryCache entry_cache{std::size_t{16} << 20};
  SeedCache seed_cache;
  MarkWitness witness;
};

SiteService::SiteService(SegmentStore& store, Runtime& runtime, CatalogClientFactory open_catalog,
                         OperationRunner* operations, Scrubber* scrubber)
    : state_(new State{store, open_catalog, operations, scrubber,
                       CopyHandler(store, runtime, std::move(open_catalog), scrubber),
                       SessionTable<JobSessions>(runtime)}) {}

SiteService::~SiteService() = default;

std::vector<std::string> SiteService::list_session_job_ids() const { return state_->sessions.list_job_ids(); }

void SiteService::expire_sessions() {
  state_->sessions.expire_sessions();
  state_->copies.expire_transfers();
}

std::string SiteService::handle_request(std::string_view request) {
  return wait_on_error(ErrorCode::kResourceExhausted, [&] {
    const auto message = parse_message<proto::SiteRequest>(request);
    const proto::SiteReply marks = state_->witness.exchange_marks(message);
    proto::SiteReply reply = state_->dispatch_request(message);
    reply.MergeFrom(marks);
    return reply.SerializeAsString();
  });
}

}  // namespace coreset
