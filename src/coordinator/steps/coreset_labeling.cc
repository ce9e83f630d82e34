#include "coordinator/steps/coreset_labeling.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <set>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/coreset/inherited_moments.h"
#include "base/hash.h"
#include "base/message.h"
#include "base/parallel.h"
#include "coordinator/results/stored_calibration.h"

namespace coreset {
namespace {

// The cost of the anchors that inherited factors may change, over epsilon times the total.
constexpr double kMaxAnchorCostShare = 1.0 / 8;
constexpr double kMaxDecodedRowShare = 0.5;
constexpr std::size_t kAttributeBatchPartCount = 128;

// Lists the parts in the order of the transfer, without their rows.
proto::StoredCoreset describe_coreset(const CoresetTransfer& transfer) {
  proto::StoredCoreset stored;
  const CoresetRequest& request = transfer.get_request();
  stored.mutable_stratum_factors()->Assign(request.stratum_factors.begin(), request.stratum_factors.end());
  for (std::size_t region = 0; region < request.regions.size(); ++region) {
    stored.add_header_keys(transfer.get_keys(region).get_header_key());
    *stored.add_regions()->mutable_anchor_weights() = transfer.get_weights(region).get_anchor_weights();
  }
  for (const PartLocation& location : transfer.list_parts()) {
    proto::CalibratedPart& part = *stored.add_parts();
    part.set_region_index(location.region);
    part.set_key(transfer.get_keys(location.region).get_part_key(location.slice, location.part_index));
    part.set_part_index(location.part_index);
    part.set_age(location.age);
  }
  return stored;
}

// Collects the parts to decode, and completes the coreset's description.
class CoresetBuilder {
 public:
  explicit CoresetBuilder(const CoresetTransfer& transfer)
      : transfer_(transfer), stored_(describe_coreset(transfer)), weight_checksums_(stored_.parts_size()) {}
  CoresetBuilder(const CoresetTransfer& transfer, proto::StoredCoreset stored,
                 std::vector<std::uint64_t> weight_checksums)
      : transfer_(transfer), stored_(std::move(stored)), weight_checksums_(std::move(weight_checksums)) {}

  [[nodiscard]] const proto::StoredCoreset& get_stored() const { return stored_; }
  [[nodiscard]] proto::CalibratedPart& get_part(std::size_t index) {
    return *stored_.mutable_parts(static_cast<int>(index));
  }

  // Gives the ordinary rows the weights with which `moments` were summed.
  void inherit_factors(const proto::StoredMoments& moments) {
    for (auto [region, inherited] : std::views::zip(*stored_.mutable_regions(), moments.anchor_weights()))
      *region.mutable_anchor_weights() = inherit_anchor_weights(inherited, region.anchor_weights());
  }

  // May be called concurrently for different parts.
  void record_attributes(std::size_t index, const RowAttributes& attributes) {
    weight_checksums_[index] = compute_checksum(attributes.weights, compute_checksum(attributes.labels));
  }

  [[nodiscard]] PartTask make_task(std::size_t index, const RegionWeights& weights) {
    const auto read_part = [this, index] {
      std::shared_ptr<const PartRows> part = transfer_.read_part(transfer_.list_parts()[index]);
      record_attributes(index, part->attributes);
      return part;
    };
    return {&get_part(index),
            transfer_.list_parts()[index].expected_row_count,
            read_part,
            &weights,
            /*is_removed=*/false,
            index};
  }

  // With the job's own factors.
  [[nodiscard]] std::vector<PartTask> list_tasks(bool is_priority) {
    std::vector<PartTask> tasks;
    for (const auto [index, location] : std::views::enumerate(transfer_.list_parts())) {
      if (location.range.is_priority == is_priority)
        tasks.push_back(make_task(index, transfer_.get_weights(location.region)));
    }
    return tasks;
  }

  [[nodiscard]] LabeledCoreset finish_coreset(const PartLabeler& labeler, SampleMoments moments,
                                              std::shared_ptr<const Float64Matrix> centers, std::string stored_moments,
                                              bool has_earlier_centers) && {
    for (const auto [index, region] : std::views::enumerate(*stored_.mutable_regions()))
      region.set_anchor_clusters(compress_sequence(labeler.get_anchor_clusters(index)));
    return {std::move(moments), std::move(stored_),        std::move(weight_checksums_),
            std::move(centers), std::move(stored_moments), has_earlier_centers};
  }

 private:
  const CoresetTransfer& transfer_;
  proto::StoredCoreset stored_;
  std::vector<std::uint64_t> weight_checksums_;
};

std::string serialize_moments(const SampleMoments& moments, const auto& anchor_weights) {
  proto::StoredMoments stored = moments.encode_moments();
  for (const proto::AnchorWeights& weights : anchor_weights) *stored.add_anchor_weights() = weights;
  return stored.SerializeAsString();
}

// Returns the tasks that turn the ordinary parts of `earlier` into those of `builder`, which gets the descriptions of
// the others. `removed_parts` holds what the tasks point to.
std::vector<PartTask> list_changed_parts(const CoresetTransfer& transfer, const EarlierClusters& earlier,
                                         BlobReader& source, std::span<const RegionWeights> weights,
                                         CoresetBuilder& builder, std::deque<proto::CalibratedPart>& removed_parts) {
  std::vector<PartTask> added_tasks;
  std::set<const proto::CalibratedPart*> kept_parts;
  for (const auto [index, location] : std::views::enumerate(transfer.list_parts())) {
    if (location.range.is_priority) continue;
    proto::CalibratedPart& part = builder.get_part(index);
    if (const proto::CalibratedPart* kept = earlier.find_part(part.key())) {
      kept_parts.insert(kept);
      part = *kept;
      part.set_age(location.age);
    } else {
      added_tasks.push_back(builder.make_task(index, weights[location.region]));
    }
  }
  std::vector<PartTask> tasks;
  for (const proto::CalibratedPart& part : earlier.get_coreset().parts()) {
    const PartCodec& codec = transfer.get_codec(part.region_index());
    if (kept_parts.contains(&part) || get_part_range(get_layout(codec.get_header()), part.part_index()).is_priority)
      continue;
    const auto read_part = [&] { return std::make_shared<PartRows>(load_part(source, part.key(), codec).rows); };
    tasks.push_back({&removed_parts.emplace_back(part), static_cast<double>(part.attributes().row_count()), read_part,
                     &weights[part.region_index()], /*is_removed=*/true});
  }
  tasks.append_range(added_tasks);
  return tasks;
}

// Reads the attributes of every ordinary part, all of which have their clusters in `builder`.
void add_ordinary_parts(Runtime& runtime, const CoresetTransfer& transfer, const PartLabeler& labeler,
                        const proto::StoredMoments& stored, CoresetBuilder& builder, InheritedWeights& weights) {
  const std::span<const PartLocation> locations = transfer.list_parts();
  for (std::size_t first = 0; first < locations.size(); first += kAttributeBatchPartCount) {
    std::vector<std::shared_ptr<const RowAttributes>> attributes(
        std::min(kAttributeBatchPartCount, locations.size() - first));
    std::vector<std::vector<std::uint32_t>> clusters(attributes.size());
    run_concurrently(runtime, attributes.size(), get_thread_count() / 2 + 1, [&](std::size_t index) {
      const PartLocation& location = locations[first + index];
      if (location.range.is_priority) return;
      attributes[index] = transfer.read_attributes(location);
      builder.record_attributes(first + index, *attributes[index]);
      clusters[index] = decode_clusters(builder.get_part(first + index), attributes[index]->labels,
                                        labeler.get_anchor_clusters(location.region), stored.weights().size());
    });
    for (std::size_t index = 0; index < attributes.size(); ++index) {
      if (!attributes[index]) continue;
      const std::size_t region = locations[first + index].region;
      weights.add_part(*attributes[index], clusters[index], stored.anchor_weights(static_cast<int>(region)).factors(),
                       transfer.get_weights(region).get_anchor_weights().factors());
    }
  }
}

std::optional<LabeledCoreset> update_moments(Runtime& runtime, const CoresetTransfer& transfer,
                                             const EarlierClusters& earlier, BlobReader& source) {
  CoresetBuilder builder(transfer);
  if (!std::ranges::equal(builder.get_stored().header_keys(), earlier.get_coreset().header_keys())) return std::nullopt;
  auto stored = parse_message<proto::StoredMoments>(load_required_blob(source, kMomentsKey));
  check_stored_fields(stored.anchor_weights_size() == earlier.get_coreset().regions_size(), "moments and regions");
  std::vector<RegionWeights> inherited_weights;
  for (const auto [region, weights] : std::views::enumerate(stored.anchor_weights()))
    inherited_weights.emplace_back(weights, transfer.get_codec(region).get_anchors().row_count, std::vector<double>());
  std::deque<proto::CalibratedPart> removed_parts;
  const std::vector<PartTask> changed_tasks =
      list_changed_parts(transfer, earlier, source, inherited_weights, builder, removed_parts);
  double row_count = 0;
  for (const PartTask& task : changed_tasks) row_count += task.expected_row_count;
  for (const PartTask& task : builder.list_tasks(/*is_priority=*/true)) row_count += task.expected_row_count;
  if (row_count > kMaxDecodedRowShare * static_cast<double>(transfer.get_row_count())) return std::nullopt;

  SampleMoments moments(earlier.get_centers(), stored);
  std::string().swap(*stored.mutable_mean_offsets());
  const PartLabeler labeler(runtime, transfer, earlier, moments.get_centers(), {.keeps_anchor_clusters = true});
  labeler.label_parts(changed_tasks, moments);
  InheritedWeights weights(moments.get_weights().size());
  add_ordinary_parts(runtime, transfer, labeler, stored, builder, weights);
  if (!weights.reset_weights(moments, stored)) return std::nullopt;
  builder.inherit_factors(stored);
  // Calibration replaces the clusters' weights and means, so stale factors affect only the shape within a cluster. A
  // row's cost is at most twice its cost under its anchor plus twice the anchor's cost. One limit applies to each.
  double anchor_cost_change = 0;
  for (const auto [index, region] : std::views::enumerate(builder.get_stored().regions())) {
    anchor_cost_change += measure_anchor_cost_change(
        transfer.get_codec(index).get_anchors(), labeler.get_anchor_clusters(index), moments.get_centers(),
        region.anchor_weights().totals(), transfer.get_weights(index).get_anchor_weights().totals());
  }
  const double epsilon = transfer.get_request().plan.epsilon;
  if (!(weights.compute_factor_change() <= epsilon &&
        anchor_cost_change <= kMaxAnchorCostShare * epsilon * sum_values(moments.get_costs())))
    return std::nullopt;
  std::string stored_moments = serialize_moments(moments, stored.anchor_weights());
  return std::move(builder).finish_coreset(labeler, std::move(moments), earlier.get_centers(),
                                           std::move(stored_moments), /*has_earlier_centers=*/true);
}

}  // namespace

LabeledCoreset label_coreset(Runtime& runtime, const CoresetTransfer& transfer, const EarlierClusters& earlier,
                             std::shared_ptr<const Float64Matrix> centers, const CoresetCandidates* candidates) {
  const PartLabeler labeler(runtime, transfer, earlier, *centers, {.candidates = candidates});
  CoresetBuilder builder(transfer);
  // The priority parts arrive first. No later job inherits their moments, since their anchors can be far from them.
  SampleMoments priority_moments(centers);
  labeler.label_parts(builder.list_tasks(/*is_priority=*/true), priority_moments);
  SampleMoments moments(centers);
  labeler.label_parts(builder.list_tasks(/*is_priority=*/false), moments);
  std::string stored_moments = serialize_moments(
      moments, builder.get_stored().regions() | std::views::transform(&proto::CalibratedRegion::anchor_weights));
  moments.add_moments(priority_moments);
  return std::move(builder).finish_coreset(labeler, std::move(moments), std::move(centers), std::move(stored_moments),
                                           /*has_earlier_centers=*/false);
}

std::optional<LabeledCoreset> update_earlier_coreset(Runtime& runtime, const CoresetTransfer& transfer,
                                                     const EarlierClusters& earlier, BlobReader& source) {
  try {
    return update_moments(runtime, transfer, earlier, source);
  } catch (const Error& error) {
    // If the fault is in the job's own blobs, label_coreset() meets it again.
    if (error.get_code() != ErrorCode::kDataLoss && error.get_code() != ErrorCode::kInvalidArgument) throw;
    return std::nullopt;
  }
}

LabeledCoreset add_priority_parts(Runtime& runtime, const CoresetTransfer& transfer, const EarlierClusters& earlier,
                                  LabeledCoreset coreset, Float64MatrixView centers) {
  if (centers.row_count == coreset.centers->get_row_count()) coreset.moments.replace_unused_centers(centers);
  const PartLabeler labeler(runtime, transfer, earlier, coreset.moments.get_centers(), {.keeps_anchor_clusters = true});
  CoresetBuilder builder(transfer, std::move(coreset.stored), std::move(coreset.weight_checksums));
  labeler.label_parts(builder.list_tasks(/*is_priority=*/true), coreset.moments);
  return std::move(builder).finish_coreset(labeler, std::move(coreset.moments), std::move(coreset.centers),
                                           std::move(coreset.stored_moments), /*has_earlier_centers=*/true);
}

}  // namespace coreset
