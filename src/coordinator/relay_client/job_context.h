#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "proto/job.pb.h"

namespace coreset {

// Read access to the named byte strings that the job store holds for one job. Thread-safe.
class BlobReader {
 public:
  virtual ~BlobReader() = default;

  // Returns nothing if `key` was never stored. Throws kDataLoss if the blob's checksum does not match.
  [[nodiscard]] virtual std::optional<std::string> load_blob(const std::string& key) = 0;
};

// What a running job needs from the coordinator that hosts it. Thread-safe.
class JobContext : public BlobReader {
 public:
  // Stores or replaces a blob, durably before it returns. Throws kFenced if this coordinator has lost its lease.
  virtual void store_blob(const std::string& key, std::string_view value) = 0;

  // Returns the earlier jobs whose coreset rows this one may reuse, in order of preference. No result depends on them.
  [[nodiscard]] virtual std::vector<std::unique_ptr<BlobReader>> open_cached_jobs() { return {}; }
};

// The done job on which another job builds.
struct SourceJob {
  proto::JobResult result;
  Float64Matrix centers;
  // The job that stored the coreset.
  std::string coreset_job_id;
  BlobReader& coreset_blobs;
};

// Each pointer is null if the job's parameters name no such source.
struct JobSources {
  // The centers of an assign job, or the coreset of a recluster job.
  const SourceJob* source = nullptr;
  const SourceJob* warm_start = nullptr;
  const SourceJob* comparison = nullptr;
  // Whether `warm_start` had the same rows and parameters, so that its centers are the result.
  bool is_warm_start_final = false;
};

}  // namespace coreset
