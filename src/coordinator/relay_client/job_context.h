#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "job_store/blob_reader.h"
#include "proto/job.pb.h"

namespace coreset {

// What a running job needs from the coordinator that hosts it. Thread-safe.
class JobContext : public BlobReader {
 public:
  // Stores or replaces blobs, atomically and durably. Throws kFenced if this coordinator has lost its lease.
  virtual void store_blobs(const std::map<std::string, std::string_view>& blobs) = 0;
  void store_blob(const std::string& key, std::string_view value) { store_blobs({{key, value}}); }

  // Gives this job each blob of JobSources::plan_source that has one of `keys`, unless it has that key already, without
  // copying or verifying it. Returns those of `keys` that the job then has. Atomic and durable. Neither job can change
  // the other's blob afterwards. Links nothing unless JobSources::can_reuse_rows.
  virtual std::set<std::string> link_blobs(const std::vector<std::string>& keys) = 0;

  // Throws kResourceExhausted if the job store is known to lack the space for `size_bytes` of further blobs.
  virtual void check_free_space(std::uint64_t /*size_bytes*/) {}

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
  // In ascending order, the IDs whose centers were erased with their job. Their rows of `centers` name no segment.
  std::vector<std::uint32_t> erased_ids;
};

// Each pointer is null if the job's parameters name no such source.
struct JobSources {
  // The centers of an assign job, or the coreset of a recluster job.
  const SourceJob* source = nullptr;
  const SourceJob* warm_start = nullptr;
  const SourceJob* comparison = nullptr;
  // Whether `warm_start` had the same rows and parameters, so that its centers are the result.
  bool is_warm_start_final = false;
  // Equals `warm_start` if the job may inherit its plan: it is a cluster job with the same dataset, k,
  // epsilon, seed, metric, scaling and algorithm version, and no row from which its state derives was purged. A
  // restarted job decides the same, and a rerun as its original did.
  const SourceJob* plan_source = nullptr;
  // False in a rerun, which uses no stored part and no relay's store.
  bool can_reuse_rows = false;
  // For SliceOwner. 0 unless can_reuse_rows.
  std::uint64_t pin_index = 0;
};

}  // namespace coreset
