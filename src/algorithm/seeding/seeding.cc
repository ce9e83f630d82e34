#include "algorithm/seeding/seeding.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

constexpr double kMinBatchSize = 640;
// Most draws against a single seed are rejected. Enough of them for all seeds take less time than another round trip.
constexpr double kFirstDrawsPerSeed = 6;
constexpr double kMaxFirstDrawCount = 8192;
constexpr double kBatchGrowth = 12;
// A round's expected acceptance rate over the previous round's.
constexpr double kAcceptanceDecay = 0.65;
constexpr double kMinAcceptanceRate = 1.0 / 16;
constexpr std::size_t kDrawBlockSize = 256;

}  // namespace

struct LazySeeding::Draw {
  double time;
  double min_cost;  // The draw is accepted if its cost is above this.
  std::string_view encoded;
  Sketch sketch;
  float cost;
  std::uint32_t cell;
};

LazySeeding::LazySeeding(const SeedingLimits& limits, std::size_t site_count, const Sketch& first_seed,
                         double cost_scale)
    : limits_(limits),
      cost_scale_(cost_scale),
      stale_costs_(site_count, std::numeric_limits<double>::infinity()),
      seeds_(cost_scale) {
  seeds_.append_seeds(encode_exact_sketch(first_seed));
}

bool LazySeeding::is_done() const {
  // A further round for the last few seeds would cost more than they gain.
  const std::size_t sufficient_count = limits_.seed_count - limits_.seed_count / 16;
  return seeds_.get_size() - correction_count_ >= sufficient_count || round_ >= limits_.round_count ||
         candidate_count_ >= limits_.candidate_count ||
         std::ranges::all_of(stale_costs_, [](double cost) { return cost == 0; });
}

double LazySeeding::choose_draw_count(double acceptance_rate) const {
  const auto seed_count = static_cast<double>(seeds_.get_size() - correction_count_);
  const double batch_size =
      std::max(kMinBatchSize, std::min(limits_.seed_count - seed_count, kBatchGrowth * seed_count));
  const double draw_count = round_ == 1
                                ? std::clamp(kFirstDrawsPerSeed * limits_.seed_count, kMinBatchSize, kMaxFirstDrawCount)
                                : batch_size / std::max(kAcceptanceDecay * acceptance_rate, kMinAcceptanceRate);
  // Half of the remaining allowance, so that later rounds still have some.
  return std::min(draw_count, static_cast<double>(limits_.candidate_count - candidate_count_ + 1) / 2);
}

proto::DrawRequest LazySeeding::plan_round(std::size_t first_site, std::size_t site_count) const {
  proto::DrawRequest request;
  if (round_ == 0) return request;
  request.set_round(round_);
  request.set_draw_rate(draw_rate_);
  for (const double cost : std::span(stale_costs_).subspan(first_site, site_count)) {
    request.add_max_draw_counts(cost > 0 ? static_cast<float>(1 + draw_rate_ * cost) : 0);
  }
  return request;
}

std::vector<std::size_t> list_asked_sites(const proto::DrawRequest& request, std::size_t site_count) {
  check_argument(request.round() == 0 || std::cmp_equal(request.max_draw_counts_size(), site_count),
                 "cannot draw round={}: site_count={}, expected {}", request.round(), request.max_draw_counts_size(),
                 site_count);
  std::vector<std::size_t> sites;
  for (std::size_t site = 0; site < site_count; ++site) {
    if (request.round() == 0 || request.max_draw_counts(static_cast<int>(site)) > 0) sites.push_back(site);
  }
  return sites;
}

void LazySeeding::list_draws(const proto::SiteCandidates& reply, std::vector<Draw>& draws) const {
  const int count = reply.keys_size();
  check_argument(reply.sketches_size() == count && reply.costs_size() == count && reply.cells_size() == count &&
                     reply.expected_draw_counts_size() == count && reply.fresh_cost() >= 0 &&
                     std::isfinite(reply.fresh_cost()),
                 "cannot finish seeding round={}: malformed reply with candidate_count={}", round_, count);
  for (int entry = 0; entry < count; ++entry) {
    const double expected_count = reply.expected_draw_counts(entry);
    check_argument(reply.cells(entry) < seeds_.get_size() && expected_count <= 2 * draw_count_,
                   "cannot finish seeding round={}: cell={} and expected_draw_count={} are out of range", round_,
                   reply.cells(entry), expected_count);
    const Sketch sketch = seeds_.decode_sketch(reply.sketches(entry));
    RandomStream random{reply.keys(entry)};
    // There is one point in each unit interval of levels. The site tested the first.
    double level = static_cast<double>(reply.keys(entry) >> 11) * 0x1p-53;
    while (level < expected_count) {
      draws.push_back({random.draw_uniform(), level / expected_count * reply.costs(entry), reply.sketches(entry),
                       sketch, reply.costs(entry), reply.cells(entry)});
      level = std::floor(level) + 1 + random.draw_uniform();
    }
  }
}

void LazySeeding::update_cost(Draw& draw, std::size_t first_seed, std::size_t end_seed) const {
  for (std::size_t index = first_seed; index < end_seed && draw.cost > draw.min_cost; ++index) {
    const float cost = round_sketch_cost(compute_sketch_distance(draw.sketch, get_seeds()[index]) * cost_scale_);
    if (cost < draw.cost) {
      draw.cost = cost;
      draw.cell = static_cast<std::uint32_t>(index);
    }
  }
}

std::string LazySeeding::accept_draw(const Draw& draw) {
  const bool is_exact = draw.encoded.size() > kOffsetSeedSizeBytes;
  const bool is_correction =
      is_exact && seeds_.needs_correction(draw.cell, draw.cost) && correction_count_ < limits_.correction_count;
  std::string encoded =
      is_exact && !is_correction ? seeds_.encode_offset(draw.sketch, draw.cell) : std::string(draw.encoded);
  correction_count_ += is_correction ? 1 : 0;
  separated_seed_count_ += std::isnormal(draw.cost) && !is_correction ? 1 : 0;
  seeds_.append_seeds(encoded);
  return encoded;
}

std::string LazySeeding::finish_round(std::span<const proto::SiteCandidates> replies) {
  const auto asked_count = std::ranges::count_if(stale_costs_, [](double cost) { return cost > 0; });
  check_argument(std::cmp_equal(replies.size(), asked_count),
                 "cannot finish seeding round={}: reply_count={}, expected {}", round_, replies.size(), asked_count);
  std::vector<Draw> draws;
  auto reply = replies.begin();
  for (double& stale_cost : stale_costs_) {
    if (stale_cost == 0) continue;
    list_draws(*reply, draws);
    candidate_count_ += reply->keys_size();
    stale_cost = reply++->fresh_cost();
  }
  std::ranges::stable_sort(draws, {}, &Draw::time);
  if (round_ + 1 == limits_.round_count) {
    for (Draw& draw : draws) draw.min_cost = 0;
  }

  const std::size_t first_seed = seeds_.get_size();
  const auto is_full = [&] { return seeds_.get_size() - correction_count_ >= limits_.seed_count; };
  std::string encoded;
  for (std::size_t first = 0; first < draws.size() && !is_full(); first += kDrawBlockSize) {
    const std::span block = std::span(draws).subspan(first, std::min(kDrawBlockSize, draws.size() - first));
    const std::size_t block_first_seed = seeds_.get_size();
    run_parallel(block.size(), [&](std::size_t index) { update_cost(block[index], first_seed, block_first_seed); });
    for (Draw& draw : block) {
      if (is_full()) break;
      update_cost(draw, block_first_seed, seeds_.get_size());
      if (draw.cost > draw.min_cost) encoded += accept_draw(draw);
    }
  }
  ++round_;
  if (!is_done()) {
    // After the cost has collapsed, a round only refreshes the totals, and says nothing about the acceptance rate.
    const auto accepted_count = static_cast<double>(seeds_.get_size() - first_seed);
    draw_count_ = choose_draw_count(draws.empty() ? 1 : accepted_count / std::max(1.0, draw_count_));
    // Corrections make the acceptance rate look low, and their candidates are six times as large. This many draws
    // yield all seeds even at the lowest rate.
    if (correction_count_ > 0)
      draw_count_ = std::min(draw_count_, std::max(kMinBatchSize, limits_.seed_count / kMinAcceptanceRate));
    draw_rate_ = draw_count_ / std::accumulate(stale_costs_.begin(), stale_costs_.end(), 0.0);
  }
  return encoded;
}

}  // namespace coreset
