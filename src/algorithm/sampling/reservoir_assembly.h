#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "algorithm/reservoir/reservoir.h"
#include "algorithm/sampling/sample_header.h"
#include "base/random.h"

namespace coreset {

// One site's sample of one slice.
struct SiteHeaders {
  std::vector<SampleHeader> headers;
  std::vector<double> weights;  // The rows' own.
};

// The bytes that sites have already sent for some rows. See RowFetch::keep_records.
struct RowRecords {
  struct Record {
    const char* bytes = nullptr;  // In a file, so damage may change them at any time.
    std::uint32_t checksum = 0;
  };

  // The bytes are null if `row` has none.
  [[nodiscard]] Record find_record(std::size_t row) const {
    const auto position = std::ranges::lower_bound(rows, row);
    if (position == rows.end() || *position != row) return {};
    const std::size_t index = position - rows.begin();
    return {&bytes[bytes.size() / rows.size() * index], checksums[index]};
  }

  std::vector<std::uint32_t> rows;  // Ascending.
  std::vector<std::uint32_t> checksums;
  std::string_view bytes;
  std::shared_ptr<const void> owner;
};

struct ReservoirAssembly {
  // Without points and anchors. All noise costs are 0, and the origins index the sites of the slice.
  Reservoir reservoir;
  // Per row.
  Buffer<std::uint32_t> modulo_keys;
  Buffer<Bfloat16> sketch_costs;
  RowRecords records;
};

// Merges equal rows, and orders them by cell. `random` chooses their representatives.
[[nodiscard]] ReservoirAssembly assemble_reservoir(std::span<const SiteHeaders> sites, std::size_t cell_count,
                                                   const RandomStream& random);

}  // namespace coreset
