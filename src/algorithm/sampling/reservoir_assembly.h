#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/sampling/reservoir.h"
#include "algorithm/sampling/sample_header.h"
#include "base/random.h"

namespace coreset {

// The pages of one site's sample that a relay has received.
struct SiteHeaders {
  // Throws kInvalidArgument, without effect, if `page` is malformed.
  void append_page(const proto::SamplePage& page, std::size_t cell_count);

  std::vector<SampleHeader> headers;
  std::vector<double> weights;  // The rows' own.
};

struct ReservoirAssembly {
  Reservoir reservoir;                     // Without points. All noise costs are 0.
  std::vector<std::uint32_t> modulo_keys;  // Per row.
  // Per non-empty cell, its row of lowest cost.
  std::vector<std::size_t> reference_rows;
};

// Merges equal rows, and orders them by cell. `random` chooses their representatives.
[[nodiscard]] ReservoirAssembly assemble_reservoir(std::span<const SiteHeaders> sites, std::size_t cell_count,
                                                   const RandomStream& random);

}  // namespace coreset
