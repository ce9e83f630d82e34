// JobLifecycle's response to an operator who accepts a site's empty or older disk.
#include <algorithm>

#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/job_lifecycle.h"

namespace coreset {
namespace {

// Whether a store whose newest version is `newest` certainly lacks `version`.
bool is_discarded(const proto::SiteVersion& version, const proto::SiteVersion& newest) {
  return version.version() > 0 && (version.store_id() != newest.store_id() || version.version() > newest.version() ||
                                   (version.version() == newest.version() && version.digest() != newest.digest()));
}

}  // namespace

void JobLifecycle::accept_site_version(const std::string& dataset, const proto::SiteVersion& version) {
  const std::scoped_lock lock(write_mutex_);
  const proto::VersionList recorded = store_.get_catalog().list_site_versions(dataset);
  for (const proto::JobRecord& record : store_.list_unreleased_jobs()) {
    const proto::JobSpecification& specification = record.specification();
    const proto::JobParameters& parameters = specification.parameters();
    if (is_final_state(record.state()) || parameters.dataset() != dataset ||
        parameters.kind() == proto::JOB_KIND_RECLUSTER) {
      continue;
    }
    // A job that has not yet pinned must include the recorded version.
    const proto::VersionList required =
        record.has_versions() ? record.versions() : select_versions(specification, recorded);
    const auto entry = std::ranges::find(required.versions(), version.site(), &proto::SiteVersion::site);
    if (entry == required.versions().end() || !is_discarded(*entry, version)) continue;
    const proto::JobProgress progress = get_record(specification.job_id()).progress();
    write_record([&] {
      return store_.update_job(specification.job_id(), [&](proto::JobRecord& stored) {
        set_final_state(stored, proto::JOB_STATE_REFUSED, progress);
        stored.set_error_code(std::to_underlying(ErrorCode::kNotFound));
        stored.set_error_message(
            fmt::format("version={} of site={} was discarded by `coreset site-accept`; submit a new job",
                        entry->version(), version.site()));
      });
    });
  }
  // Last, so that a retry after a failure still finds the discarded record.
  store_.get_catalog().accept_site_version(dataset, version);
}

}  // namespace coreset
