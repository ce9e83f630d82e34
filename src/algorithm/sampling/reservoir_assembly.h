#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/plan/job_plan.h"
#include "algorithm/sampling/reservoir.h"
#include "proto/sampling.pb.h"

namespace coreset {

using SitePages = std::vector<proto::SampledRows>;

// A reservoir row that its site must resend as float32.
struct MissingRow {
  std::uint64_t sample_index;
  std::size_t reservoir_index;
};

struct ReservoirAssembly {
  Reservoir reservoir;                                // Ordered by cell. The points of missing rows are undefined.
  std::vector<std::vector<MissingRow>> missing_rows;  // Per site.
};

// Merges identical rows and decodes the rest against `references`, one per cell (none if the plan's rows are exact).
// If more than kResendFraction of the rows cannot be decoded, those are subsampled within each cell.
// Throws kInvalidArgument if that would cost the accuracy bound, or if a page is malformed.
ReservoirAssembly assemble_reservoir(const JobPlan& plan, std::span<const SitePages> sites, MatrixView references,
                                     std::size_t cell_count, std::uint64_t seed);

}  // namespace coreset
