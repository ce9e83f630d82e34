#include "relay/region_summary.h"

#include <numeric>

#include "base/error.h"
#include "base/parallel.h"

namespace coreset {

RegionSummary::RegionSummary(const proto::RegionSetup& setup, Reservoir& reservoir, AnchorSearch& anchor_search,
                             proto::CoresetPlan coreset_plan, Runtime& runtime)
    : plan_(setup.job()),
      region_seed_(derive_region_seed(setup)),
      coreset_plan_(std::move(coreset_plan)),
      reservoir_(reservoir),
      anchor_search_(anchor_search),
      runtime_(runtime),
      refinement_(reservoir_, anchor_search.get_tracker(), setup.job()) {
  const std::uint32_t part_count = coreset_plan_.stage_part_counts().empty() ? 0 : coreset_plan_.stage_part_counts(0);
  check_argument(part_count >= 1 && std::cmp_less_equal(part_count, coreset_plan_.part_ends_size()),
                 "cannot use the coreset plan: the first stage has part_count={}, expected 1 to {}", part_count,
                 coreset_plan_.part_ends_size());
  for (std::size_t row = 0; row < reservoir_.weights.size(); ++row) {
    reservoir.weights[row] *= coreset_plan_.cell_factors(static_cast<int>(reservoir_.cells[row]));
  }
}

RegionSummary::~RegionSummary() {
  for (const auto& [part_index, prepared] : prepared_parts_) prepared.task.wait();
}

ResidualRows RegionSummary::view_rows(const Sample& sample, std::span<const std::size_t> row_indexes) {
  return {reservoir_.points, row_indexes, anchor_search_.get_assignment().labels, sample.selection.weights,
          sample.selection.noise_costs};
}

const RegionSummary::Sample& RegionSummary::get_sample() {
  const std::lock_guard lock(sample_mutex_);
  if (sample_) return *sample_;
  const Matrix& anchors = get_anchors().points;
  const Assignment& assignment = anchor_search_.get_assignment();
  Sample sample;
  if (coreset_plan_.is_complete()) {
    std::vector<std::size_t>& exact_rows = sample.selection.priority_rows.front();
    exact_rows.resize(reservoir_.weights.size());
    std::iota(exact_rows.begin(), exact_rows.end(), 0);
    sample.selection.weights = reservoir_.weights;
  } else {
    sample.selection = select_coreset(plan_, reservoir_, assignment, anchors, coreset_plan_, region_seed_);
  }
  run_parallel(kTierCount, [&](std::size_t tier) {
    std::vector<std::size_t> rows = sample.selection.priority_rows[tier];
    rows.append_range(sample.selection.ordinary_rows[tier]);
    if (rows.empty()) return;
    const double distortion = plan_.tier_distortions[tier];
    sample.models[tier] =
        train_residual_model(view_rows(sample, rows), anchors, {distortion, distortion == 0, rows.size()});
    sample.codecs[tier] = std::make_unique<ResidualCodec>(sample.models[tier], anchors);
  });
  return sample_.emplace(std::move(sample));
}

proto::CoresetPart RegionSummary::take_part(const proto::PartRequest& request) {
  const auto part_index = static_cast<int>(request.part_index());
  check_argument(part_index >= 0 && part_index < coreset_plan_.part_ends_size(),
                 "cannot encode part_index={}: expected below {}", part_index, coreset_plan_.part_ends_size());
  std::unique_lock lock(parts_mutex_);
  const auto prepared = prepared_parts_.extract(part_index);
  lock.unlock();
  if (prepared) prepared.mapped().task.get();
  proto::CoresetPart part = prepared ? std::move(*prepared.mapped().part) : encode_part(part_index);

  const int next_index = part_index + kStreamCount;
  lock.lock();
  if (next_index < coreset_plan_.part_ends_size() && !prepared_parts_.contains(next_index)) {
    const auto next = std::make_shared<proto::CoresetPart>();
    prepared_parts_[next_index] = {runtime_.start_task([this, next, next_index] { *next = encode_part(next_index); }),
                                   next};
  }
  return part;
}

proto::CoresetPart RegionSummary::encode_part(int part_index) {
  const Sample& sample = get_sample();
  proto::CoresetPart part;
  if (part_index == 0) part.mutable_residual_models()->Assign(sample.models.begin(), sample.models.end());
  const SignalLimits limits{.max_lost_amplitude = plan_.max_lost_amplitude,
                            .size_distortion = plan_.tier_distortions[kDensestCellTier]};
  std::vector<proto::ResidualBlock> blocks(2 * kTierCount);
  run_parallel(blocks.size(), [&](std::size_t index) {
    const std::size_t tier = index % kTierCount;
    const bool is_priority = index < kTierCount;
    const auto& tier_rows = is_priority ? sample.selection.priority_rows : sample.selection.ordinary_rows;
    const std::vector<std::size_t> rows = select_part_rows(coreset_plan_, part_index, tier_rows[tier], is_priority);
    if (rows.empty()) return;
    blocks[index].set_tier(tier);
    blocks[index].set_is_priority(is_priority);
    blocks[index].set_rows(sample.codecs[tier]->encode_rows(view_rows(sample, rows), limits));
  });
  for (proto::ResidualBlock& block : blocks) {
    if (!block.rows().empty()) *part.add_blocks() = std::move(block);
  }
  return part;
}

proto::RegionMoments RegionSummary::refine_centers(std::span<const proto::CenterUpdate> updates) {
  check_argument(!updates.empty(), "cannot refine centers: update_count=0, expected at least 1");
  const Assignment& anchor_assignment = anchor_search_.get_assignment();
  const std::lock_guard lock(refinement_mutex_);
  while (round_replies_.size() < updates.size()) {
    const proto::CenterUpdate& update = updates[round_replies_.size()];
    check_argument(update.center_count() >= 1 && update.center_count() <= plan_.k,
                   "cannot refine center_count={}, expected 1 to {}", update.center_count(), plan_.k);
    proto::RegionMoments& reply = round_replies_.emplace_back(refinement_.run_round(update));
    if (update.is_final()) reply.set_anchor_cost(compute_weighted_cost(reservoir_.weights, anchor_assignment.costs));
  }
  return round_replies_[updates.size() - 1];
}

}  // namespace coreset
