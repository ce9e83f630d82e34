#pragma once

#include <cstdint>
#include <vector>

#include "coordinator/relay_client/region_client.h"
#include "proto/job_record.pb.h"

namespace coreset {

// The blob with an assign job's StoredProfile.
inline constexpr const char* kProfileKey = "profile";
inline constexpr std::uint32_t kProfileFormatVersion = 1;

// `record` is a done assign job, and has `centers` and `version`.
[[nodiscard]] proto::LabelingInput make_labeling_input(const proto::JobRecord& record, const Float64Matrix& centers,
                                                       const proto::SiteVersion& version);

// Sends the centers of `sources` to the sites, which label their rows, and stores the segment profile. `setups` has one
// entry, with at least one site, for each of `regions`, whose logs are empty.
[[nodiscard]] proto::JobResult assign_rows(JobOperation& operation, const RegionClients& regions,
                                           const std::vector<proto::RegionSetup>& setups, const JobSources& sources);

}  // namespace coreset
