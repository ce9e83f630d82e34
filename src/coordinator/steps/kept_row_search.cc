#include "coordinator/steps/kept_row_search.h"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <utility>

#include "algorithm/plan/stale_plan.h"
#include "algorithm/solver/coreset_solver.h"
#include "algorithm/solver/cost_comparison.h"
#include "base/parallel.h"

namespace coreset {
namespace {

struct KeptPart {
  std::size_t region = 0;
  PartRange range;
  std::function<std::shared_ptr<const CompactPart>()> read_rows;
  std::function<std::shared_ptr<const RowAttributes>()> read_attributes;
};

struct KeptCoreset {
  std::map<std::string, KeptPart> parts;   // By key.
  std::vector<std::size_t> anchor_counts;  // By region.
  std::uint64_t row_count = 0;             // Expected in all slices.
};

bool has_small_new_share(std::ranges::input_range auto&& slices) {
  double new_weight = 0;
  double total_weight = 0;
  for (const SliceSummary& slice : slices) {
    new_weight += slice.is_inherited ? 0 : slice.weight;
    total_weight += slice.weight;
  }
  return new_weight <= kMaxUnsearchedShare * total_weight;
}

KeptCoreset list_source_parts(const SourceJob& source, std::span<const RegionSlices> regions,
                              DecodedParts& decoded_parts, Runtime& runtime) {
  BlobReader& blobs = source.coreset_blobs;
  std::vector<std::optional<RegionKeys>> keys(regions.size());
  std::vector<std::shared_ptr<const PartCodec>> codecs(regions.size());
  run_concurrently(runtime, regions.size(), get_thread_count(), [&](std::size_t region) {
    const std::string& name = regions[region].stored.region();
    const std::optional<proto::RegionHeader> header = load_plan_header(source, name);
    if (!header) return;
    const std::string bytes = header->SerializeAsString();
    keys[region] = RegionKeys::make_keys(name, bytes, regions[region].summaries, header->plan().layout());
    codecs[region] = decoded_parts.decode_header(keys[region].value().get_header_key(), bytes);
  });
  KeptCoreset coreset;
  for (const auto [slices, region_keys, codec] : std::views::zip(regions, keys, codecs)) {
    if (!region_keys) continue;
    const proto::CoresetPlan& plan = codec->get_header().plan();
    for (const auto [slice, summary] : std::views::enumerate(slices.summaries)) {
      for (std::size_t index = 0; summary.is_inherited && index < get_part_count(plan.layout()); ++index) {
        const std::string key = region_keys->get_part_key(slice, index);
        coreset.parts[key] = {coreset.anchor_counts.size(), get_part_range(plan.layout(), index),
                              [&decoded_parts, &blobs, key, codec] {
                                const auto part = decoded_parts.read_part(blobs, key, codec);
                                return std::shared_ptr<const CompactPart>(part, &part->rows);
                              },
                              [&blobs, key, codec] {
                                return std::make_shared<RowAttributes>(load_part_attributes(blobs, key, *codec).rows);
                              }};
      }
    }
    coreset.anchor_counts.push_back(codec->get_anchors().row_count);
    coreset.row_count += plan.expected_row_count();
  }
  return coreset;
}

KeptCoreset list_transfer_parts(const CoresetTransfer& transfer) {
  const std::span<const RegionCoresetRequest> regions = transfer.get_request().regions;
  KeptCoreset coreset{.row_count = transfer.get_row_count()};
  for (std::size_t region = 0; region < regions.size(); ++region)
    coreset.anchor_counts.push_back(transfer.get_codec(region).get_anchors().row_count);
  for (const PartLocation& part : transfer.list_parts()) {
    if (!regions[part.region].slices[part.slice].is_inherited) continue;
    coreset.parts[transfer.get_keys(part.region).get_part_key(part.slice, part.part_index)] = {
        part.region, part.range, [&] { return transfer.read_compact_part(part); },
        [&] { return transfer.read_attributes(part); }};
  }
  return coreset;
}

// The job's own factors and totals arrive with its new parts. So the rows keep their stored weights, and each anchor's
// total is the weight of its rows in all kept parts.
CoresetSample read_kept_sample(const KeptCoreset& coreset, std::size_t k, std::size_t dimension, Runtime& runtime) {
  const SampleRange range = choose_search_range(coreset.row_count, k);
  const std::vector parts(std::from_range, coreset.parts | std::views::values);
  std::vector<SampledPart> samples(parts.size());
  std::vector<std::shared_ptr<const RowAttributes>> attributes(parts.size());
  run_concurrently(runtime, parts.size(), get_thread_count(), [&](std::size_t index) {
    report_progress();
    const KeptPart& part = parts[index];
    if (!part.range.is_priority) attributes[index] = part.read_attributes();
    if (!is_part_sampled(part.range, range)) return;
    samples[index] = {nullptr, part.range.is_priority, part.read_rows()};
    samples[index].select_rows(samples[index].part->attributes.weights, range);
  });
  std::deque<RegionWeights> weights;
  for (const auto [region, anchor_count] : std::views::enumerate(coreset.anchor_counts)) {
    std::vector<double> totals(anchor_count);
    for (auto [part, rows] : std::views::zip(parts, attributes)) {
      if (std::cmp_not_equal(part.region, region) || !rows) continue;
      for (const auto [label, weight] : std::views::zip(rows->labels, rows->weights)) totals[label] += weight;
      rows.reset();
    }
    proto::AnchorWeights anchor_weights;
    anchor_weights.mutable_factors()->Resize(static_cast<int>(anchor_count), 1);
    anchor_weights.mutable_totals()->Assign(totals.begin(), totals.end());
    weights.emplace_back(std::move(anchor_weights), anchor_count, std::vector<double>());
  }
  for (auto [sample, part] : std::views::zip(samples, parts)) sample.region_weights = &weights[part.region];
  std::erase_if(samples, [](const SampledPart& sample) { return !sample.part; });
  return assemble_sample(samples, dimension, /*should_match_anchors=*/true);
}

std::optional<Solution> search_sample(const CoresetSample& sample, const SolverOptions& options) {
  if (sample.roles.size() <= options.k) return std::nullopt;
  try {
    Solution solution = solve_kmeans(remove_validation_rows(sample), options);
    if (solution.cost > 0) return solution;
  } catch (const Error& error) {
    // Only the search on all rows decides whether their cost underflows.
    if (error.get_code() != ErrorCode::kInvalidArgument) throw;
  }
  return std::nullopt;
}

}  // namespace

void KeptRowSearch::start_search(const SourceJob& source, const SolverOptions& options, PredictSlices predict_slices) {
  task_.emplace(operation_, [this, &source, options, predict_slices = std::move(predict_slices)] {
    Runtime& runtime = operation_.dependencies.runtime;
    // The job meets any fault again when it reads the blob itself.
    try {
      const std::vector<RegionSlices> regions = predict_slices();
      if (!has_small_new_share(regions | std::views::transform(&RegionSlices::summaries) | std::views::join)) return;
      const KeptCoreset coreset = list_source_parts(source, regions, decoded_parts_, runtime);
      solution_ = search_sample(read_kept_sample(coreset, options.k, source.centers.get_dimension(), runtime), options);
      part_keys_.assign_range(coreset.parts | std::views::keys);
    } catch (const Error&) {
    } catch (const StalePlan&) {
    }
  });
}

std::optional<Solution> KeptRowSearch::finish_search(const CoresetTransfer& transfer, const SolverOptions& options) {
  const CoresetRequest& request = transfer.get_request();
  if (!has_small_new_share(request.regions | std::views::transform(&RegionCoresetRequest::slices) | std::views::join))
    return std::nullopt;
  const KeptCoreset coreset = list_transfer_parts(transfer);
  if (task_) task_->wait_until_done();
  if (std::ranges::equal(std::exchange(part_keys_, {}), coreset.parts | std::views::keys))
    return std::exchange(solution_, std::nullopt);
  return search_sample(read_kept_sample(coreset, options.k, request.plan.dimension, operation_.dependencies.runtime),
                       options);
}

void KeptRowSearch::discard_search() {
  task_.reset();
  part_keys_.clear();
  solution_.reset();
}

}  // namespace coreset
