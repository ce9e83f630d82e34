#include "algorithm/sampling/reservoir_collector.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "algorithm/coreset/coreset_part.h"
#include "algorithm/reservoir/cell_factors.h"
#include "algorithm/sampling/measurement.h"
#include "algorithm/sampling/region_totals.h"
#include "algorithm/sampling/sample_totals.h"
#include "base/message.h"
#include "base/parallel.h"
#include "base/partition_digest.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

// Covers everything but the slice on which a slice's bytes depend.
std::string compute_plan_digest(const ReservoirInputs& inputs) {
  const proto::JobSetup& job = inputs.setup.job();
  std::string digests = compute_digest(
      fmt::format("{} {} {} {} {} {} {}", job.dataset(), job.k(), job.epsilon(), job.seed(), job.dimension(),
                  compute_value_scale(job.max_magnitude()), SamplingPlan(job).is_exact));
  for (const proto::SamplingEntry& entry : inputs.log.get_entries())
    digests += compute_digest(entry.SerializeAsString());
  for (const proto::EncodedAnchors* anchors : {&inputs.predictions, &inputs.anchors.value()})
    digests += compute_digest(anchors->SerializeAsString());
  return compute_digest(digests);
}

// Equal contents that were ingested twice may be stored with other origins, and then have another sample.
std::string make_slice_key(std::string plan_digest, const proto::Slice& slice) {
  plan_digest += slice.digest();
  for (const proto::SliceSite& site : slice.sites()) {
    for (const std::uint32_t value : site.number_runs()) append_value(plan_digest, value);
    append_value(plan_digest, std::uint32_t{0});
  }
  return compute_digest(plan_digest);
}

proto::ReservoirSummary make_failure(proto::ReservoirSummary::Outcome outcome) {
  proto::ReservoirSummary summary;
  summary.set_outcome(outcome);
  return summary;
}

}  // namespace

ReservoirCollector::ReservoirCollector(ReservoirInputs inputs, SliceCache& cache)
    : sample_{.inputs = std::move(inputs)},
      job_(sample_.inputs.setup.job()),
      cache_(cache),
      slices_(sample_.inputs.slices.slices_size()) {}

void ReservoirCollector::start_listing() {
  if (listing_) return;
  listed_indexes_.clear();
  if (sample_.inputs.anchors) open_stored_slices();
  std::vector<const proto::Slice*> missing;
  for (std::size_t index = 0; index < slices_.size(); ++index) {
    if (slices_[index].encoded) continue;
    listed_indexes_.push_back(index);
    missing.push_back(&sample_.inputs.slices.slices(static_cast<int>(index)));
  }
  listing_.emplace(sample_.inputs.setup, missing, sample_.inputs.log.get_cell_count());
}

void ReservoirCollector::load_slice(std::size_t index, SliceCache::Contents contents) {
  if (contents.bytes.empty()) return;
  auto& [encoded, totals] = slices_[index];
  encoded = open_slice(sample_.slice_keys[index], sample_.anchors, contents.bytes, std::move(contents.owner));
  if (encoded) totals = parse_message<proto::ReservoirTotals>(encoded->totals);
}

void ReservoirCollector::open_stored_slices() {
  const ReservoirInputs& inputs = sample_.inputs;
  sample_.anchors =
      decode_anchors(inputs.anchors.value(), job_.dimension(), decode_anchors(inputs.predictions, job_.dimension()));
  const std::string plan_digest = compute_plan_digest(inputs);
  sample_.slice_keys.clear();
  for (const proto::Slice& slice : inputs.slices.slices())
    sample_.slice_keys.push_back(make_slice_key(plan_digest, slice));
  run_parallel(slices_.size(),
               [&](std::size_t index) { load_slice(index, cache_.open_slice(sample_.slice_keys[index])); });
  stored_failure_count_ = 0;
  for (const SliceState& slice : slices_) stored_failure_count_ += slice.totals.undecoded_row_count();
}

// PilotFetch checks the space for its own files, which are removed as the slices are stored.
void ReservoirCollector::check_space() const {
  const SamplingPlan plan(job_);
  std::uint64_t size_bytes = 0;
  for (const ListedSlice& listed : listed_slices_.value()) {
    const auto rows = std::views::iota(0UZ, listed.rows.modulo_keys.size());
    const std::size_t exact_row_count =
        std::ranges::count_if(rows, [&](std::size_t row) { return is_row_exact(plan, listed.rows, row); });
    size_bytes += estimate_slice_size(rows.size(), exact_row_count, plan.dimension);
  }
  cache_.check_space(size_bytes);
}

void ReservoirCollector::list_rows(SiteChannel& sites) {
  listed_slices_ = listing_.value().fetch_headers(sites);
  check_space();
  for (const auto [index, listed] : std::views::zip(listed_indexes_, *listed_slices_))
    *slices_[index].totals.mutable_sample_sizes() = listed.totals.sample_sizes();
  sample_.directory = SampleDirectory(sites.get_site_count());
  for (const auto [slice, state] : std::views::zip(sample_.inputs.slices.slices(), slices_))
    sample_.directory.add_slice(slice, state.totals.sample_sizes());
}

bool ReservoirCollector::plan_anchors(SiteChannel& sites) {
  if (!pilot_fetch_)
    pilot_fetch_.emplace(job_, sample_.directory, listed_slices_.value(), sample_.inputs.log.get_cell_count(), cache_);
  const Pilot* pilot = pilot_fetch_->fetch_pilot(sites);
  if (pilot == nullptr) return false;
  if (pilot->rows.empty()) sample_.inputs.predictions.Clear();
  sample_.inputs.anchors =
      compute_anchors(*pilot, decode_anchors(sample_.inputs.predictions, job_.dimension()), JobPlan(job_).error_budget);
  pilot_fetch_.reset();
  open_stored_slices();
  return true;
}

void ReservoirCollector::count_samples(SiteChannel& sites) {
  if (listed_slices_) return;
  start_listing();
  sites.run_together([&] { sample_size_ = listing_.value().fetch_totals(sites); },
                     [&] {
                       if (!anchor_tables_ && !listed_indexes_.empty() && sample_.anchors.get_row_count() > 0)
                         anchor_tables_ = std::make_unique<AnchorTables>(job_, sample_.inputs.log, sample_.anchors);
                     });
  for (const SliceState& slice : slices_) sample_size_ += slice.totals.sample().sample_size();
}

bool ReservoirCollector::fetch_slices(SiteChannel& sites, std::size_t slice_count) {
  if (summary_) return summary_->outcome() == proto::ReservoirSummary::COLLECTED;
  if (!listed_slices_) list_rows(sites);
  if (!sample_.inputs.anchors && !plan_anchors(sites)) return false;
  const std::uint64_t max_failure_count = SamplingPlan(job_).max_resend_count;
  if (stored_failure_count_ > max_failure_count) return false;
  if (!slice_fetch_) {
    std::vector<MissingSlice> missing;
    for (auto [index, listed] : std::views::zip(listed_indexes_, listed_slices_.value())) {
      if (!slices_[index].encoded) missing.push_back({index, sample_.slice_keys[index], std::move(listed)});
    }
    listed_slices_->clear();
    const auto load_new_slice = [this](std::size_t index, SliceCache::Contents contents) {
      load_slice(index, std::move(contents));
      if (!slices_[index].encoded)
        throw Error(ErrorCode::kUnavailable, "cannot read back slice_index={}, which the relay has just stored", index);
    };
    slice_fetch_.emplace(job_, sample_.inputs.log, sample_.directory, sample_.anchors, std::move(anchor_tables_),
                         std::move(missing), cache_, load_new_slice);
  }
  return slice_fetch_->fetch_slices(sites, max_failure_count - stored_failure_count_, slice_count);
}

Reservoir ReservoirCollector::open_slices(std::size_t slice_count) const {
  std::vector<EncodedSlice> encoded;
  for (const SliceState& slice : slices_ | std::views::take(slice_count)) encoded.push_back(slice.encoded.value());
  Reservoir reservoir = open_reservoir(encoded, sample_.anchors, [this] { cache_.report_damage(); });
  run_parallel(encoded.size(), [&](std::size_t slice) {
    for (std::size_t row = reservoir.slice_offsets[slice]; row < reservoir.slice_offsets[slice + 1]; ++row)
      reservoir.origins[row] = sample_.directory.locate_row(slice, reservoir.origins[row]);
  });
  return reservoir;
}

PartialReservoir ReservoirCollector::collect_first_slices(SiteChannel& sites, std::size_t slice_count) {
  check_argument(slice_count <= slices_.size(), "cannot collect slice_count={}, expected at most {}", slice_count,
                 slices_.size());
  count_samples(sites);
  if (sample_size_ == 0 || !fetch_slices(sites, slice_count)) return {};
  double sample_size = 0;
  for (const SliceState& slice : slices_ | std::views::take(slice_count))
    sample_size += static_cast<double>(slice.totals.sample().sample_size());
  return {open_slices(slice_count), sample_size / static_cast<double>(sample_size_)};
}

proto::ReservoirSummary ReservoirCollector::open_sample() {
  slice_fetch_.reset();
  TotalsSum sum(sample_.inputs.log.get_cell_count());
  for (const SliceState& slice : slices_) sum.add_totals(slice.totals);
  const Reservoir& reservoir = sample_.reservoir = open_slices(slices_.size());
  proto::ReservoirSummary summary = summarize_cell_weights(
      reservoir, sum.cell_weights, /*is_estimate=*/std::isfinite(sample_.inputs.log.get_depth()));
  *summary.mutable_totals() = sum.totals;
  summary.set_read_size_bytes(listing_.value().get_read_size_bytes());
  return summary;
}

proto::ReservoirSummary ReservoirCollector::build_reservoir(SiteChannel& sites, const proto::CollectRequest& request) {
  count_samples(sites);
  if (request.has_max_sample_size() && sample_size_ > request.max_sample_size())
    return make_failure(proto::ReservoirSummary::SAMPLE_TOO_LARGE);
  if (!summary_) {
    const bool is_decoded = fetch_slices(sites, slices_.size());
    summary_ = is_decoded ? open_sample() : make_failure(proto::ReservoirSummary::TOO_MANY_UNDECODED_ROWS);
  }
  return *summary_;
}

proto::ReservoirSummary ReservoirCollector::collect_reservoir(SiteChannel& sites,
                                                              const proto::CollectRequest& request) {
  if (!request.should_measure()) return build_reservoir(sites, request);
  proto::SamplingRequest measure;
  measure.set_measure(true);
  std::string total;
  sites.run_together([&] { total = fetch_region_total(SamplingPlan(job_), measure, sites, measurements_); },
                     [&] { start_listing(); });
  const auto measurement = parse_message<proto::RowMeasurement>(total);
  // The coordinator applies this limit to all regions together.
  const SamplingLog& log = sample_.inputs.log;
  const bool can_read =
      std::isinf(log.get_depth()) || sum_inlier_shares(log.get_index_plan(), measurement) <= kMaxPlanGrowth;
  proto::ReservoirSummary summary =
      can_read ? build_reservoir(sites, request) : make_failure(proto::ReservoirSummary::SAMPLE_TOO_LARGE);
  *summary.mutable_measurement() = measurement;
  return summary;
}

}  // namespace coreset
