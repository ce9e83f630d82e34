#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "algorithm/reservoir/slice_reader.h"
#include "algorithm/sampling/pilot_fetch.h"
#include "algorithm/sampling/slice_fetch.h"
#include "proto/result.pb.h"

namespace coreset {

// What a relay's log says about its reservoir.
struct ReservoirInputs {
  proto::RegionSetup setup;
  SamplingLog log;
  proto::SliceList slices;
  // The centers from which the job that makes the plan starts. The first anchors are differences from them.
  proto::EncodedAnchors predictions;
  // Absent unless the plan is inherited.
  std::optional<proto::EncodedAnchors> anchors;
};

struct RegionSample {
  ReservoirInputs inputs;  // With the anchors.
  Matrix anchors;          // Empty if the reservoir of a new plan is.
  // Its origins are those of `directory` within the job.
  Reservoir reservoir;
  SampleDirectory directory;
  std::vector<std::string> slice_keys;  // In the SliceCache.
};

// The rows of a region's first slices.
struct PartialReservoir {
  Reservoir rows;
  double share = 0;  // Of the region's samples.
};

// Builds a region's reservoir: computes the anchors from a pilot unless they are inherited, and fetches the slices that
// the cache lacks. The result does not depend on the cache. Not thread-safe.
class ReservoirCollector {
 public:
  // `cache` must outlive the object.
  ReservoirCollector(ReservoirInputs inputs, SliceCache& cache);
  ReservoirCollector(const ReservoirCollector&) = delete;
  ReservoirCollector& operator=(const ReservoirCollector&) = delete;

  // If `sites` throws, the next call continues from what was received. After another exception the object is unusable.
  [[nodiscard]] proto::ReservoirSummary collect_reservoir(SiteChannel& sites, const proto::CollectRequest& request);

  // Does the part of collect_reservoir that the first `slice_count` slices need, and continues like it. Returns no rows
  // if the outcome cannot be COLLECTED. The rows refer to this object, and later calls change only the sample's
  // reservoir.
  [[nodiscard]] PartialReservoir collect_first_slices(SiteChannel& sites, std::size_t slice_count);

  // Requires a summary whose outcome is COLLECTED, or without its reservoir, rows from collect_first_slices.
  [[nodiscard]] RegionSample& get_sample() { return sample_; }

 private:
  struct SliceState {
    std::optional<EncodedSlice> encoded;
    proto::ReservoirTotals totals;
  };

  void load_slice(std::size_t index, SliceCache::Contents contents);
  // Decodes the anchors, which complete the slices' keys.
  void open_stored_slices();
  // Finds the slices that the cache lacks, unless it has done so.
  void start_listing();
  void check_space() const;
  void list_rows(SiteChannel& sites);
  [[nodiscard]] bool plan_anchors(SiteChannel& sites);
  void count_samples(SiteChannel& sites);
  // Returns false if too many rows cannot be decoded.
  [[nodiscard]] bool fetch_slices(SiteChannel& sites, std::size_t slice_count);
  [[nodiscard]] Reservoir open_slices(std::size_t slice_count) const;
  [[nodiscard]] proto::ReservoirSummary open_sample();
  [[nodiscard]] proto::ReservoirSummary build_reservoir(SiteChannel& sites, const proto::CollectRequest& request);

  RegionSample sample_;
  const proto::JobSetup& job_;
  SliceCache& cache_;
  std::vector<SliceState> slices_;

  // The state of each stage, in their order.
  SiteSlots measurements_;
  std::vector<std::size_t> listed_indexes_;
  std::optional<SampleListing> listing_;
  std::uint64_t sample_size_ = 0;
  std::optional<std::vector<ListedSlice>> listed_slices_;
  std::optional<PilotFetch> pilot_fetch_;
  std::uint64_t stored_failure_count_ = 0;
  std::unique_ptr<const AnchorTables> anchor_tables_;  // Until slice_fetch_ takes them.
  std::optional<SliceFetch> slice_fetch_;
  std::optional<proto::ReservoirSummary> summary_;
};

}  // namespace coreset
