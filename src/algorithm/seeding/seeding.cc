#include "algorithm/seeding/seeding.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/plan/random_step.h"
#include "base/error.h"
#include "base/parallel.h"
#include "base/random.h"
#include "codec/seed_codec.h"

namespace coreset {
namespace {

// Round 0 draws one row uniformly, and round 1 learns every site's cost against it.
constexpr std::uint32_t kFirstAdaptiveRound = 2;
constexpr double kMinBatchSize = 640;
// Most draws against a single seed are rejected. Enough of them for all seeds take less time than another round trip.
constexpr double kFirstDrawsPerSeed = 6;
constexpr double kMaxFirstDrawCount = 8192;
constexpr double kBatchGrowth = 12;
// A round's expected acceptance rate over the previous round's.
constexpr double kAcceptanceDecay = 0.65;
constexpr double kMinAcceptanceRate = 1.0 / 16;
constexpr std::size_t kCandidateBlockSize = 256;

}  // namespace

struct LazySeeding::Candidate {
  Sketch sketch;
  float drawn_cost;
  float cost;
  std::uint32_t cell;
};

LazySeeding::LazySeeding(const SeedingLimits& limits, std::span<const std::uint64_t> row_counts, double cost_scale,
                         std::uint64_t seed)
    : limits_(limits), cost_scale_(cost_scale), seed_(seed), stale_costs_(row_counts.begin(), row_counts.end()) {}

bool LazySeeding::is_done() const {
  // A further round for the last few seeds would cost more than they gain.
  const std::size_t sufficient_count = limits_.seed_count - limits_.seed_count / 16;
  return seeds_.size() - correction_count_ >= sufficient_count || round_ >= limits_.round_count ||
         candidate_count_ >= limits_.candidate_count ||
         std::ranges::all_of(stale_costs_, [](double cost) { return cost == 0; });
}

std::uint32_t LazySeeding::choose_draw_count() const {
  if (round_ < kFirstAdaptiveRound) return round_ == 0 ? 1 : 0;
  const auto seed_count = static_cast<double>(seeds_.size() - correction_count_);
  const double batch_size =
      std::max(kMinBatchSize, std::min(limits_.seed_count - seed_count, kBatchGrowth * seed_count));
  const double draw_count = round_ == kFirstAdaptiveRound
                                ? std::clamp(kFirstDrawsPerSeed * limits_.seed_count, kMinBatchSize, kMaxFirstDrawCount)
                                : batch_size / std::max(kAcceptanceDecay * acceptance_rate_, kMinAcceptanceRate);
  // Half of the remaining allowance, so that later rounds still have some.
  const std::uint64_t remaining_count = limits_.candidate_count - candidate_count_;
  return static_cast<std::uint32_t>(std::min(static_cast<std::uint64_t>(draw_count), (remaining_count + 1) / 2));
}

std::vector<proto::SiteDraw> LazySeeding::plan_round() const {
  std::vector<double> cumulative_costs(stale_costs_.size());
  std::partial_sum(stale_costs_.begin(), stale_costs_.end(), cumulative_costs.begin());
  std::vector<std::uint32_t> draw_counts(stale_costs_.size());
  RandomStream random{seed_, kSplitDraws, round_};
  for (std::uint32_t remaining = choose_draw_count(); remaining > 0; --remaining) {
    const double threshold = (1 - random.draw_uniform()) * cumulative_costs.back();
    ++draw_counts[std::ranges::lower_bound(cumulative_costs, threshold) - cumulative_costs.begin()];
  }
  std::vector<proto::SiteDraw> draws;
  for (std::uint32_t site = 0; site < draw_counts.size(); ++site) {
    if (draw_counts[site] == 0 && round_ != 1) continue;
    proto::SiteDraw& draw = draws.emplace_back();
    draw.set_site_index(site);
    draw.set_draw_count(draw_counts[site]);
    draw.set_stale_cost(stale_costs_[site]);
  }
  return draws;
}

void LazySeeding::update_cost(Candidate& candidate, std::size_t first_seed, std::size_t end_seed) const {
  for (std::size_t index = first_seed; index < end_seed; ++index) {
    const float cost = round_sketch_cost(compute_sketch_distance(candidate.sketch, seeds_[index]) * cost_scale_);
    if (cost < candidate.cost) {
      candidate.cost = cost;
      candidate.cell = static_cast<std::uint32_t>(index);
    }
  }
}

void LazySeeding::accept_candidate(const Candidate& candidate, std::string& encoded) {
  // If the cost is mostly the nearest seed's quantization error, the cluster is tighter than an offset can resolve.
  // At kMinSketchCost the nearest seed is unknown.
  const bool is_correction = !seeds_.empty() &&
                             candidate.cost <= std::max(kMinSketchCost, 4 * quantization_costs_[candidate.cell]) &&
                             correction_count_ < limits_.correction_count;
  Sketch decoded = candidate.sketch;
  if (seeds_.empty() || is_correction) {
    append_exact_sketch(encoded, candidate.sketch);
  } else {
    decoded = append_offset_seed(encoded, candidate.sketch, seeds_, candidate.cell);
  }
  correction_count_ += is_correction ? 1 : 0;
  separated_seed_count_ += std::isnormal(candidate.cost) && !is_correction ? 1 : 0;
  seeds_.push_back(decoded);
  quantization_costs_.push_back(static_cast<float>(compute_sketch_distance(decoded, candidate.sketch) * cost_scale_));
}

std::string LazySeeding::finish_round(std::span<const proto::SiteDraw> draws,
                                      std::span<const proto::SiteCandidates> replies) {
  check_argument(replies.size() == draws.size(), "cannot finish seeding round={}: reply_count={}, expected {}", round_,
                 replies.size(), draws.size());
  std::vector<Candidate> candidates;
  std::uint64_t draw_count = 0;
  for (std::size_t index = 0; index < draws.size(); ++index) {
    const proto::SiteCandidates& reply = replies[index];
    std::vector<Sketch> sketches;
    decode_seeds(reply.sketches(), sketches);
    check_argument(
        sketches.size() <= draws[index].draw_count() && std::cmp_equal(sketches.size(), reply.costs_size()) &&
            reply.cells_size() == reply.costs_size() && reply.fresh_cost() >= 0 &&
            std::ranges::all_of(reply.cells(), [&](auto cell) { return cell < seeds_.size() || round_ == 0; }),
        "cannot finish seeding round={}: malformed reply of site_index={}", round_, draws[index].site_index());
    if (round_ > 0) stale_costs_[draws[index].site_index()] = reply.fresh_cost();
    draw_count += draws[index].draw_count();
    for (int entry = 0; entry < reply.costs_size(); ++entry) {
      candidates.push_back({sketches[entry], reply.costs(entry), reply.costs(entry), reply.cells(entry)});
    }
  }
  candidate_count_ += candidates.size();
  RandomStream random{seed_, kAcceptCandidates, round_};
  random.shuffle(std::span(candidates));

  const bool accepts_all = round_ == 0 || round_ + 1 == limits_.round_count;
  const std::size_t first_seed = seeds_.size();
  const auto is_full = [&] { return seeds_.size() - correction_count_ >= limits_.seed_count; };
  std::string encoded;
  for (std::size_t first = 0; first < candidates.size() && !is_full(); first += kCandidateBlockSize) {
    const std::span block =
        std::span(candidates).subspan(first, std::min(kCandidateBlockSize, candidates.size() - first));
    const std::size_t block_first_seed = seeds_.size();
    run_parallel(block.size(), [&](std::size_t index) { update_cost(block[index], first_seed, block_first_seed); });
    for (Candidate& candidate : block) {
      if (is_full()) break;
      update_cost(candidate, block_first_seed, seeds_.size());
      const double threshold = accepts_all ? 0 : random.draw_uniform() * candidate.drawn_cost;
      if (candidate.cost > threshold) accept_candidate(candidate, encoded);
    }
  }
  if (round_ >= kFirstAdaptiveRound) {
    acceptance_rate_ = static_cast<double>(seeds_.size() - first_seed) / static_cast<double>(draw_count);
  }
  ++round_;
  return encoded;
}

proto::SiteCandidates draw_candidates(const CellAssignment& assignment, std::uint64_t row_count,
                                      const proto::SiteDraw& draw, std::uint64_t seed, std::uint32_t round,
                                      std::uint64_t site_key) {
  const bool is_uniform = assignment.get_seed_count() == 0;
  proto::SiteCandidates reply;
  reply.set_fresh_cost(is_uniform ? draw.stale_cost() : assignment.get_total_cost());
  RandomStream random{seed, kDrawCandidates, round, site_key};
  for (std::uint32_t index = 0; index < draw.draw_count(); ++index) {
    if (random.draw_uniform() * draw.stale_cost() >= reply.fresh_cost()) continue;
    const std::uint64_t position =
        is_uniform ? random.draw_index(row_count) : assignment.draw_position(random.draw_uniform());
    append_exact_sketch(*reply.mutable_sketches(), assignment.get_sketch(position));
    reply.add_costs(is_uniform ? 1 : assignment.get_costs()[position]);
    reply.add_cells(is_uniform ? 0 : assignment.get_cells()[position]);
  }
  return reply;
}

}  // namespace coreset
