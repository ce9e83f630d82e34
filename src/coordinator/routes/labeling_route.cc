#include "coordinator/routes/labeling_route.h"

#include <algorithm>

#include "coordinator/admission/pinned_versions.h"
#include "coordinator/results/job_blobs.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/routes/copy_routes.h"
#include "coordinator/steps/assign_step.h"

namespace coreset {

HttpResponse get_labeling_input(const Call& call) {
  const proto::JobRecord record = call.get_done_job();
  const proto::JobParameters& parameters = record.specification().parameters();
  const std::string& site_name = call.parameters.at("site");
  if (!can_hold_site(call, parameters.dataset(), site_name)) {
    call.context.caller.check_permission(Audience::kHolder, call.parameters);
  }
  const auto& versions = record.versions().versions();
  const auto version = std::ranges::find(versions, site_name, &proto::SiteVersion::site);
  // Only a site that the job labeled may receive its centers.
  if (parameters.kind() != proto::JOB_KIND_ASSIGN || version == versions.end() || version->row_count() == 0) {
    throw Error(ErrorCode::kNotFound, "job_id={} labeled no rows of site={}", call.get_job_id(), site_name);
  }
  proto::VersionList pinned;
  *pinned.add_versions() = *version;
  {
    const auto state = call.read_catalog();
    pinned = apply_pin(*state, call.get_job_id(), pinned);
    // The holder may not have applied a purge yet.
    list_live_partitions(state->get_dataset(parameters.dataset()), pinned.versions(0));
  }
  JobBlobs blobs({call.context.leadership.term, &call.get_store()}, call.get_job_id());
  return make_response(
      "application/x-protobuf",
      make_labeling_input(record, load_centers(blobs, record.result()), pinned.versions(0)).SerializeAsString());
}

}  // namespace coreset
