#pragma once

#include <array>
#include <cstdint>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "algorithm/coreset/coreset_selection.h"
#include "algorithm/sampling/reservoir.h"
#include "algorithm/solver/refinement.h"
#include "codec/residual_codec.h"
#include "relay/anchor_search.h"

namespace coreset {

// Answers everything that the coordinator asks about a complete reservoir, computing each stage on first use.
// Thread-safe: parts are encoded while refinement rounds run.
class RegionSummary {
 public:
  // Waits for the anchors, then rescales the weights of `reservoir`. The references outlive the object.
  RegionSummary(const proto::RegionSetup& setup, Reservoir& reservoir, AnchorSearch& anchor_search,
                proto::CoresetPlan coreset_plan, Runtime& runtime);
  ~RegionSummary();

  [[nodiscard]] const Anchors& get_anchors() const { return anchor_search_.get_anchors(); }
  // Also starts to encode the next part of the same stream, so that its request finds it ready.
  [[nodiscard]] proto::CoresetPart take_part(const proto::PartRequest& request);

  // Returns the reply to the last of `updates`, after running the rounds that have not run here.
  [[nodiscard]] proto::RegionMoments refine_centers(std::span<const proto::CenterUpdate> updates);

 private:
  struct Sample {
    CoresetSelection selection;
    // Empty for a tier without rows.
    std::array<std::string, kTierCount> models;
    std::array<std::unique_ptr<ResidualCodec>, kTierCount> codecs;
  };

  struct PreparedPart {
    std::shared_future<void> task;
    std::shared_ptr<proto::CoresetPart> part;
  };

  [[nodiscard]] const Sample& get_sample();
  [[nodiscard]] proto::CoresetPart encode_part(int part_index);
  [[nodiscard]] ResidualRows view_rows(const Sample& sample, std::span<const std::size_t> row_indexes);

  JobPlan plan_;
  std::uint64_t region_seed_;
  proto::CoresetPlan coreset_plan_;
  const Reservoir& reservoir_;
  const AnchorSearch& anchor_search_;
  Runtime& runtime_;

  std::mutex sample_mutex_;
  std::optional<Sample> sample_;
  std::mutex parts_mutex_;
  std::map<int, PreparedPart> prepared_parts_;  // By part index, until requested.
  std::mutex refinement_mutex_;
  RegionRefinement refinement_;
  std::vector<proto::RegionMoments> round_replies_;
};

}  // namespace coreset
