#include "coordinator/steps/reservoir_steps.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "algorithm/plan/message_bounds.h"
#include "algorithm/sampling/cell_factors.h"
#include "algorithm/sampling/sensitivity.h"
#include "algorithm/seeding/seeding.h"
#include "base/message.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

constexpr double kMaxUnresolvedCostRatio = 0.5;

class ReservoirSteps {
 public:
  ReservoirSteps(JobOperation& operation, const RegionClients& regions, std::span<const proto::RegionSetup> setups)
      : operation_(operation), regions_(regions), setups_(setups), job_(setups.front().job()), plan_(job_) {}

  ReservoirOutcome run_steps() {
    for (std::size_t region = 0; region < regions_.size(); ++region) {
      proto::RelayLogEntry entry;
      *entry.mutable_setup() = setups_[region];
      regions_[region]->append_entry(entry);
    }
    draw_seeds();
    sample_reservoirs(count_cells());
    return outcome_;
  }

 private:
  void append_everywhere(const proto::RelayLogEntry& entry) {
    for (const auto& region : regions_) region->append_entry(entry);
  }

  std::vector<proto::SiteCandidates> fetch_candidates(std::uint32_t round, std::span<const proto::SiteDraw> draws) {
    // A region without draws is called too: it costs no time, and delivers the seeds ahead of need.
    std::vector<proto::RelayRequest> calls(regions_.size());
    for (proto::RelayRequest& call : calls) call.mutable_draw()->set_round(round);
    std::size_t region = 0;
    std::uint32_t first_site = 0;
    for (const proto::SiteDraw& draw : draws) {
      while (draw.site_index() >= first_site + setups_[region].versions_size())
        first_site += setups_[region++].versions_size();
      proto::RelayRequest& call = calls[region];
      (*call.mutable_draw()->add_draws() = draw).set_site_index(draw.site_index() - first_site);
    }
    std::vector<proto::SiteCandidates> replies;
    for (const std::string& payload : call_regions(operation_, regions_, "seed", fmt::format("seed/{}", round),
                                                   [&](std::size_t index) { return calls[index]; })) {
      auto reply = parse_message<proto::DrawReply>(payload);
      std::ranges::move(*reply.mutable_sites(), std::back_inserter(replies));
    }
    return replies;
  }

  void draw_seeds() {
    operation_.progress.start_step("seed");
    std::vector<std::uint64_t> row_counts;
    for (const proto::RegionSetup& setup : setups_) {
      for (const proto::SiteVersion& version : setup.versions()) row_counts.push_back(version.row_count());
    }
    const double value_scale = compute_value_scale(job_.max_magnitude());
    LazySeeding seeding(plan_.seeding, row_counts, value_scale * value_scale, job_.seed());
    while (!seeding.is_done()) {
      const std::vector<proto::SiteDraw> draws = seeding.plan_round();
      outcome_.seeding.set_site_request_count(outcome_.seeding.site_request_count() + draws.size());
      proto::RelayLogEntry entry;
      entry.set_seeds(seeding.finish_round(draws, fetch_candidates(seeding.get_round(), draws)));
      if (!entry.seeds().empty()) append_everywhere(entry);
    }
    cell_count_ = seeding.get_seeds().size();
    separated_seed_count_ = seeding.get_separated_seed_count();
    outcome_.seeding.set_seed_count(cell_count_);
    outcome_.seeding.set_round_count(seeding.get_round());
    operation_.progress.finish_step("seed");
    operation_.progress.advance_fraction(0.15);
  }

  std::vector<proto::CellCounts> count_cells() {
    operation_.progress.start_step("count");
    const std::vector<std::string> payloads = call_regions(operation_, regions_, "count", "count", [](std::size_t) {
      proto::RelayRequest call;
      call.mutable_count();
      return call;
    });
    std::vector<proto::CellCounts> counts;
    for (std::size_t region = 0; region < regions_.size(); ++region) {
      counts.push_back(parse_message<proto::CellCounts>(payloads[region]));
      check_row_count(setups_[region], counts.back());
    }
    operation_.progress.finish_step("count");
    operation_.progress.advance_fraction(0.05);
    return counts;
  }

  static void check_row_count(const proto::RegionSetup& setup, const proto::CellCounts& counts) {
    std::uint64_t counted = 0;
    std::uint64_t pinned = 0;
    for (const std::uint64_t row_count : counts.row_counts()) counted += row_count;
    for (const proto::SiteVersion& version : setup.versions()) pinned += version.row_count();
    if (counted != pinned) {
      throw Error(ErrorCode::kInternal, "region_index={} counted row_count={}, expected {}", setup.region_index(),
                  counted, pinned);
    }
  }

  // Refuses, before rows are sampled, a job in which k centers leave only costs that underflow. The solver refuses
  // those near the limit.
  void check_underflow(const CellTotals& totals) const {
    const double cost = std::accumulate(totals.costs.begin(), totals.costs.end(), 0.0);
    if (separated_seed_count_ <= plan_.k && cost > 0 &&
        cost < compute_min_resolved_cost(1) * static_cast<double>(job_.row_count()))
      throw_underflow_error(job_.max_magnitude(), plan_.k);
  }

  void sample_reservoirs(const std::vector<proto::CellCounts>& counts) {
    operation_.progress.start_step("sample");
    CellTotals totals(cell_count_);
    for (const proto::CellCounts& region_counts : counts) add_cell_counts(totals, region_counts);
    check_underflow(totals);
    const std::vector<CellRate> rates =
        compute_cell_rates(totals, static_cast<double>(plan_.reservoir_row_count), kEqualShare);
    proto::RelayLogEntry entry;
    *entry.mutable_rates() = encode_rates(rates);
    append_everywhere(entry);

    const std::vector<std::string> payloads = call_regions(operation_, regions_, "sample", "sample", [](std::size_t) {
      proto::RelayRequest call;
      call.mutable_sample();
      return call;
    });
    plan_coresets(totals, payloads);
    // If every row was sampled, its cost had no effect.
    if (std::ranges::all_of(rates,
                            [](const CellRate& cell) { return cell.rate == 0 || compute_probability(cell, 0) >= 1; }))
      outcome_.unresolved_cost = 0;
    operation_.progress.finish_step("sample");
    operation_.progress.advance_fraction(0.1);
  }

  void plan_coresets(const CellTotals& totals, std::span<const std::string> payloads) {
    std::vector<proto::ReservoirSummary> summaries;
    for (const std::string& payload : payloads) {
      summaries.push_back(parse_message<proto::ReservoirSummary>(payload));
      outcome_.region_row_counts.push_back(summaries.back().row_count());
      outcome_.reservoir_row_count += summaries.back().row_count();
      outcome_.unresolved_cost += summaries.back().unresolved_cost();
    }
    outcome_.cell_factors = compute_cell_factors(totals.weights, static_cast<double>(job_.row_count()), summaries);
    outcome_.mean_cost = std::reduce(totals.costs.begin(), totals.costs.end()) / static_cast<double>(job_.row_count());
  }

  JobOperation& operation_;
  const RegionClients& regions_;
  std::span<const proto::RegionSetup> setups_;
  const proto::JobSetup& job_;
  JobPlan plan_;
  std::size_t cell_count_ = 0;
  std::size_t separated_seed_count_ = 0;
  ReservoirOutcome outcome_;
};

}  // namespace

ReservoirOutcome build_reservoirs(JobOperation& operation, const RegionClients& regions,
                                  std::span<const proto::RegionSetup> setups) {
  return ReservoirSteps(operation, regions, setups).run_steps();
}

void check_sketch_resolution(const ReservoirOutcome& outcome, const proto::JobSetup& job, double cost) {
  const double value_scale = compute_value_scale(job.max_magnitude());
  const double unresolved_cost = outcome.unresolved_cost / value_scale / value_scale;
  check_argument(
      unresolved_cost <= kMaxUnresolvedCostRatio * cost,
      "cannot sample accurately: beside max_magnitude={:.3g}, sketches do not resolve the differences in other "
      "columns (unresolved_cost={:.3g}, expected at most {:.3g}); remove fill values and ID columns, subtract "
      "large offsets from the columns, or use --standardize",
      job.max_magnitude(), unresolved_cost, kMaxUnresolvedCostRatio * cost);
}

}  // namespace coreset
