#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/sampling/reservoir.h"
#include "algorithm/sampling/sample_header.h"
#include "base/random.h"

namespace coreset {

// One site's sample of one slice.
struct SiteHeaders {
  std::vector<SampleHeader> headers;
  std::vector<double> weights;  // The rows' own.
};

struct ReservoirAssembly {
  // Without points and anchors. All noise costs are 0, and the origins index the sites of the slice.
  Reservoir reservoir;
  // Per row.
  Buffer<std::uint32_t> modulo_keys;
  Buffer<Bfloat16> sketch_costs;
  // Empty, or per row null or the bytes that its site has already sent. See RowFetch::keep_records.
  std::vector<const char*> records;
};

// Merges equal rows, and orders them by cell. `random` chooses their representatives.
[[nodiscard]] ReservoirAssembly assemble_reservoir(std::span<const SiteHeaders> sites, std::size_t cell_count,
                                                   const RandomStream& random);

}  // namespace coreset
