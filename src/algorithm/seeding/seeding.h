#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/plan/seed_list.h"
#include "base/random.h"
#include "kernels/sketch/cell_assignment.h"
#include "proto/seeding.pb.h"

namespace coreset {

// The coordinator's side of lazy adaptive seeding. Performs no I/O. Not thread-safe.
//
// In each round, a row has random points (time, level) of unit density, with times in [0, 1). Those whose level is
// below draw_rate * weight * cost are its draws. The coordinator visits all draws by time, and accepts one if its level
// is still below that product at the row's cost then. Seeds therefore follow the D² distribution. The points are a hash
// of the row's identity, so they do not depend on the rows' order.
//
// Invariant: stale_costs_[site] is at least the site's cost against the current seeds. The draw rate comes from these
// bounds, so staleness costs draws and never biases against a site.
class LazySeeding {
 public:
  // `cost_scale` multiplies every squared distance.
  LazySeeding(const SeedingLimits& limits, std::size_t site_count, const Sketch& first_seed, double cost_scale);

  [[nodiscard]] bool is_done() const;
  [[nodiscard]] std::uint32_t get_round() const { return round_; }
  [[nodiscard]] const std::vector<Sketch>& get_seeds() const { return seeds_.get_sketches(); }
  // Excludes corrections, and seeds whose cost underflowed.
  [[nodiscard]] std::uint32_t get_separated_seed_count() const { return separated_seed_count_; }

  // Returns this round's request for the `site_count` sites from `first_site`. Round 0 only learns their costs.
  [[nodiscard]] proto::DrawRequest plan_round(std::size_t first_site, std::size_t site_count) const;

  // Takes the replies of the sites that were asked, in order, and returns the accepted seeds in encoded form.
  [[nodiscard]] std::string finish_round(std::span<const proto::SiteCandidates> replies);

 private:
  struct Draw;

  [[nodiscard]] double choose_draw_count(double acceptance_rate) const;
  void list_draws(const proto::SiteCandidates& reply, std::vector<Draw>& draws) const;
  void update_cost(Draw& draw, std::size_t first_seed, std::size_t end_seed) const;
  [[nodiscard]] std::string accept_draw(const Draw& draw);

  SeedingLimits limits_;
  double cost_scale_;
  std::vector<double> stale_costs_;
  SeedList seeds_;
  std::uint32_t correction_count_ = 0;  // Seeds that only repair an earlier seed's quantization.
  std::uint32_t separated_seed_count_ = 1;
  std::uint32_t round_ = 0;
  std::uint64_t candidate_count_ = 0;
  // Of the current round.
  double draw_count_ = 0;
  double draw_rate_ = 0;
};

// Returns the indexes, below `site_count`, of the sites that `request` asks.
[[nodiscard]] std::vector<std::size_t> list_asked_sites(const proto::DrawRequest& request, std::size_t site_count);

// The site's side. `get_row(index)` returns the identity and the weight of a row of `rows`, which reflect `seeds`.
template <typename GetRow>
proto::SiteCandidates draw_candidates(const AssignedRows& rows, const GetRow& get_row, const SeedList& seeds,
                                      double draw_rate, const RandomStream& round_random) {
  proto::SiteCandidates reply;
  double total_cost = 0;
  for (std::size_t row = 0; row < rows.costs.size(); ++row) {
    const auto [identity, weight] = get_row(row);
    const double cost = weight * rows.costs[row];
    total_cost += cost;
    if (round_random.get_uniform_at(identity) >= draw_rate * cost) continue;
    reply.add_sketches(seeds.encode_candidate(rows.sketches.get_sketch(row), rows.cells[row], rows.costs[row]));
    reply.add_costs(rows.costs[row]);
    reply.add_cells(rows.cells[row]);
    reply.add_expected_draw_counts(static_cast<float>(draw_rate * cost));
    reply.add_keys(round_random.get_bits_at(identity));
  }
  reply.set_fresh_cost(total_cost);
  return reply;
}

}  // namespace coreset
