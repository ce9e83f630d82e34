#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "algorithm/plan/job_plan.h"
#include "base/sketch.h"
#include "kernels/sketch/cell_assignment.h"
#include "proto/seeding.pb.h"

namespace coreset {

// The coordinator's side of lazy adaptive seeding. Performs no I/O. Not thread-safe.
//
// Invariant: stale_costs_[site] is at least the site's cost against the current seeds. A draw goes to a site in
// proportion to that bound, survives there with probability fresh/stale, and survives here with probability
// (cost now)/(cost when drawn). Each accepted seed therefore follows the exact D² distribution.
class LazySeeding {
 public:
  // `row_counts` has one positive entry per site. `cost_scale` multiplies every squared distance.
  LazySeeding(const SeedingLimits& limits, std::span<const std::uint64_t> row_counts, double cost_scale,
              std::uint64_t seed);

  [[nodiscard]] bool is_done() const;
  [[nodiscard]] std::uint32_t get_round() const { return round_; }
  [[nodiscard]] const std::vector<Sketch>& get_seeds() const { return seeds_; }
  // Excludes corrections, and seeds whose cost underflowed.
  [[nodiscard]] std::uint32_t get_separated_seed_count() const { return separated_seed_count_; }

  // Returns the sites to contact in this round, in ascending order of site_index.
  [[nodiscard]] std::vector<proto::SiteDraw> plan_round() const;

  // Takes one reply per entry of plan_round(), and returns the accepted seeds in encoded form.
  [[nodiscard]] std::string finish_round(std::span<const proto::SiteDraw> draws,
                                         std::span<const proto::SiteCandidates> replies);

 private:
  struct Candidate;

  [[nodiscard]] std::uint32_t choose_draw_count() const;
  void update_cost(Candidate& candidate, std::size_t first_seed, std::size_t end_seed) const;
  void accept_candidate(const Candidate& candidate, std::string& encoded);

  SeedingLimits limits_;
  double cost_scale_;
  std::uint64_t seed_;
  std::vector<double> stale_costs_;
  std::vector<Sketch> seeds_;
  std::vector<float> quantization_costs_;  // Per seed: its distance from the row that was drawn.
  std::uint32_t correction_count_ = 0;     // Seeds that only repair an earlier seed's quantization.
  std::uint32_t separated_seed_count_ = 0;
  std::uint32_t round_ = 0;
  std::uint64_t candidate_count_ = 0;
  double acceptance_rate_ = 1;  // Seeds per draw in the last round.
};

// The site's side: thins `draw`'s draws by fresh/stale cost and picks the rest by D², or uniformly if `assignment` has
// no seed. `site_key` identifies the site.
proto::SiteCandidates draw_candidates(const CellAssignment& assignment, std::uint64_t row_count,
                                      const proto::SiteDraw& draw, std::uint64_t seed, std::uint32_t round,
                                      std::uint64_t site_key);

}  // namespace coreset
