#include "api/job_parameters.h"

#include "base/error.h"
#include "rpc/node_name.h"

namespace coreset {

void validate_name(std::string_view parameter, std::string_view value) {
  check_argument(!value.empty() && value.size() <= kMaxNameSizeBytes, "{} has size_bytes={}, expected 1 to {}",
                 parameter, value.size(), kMaxNameSizeBytes);
  const std::string escaped = escape_name(value);
  check_argument(escaped == value, "{}={}: expected UTF-8 text without control characters", parameter, escaped);
}

void validate_transform(const proto::JobParameters& parameters) {
  check_argument(parameters.is_cosine() || !parameters.should_skip_zero_vectors(),
                 "skip_zero_vectors=true with metric=euclidean, expected metric=cosine");
}

const std::string& get_warm_start_job_id(const proto::JobParameters& parameters) {
  return parameters.kind() == proto::JOB_KIND_CLUSTER ? parameters.source_job_id() : parameters.warm_start_job_id();
}

const std::string& get_start_job_id(const proto::JobRecord& record) {
  return record.start_job_id().empty() ? get_warm_start_job_id(record.specification().parameters())
                                       : record.start_job_id();
}

}  // namespace coreset
