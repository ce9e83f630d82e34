// The defaults of a job's parameters, and the values that the API derives from them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "proto/job_record.pb.h"

namespace coreset {

inline constexpr std::string_view kDefaultDataset = "default";
inline constexpr std::uint32_t kDefaultSiteTimeoutSeconds = 300;

struct EstimateOptions {
  // Of each link between regions.
  double link_mbit = 20;
  double link_rtt_ms = 150;
  // These replace the recorded values. A given row count is divided equally among the sites.
  std::optional<std::uint64_t> row_count;
  std::optional<std::uint32_t> dimension;
};

// Throws kInvalidArgument unless `value` is non-empty UTF-8 without control characters and of a name's size.
void validate_name(std::string_view parameter, std::string_view value);

// Throws kInvalidArgument if the options that transform the rows contradict each other.
void validate_transform(const proto::JobParameters& parameters);

// Return the warm start that the client named, and the job whose centers it uses. Both are empty for a cold job.
[[nodiscard]] const std::string& get_warm_start_job_id(const proto::JobParameters& parameters);
[[nodiscard]] const std::string& get_start_job_id(const proto::JobRecord& record);

}  // namespace coreset
