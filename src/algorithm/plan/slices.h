#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "proto/plan.pb.h"
#include "proto/setup.pb.h"

// Divides each region's partitions into slices, which change as little as possible from one job to the next.
namespace coreset {

// A day of a window of weeks is a slice by itself, and a region has at most 129 slices.
inline constexpr double kMinSliceShare = 1.0 / 64;

struct PinnedPartition {
  std::string name;
  std::string digest;
  std::uint32_t number = 0;
  std::uint64_t row_count = 0;
  double weight = 0;
};

struct SitePartitions {
  std::string site;
  // Those with rows, in byte order of their names.
  std::vector<PinnedPartition> partitions;
};

struct RegionPartitions {
  std::string region;
  std::vector<SitePartitions> sites;  // In the order of RegionSetup.versions.
};

struct SliceSummary {
  std::string digest;
  // The share of the job's weight that arrived after the slice: by job, then by partition name, over all regions.
  double age = 0;
  double weight = 0;
  // Whether the earlier job had a slice with this digest.
  bool is_inherited = false;
};

// All three members list the same slices, the oldest first.
struct RegionSlices {
  std::vector<SliceSummary> summaries;
  proto::SliceList list;
  proto::StoredRegionSlices stored;
};

// Keeps the slices of `earlier`, which is empty or has an entry for each of `regions`, without the partitions that are
// gone. Groups the other partitions by name. Then joins neighbors that have at most `min_share` of their region's rows
// together.
[[nodiscard]] std::vector<RegionSlices> divide_into_slices(std::span<const RegionPartitions> regions,
                                                           std::span<const proto::StoredRegionSlices> earlier,
                                                           double min_share);

// Returns the share of the weight of `regions` that is in partitions which `earlier` lacks.
[[nodiscard]] double compute_new_weight_share(std::span<const RegionPartitions> regions,
                                              std::span<const proto::StoredRegionSlices> earlier);

}  // namespace coreset
