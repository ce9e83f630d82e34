// The JSON forms of a job, its parameters and its report (docs/api.md).
#pragma once

#include <string>
#include <string_view>

#include "api/json_request.h"
#include "proto/job_record.pb.h"

namespace coreset {

// Such as "pinning".
[[nodiscard]] std::string get_state_name(proto::JobState state);
[[nodiscard]] std::string_view get_metric_name(const proto::JobParameters& parameters);

// From submit to the final state.
[[nodiscard]] double compute_job_seconds(const proto::JobRecord& record);

[[nodiscard]] Json encode_parameters(const proto::JobParameters& parameters);
[[nodiscard]] proto::JobParameters decode_parameters(const JsonRequest& request);
[[nodiscard]] Json encode_site_version(const proto::SiteVersion& version);
[[nodiscard]] Json encode_job(const proto::JobRecord& record);
// `record` must be done.
[[nodiscard]] Json encode_report(const proto::JobRecord& record);

}  // namespace coreset
