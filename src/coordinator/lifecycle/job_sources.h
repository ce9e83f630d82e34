#pragma once

#include <list>
#include <stop_token>
#include <string>
#include <vector>

#include "coordinator/lifecycle/stored_job_context.h"

namespace coreset {

// The blob with a client's centers, in the rows' original units. It stays with the result, for reruns.
inline constexpr const char* kInitialCentersKey = "initial_centers";

// The blob with their column names, for a job whose rows arrive after its submission.
inline constexpr const char* kInitialFeatureNamesKey = "initial_feature_names";

[[nodiscard]] std::string encode_initial_feature_names(const std::vector<std::string>& names);

// Returns the name of the vector column, or else those of the features.
[[nodiscard]] std::vector<std::string> list_feature_columns(const proto::DatasetSchema& schema);

// Returns the centers' blob. Throws kInvalidArgument unless `centers` has 1 to `k` finite rows.
[[nodiscard]] std::string encode_initial_centers(Float64MatrixView centers, std::uint32_t k,
                                                 std::span<const std::uint32_t> erased_ids = {});

struct DecodedCenters {
  Float64Matrix centers;
  std::vector<std::uint32_t> erased_ids;  // As in SourceJob.
};

[[nodiscard]] DecodedCenters decode_initial_centers(const std::string& blob);

// Loads and owns what a job takes from earlier jobs and from its client. Not thread-safe.
class LoadedSources {
 public:
  // `context` is that of `record`, whose versions are pinned. The references must outlive the object. Throws
  // kInvalidArgument if the centers do not fit the pinned rows.
  LoadedSources(JobStore& store, Runtime& runtime, StoredJobContext& context, const proto::JobRecord& record,
                std::stop_token stop_token);

  [[nodiscard]] const JobSources& get_sources() const { return sources_; }

 private:
  proto::JobRecord load_record(const std::string& job_id);
  const SourceJob* load_job(const proto::JobRecord& record);
  const SourceJob* load_initial_centers(std::uint32_t dimension);

  JobStore& store_;
  Runtime& runtime_;
  StoredJobContext& context_;
  std::stop_token stop_token_;
  std::list<StoredJobContext> contexts_;
  std::list<SourceJob> jobs_;
  JobSources sources_;
};

}  // namespace coreset
