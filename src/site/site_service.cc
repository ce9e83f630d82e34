#include "site/site_service.h"

#include <mutex>

#include "base/message.h"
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

}  // namespace

struct SiteService::State {
  proto::SiteReply pin_version(const proto::SiteRequest& request) {
    const proto::PinRequest& pin = request.pin();
    check_argument(pin.required_size() == 1 && pin.required(0).site() == site_name,
                   "cannot pin job_id={}: the request is not addressed to site={}", request.job_id(), site_name);
    const std::lock_guard lock(pin_mutex);
    sessions.check_not_released(request.job_id(), request.epoch());
    proto::SiteVersion version = wait_on_error(ErrorCode::kDataLoss, [&] {
      for (const proto::SiteVersion& recorded : pin.recorded()) {
        store.check_not_discarded(pin.dataset(), pin.required(0), recorded);
      }
      return store.pin_version(request.job_id(), pin.dataset(), &pin.required(0), pin.is_rerun());
    });
    version.set_site(site_name);
    proto::SiteReply reply;
    reply.set_payload(version.SerializeAsString());
    return reply;
  }

  proto::SiteReply release_job(const proto::SiteRequest& request) {
    if (const auto session = sessions.release_session(request.job_id(), request.epoch())) session->cancel_scans();
    const std::lock_guard lock(pin_mutex);
    if (request.release().release_pins()) {
      store.locate_labels().remove_labels(request.job_id());
      store.release_pin(request.job_id(), request.release().dataset());
    }
    proto::SiteReply reply;
    reply.set_payload("");
    return reply;
  }

  proto::SiteReply dispatch_request(const proto::SiteRequest& request) {
    store.check_epoch(request.epoch());
    if (request.has_pin()) return pin_version(request);
    if (request.has_release()) return release_job(request);
    const auto open_snapshot = [&] { return store.open_snapshot(request.setup().dataset(), request.version()); };
    const auto session = sessions.open_session(request.job_id(), request.epoch(), [&] {
      return std::make_shared<SiteSession>(store, wait_on_error(ErrorCode::kDataLoss, open_snapshot));
    });
    return session->handle_request(request);
  }

  std::string site_name;
  SegmentStore& store;
  SessionTable<SiteSession> sessions;
  std::mutex pin_mutex;  // Keeps a pin in progress from following its release.
};

SiteService::SiteService(std::string site_name, SegmentStore& store, Runtime& runtime)
    : state_(new State{std::move(site_name), store, SessionTable<SiteSession>(runtime)}) {}

SiteService::~SiteService() = default;

std::vector<std::string> SiteService::list_session_job_ids() const { return state_->sessions.list_job_ids(); }

std::string SiteService::handle_request(std::string_view request) {
  return wait_on_error(ErrorCode::kResourceExhausted, [&] {
    return state_->dispatch_request(parse_message<proto::SiteRequest>(request)).SerializeAsString();
  });
}

}  // namespace coreset
