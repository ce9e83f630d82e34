#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "formats/row_source.h"
#include "synthetic/synthetic_dataset.h"

namespace coreset {

// Opens the rows of one site. `description` is the text of the site's .synthetic file. Each row is a pure function of
// the description and the row index. Throws kInvalidArgument if the description is malformed.
std::unique_ptr<RowSource> open_synthetic_source(std::string_view description);

// Opens the site's window, or only `day`, which may lie outside it.
// Takes O(k + dimension + site_count) time, and keeps 8 bytes per cluster.
std::unique_ptr<RowSource> open_synthetic_site(const SyntheticParameters& parameters, std::size_t site_index,
                                               std::optional<std::uint32_t> day = {});

// Returns the k planted centers as rows, in descending order of expected cluster size.
std::unique_ptr<RowSource> open_planted_centers(const SyntheticParameters& parameters);

}  // namespace coreset
