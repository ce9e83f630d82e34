#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "algorithm/reservoir/reservoir.h"

namespace coreset {

// Rows that a relay requests from one site, one page after another.
struct RowStream {
  std::size_t site_index;
  std::vector<std::uint32_t> rows;  // In the order of their sample indexes, so that the site reads sequentially.
};

// Divides the indexes of `origins` for which `is_requested` holds into streams. A site with a large share of them gets
// several, so that its encoding, the transfer and the relay's decoding overlap. `is_requested` may be empty.
[[nodiscard]] std::vector<RowStream> plan_row_streams(std::span<const RowOrigin> origins, std::size_t page_row_count,
                                                      const std::function<bool(std::size_t)>& is_requested = {});

}  // namespace coreset
