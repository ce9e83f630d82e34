#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "formats/row_source.h"
#include "proto/job.pb.h"
#include "rpc/cluster_config.h"

namespace coreset {

// Few enough that the fault-free results can be cached.
inline constexpr std::uint32_t kWorkloadCount = 30;

// How every relay's reported cost is altered in refinement, so that the estimated error exceeds epsilon.
enum class MomentFault : std::uint8_t {
  kNone,
  kLowCost,         // A larger coreset holds epsilon.
  kNegligibleCost,  // No coreset of sampled rows does.
};

// A cluster, its rows and a job.
struct Workload {
  // The catalog log names the job store's path, although SimulatedCluster keeps the store in memory.
  ClusterConfig config{.job_store = {.sqlite_path = "/simulation/jobs.sqlite"}};
  proto::JobParameters parameters;
  std::uint32_t dimension = 0;
  std::uint32_t index = 0;
  // Added to every value of the even clusters, and subtracted from those of the odd ones.
  std::int64_t value_offset = 0;
  // The range of a row's noise in each column. That of an outlier is 60.
  double inlier_spread = 1;
  // The rows that each site holds at the start, in two versions. A site may have none.
  std::map<std::string, std::uint64_t> row_counts;
  // Of each version. With 0, a version is one unnamed partition.
  std::uint32_t partition_count = 0;
  // The site to which a third version may be added.
  std::string ingest_site;
  MomentFault moment_fault = MomentFault::kNone;

  [[nodiscard]] std::uint64_t get_added_row_count(const std::string& site, std::uint64_t version) const;
  // Describes the rows that `version` adds, for open_workload_rows.
  [[nodiscard]] std::string describe_rows(const std::string& site, std::uint64_t version,
                                          std::uint64_t row_count) const;
};

// One workload in three is small enough to travel exactly. The others need a residual-coded coreset, refinement and
// calibration, and a quarter of those a modulo-coded reservoir. Some standardize or normalize their rows, and the last
// six have an offset at which centers need float64.
[[nodiscard]] Workload make_workload(std::uint32_t index, MomentFault moment_fault = MomentFault::kNone);

inline constexpr std::uint32_t kPartitionedWorkloadCount = 3;

// Has enough rows and partitions for a provisional coreset.
[[nodiscard]] Workload make_partitioned_workload(std::uint32_t index);

// A RowSourceFactory: uniform clusters, with duplicates and far outliers.
[[nodiscard]] std::unique_ptr<RowSource> open_workload_rows(std::string_view description);

}  // namespace coreset
