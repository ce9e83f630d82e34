// Writes a synthetic dataset, or parts of it, as files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>

#include "formats/row_source.h"
#include "synthetic/synthetic_dataset.h"

namespace coreset {

inline constexpr std::string_view kDatasetDescriptionName = "dataset.json";

struct SyntheticLayout {
  bool is_generated_on_read = false;
  // If positive, only this many last days of the window are written, each to its own subdirectory of the site's.
  std::uint32_t day_count = 0;
  std::vector<std::size_t> site_indexes;  // Empty selects all sites.
};

// Writes <region>/<site>/rows.npy, or rows.synthetic if `is_generated_on_read`, and finally dataset.json. Throws
// kInvalidArgument if `output_directory` is not empty, and kResourceExhausted if its file system is too small.
void write_synthetic_dataset(const SyntheticParameters& parameters, const std::filesystem::path& output_directory,
                             const SyntheticLayout& layout);

struct RowFilter {
  std::optional<std::size_t> region_index;  // Empty selects all regions.
  bool includes_inliers = true;
  bool includes_outliers = true;
};

// Returns the rows of all sites that pass `filter`, in site order.
std::unique_ptr<RowSource> open_synthetic_rows(const SyntheticParameters& parameters, const RowFilter& filter);

// Returns the rows of `source` in seeded random order, so that each prefix is a uniform sample without replacement.
std::unique_ptr<RowSource> shuffle_rows(std::unique_ptr<RowSource> source, std::uint64_t seed);

// Writes `row_count` rows from `first_row` on as a float32 or float16 .npy file, in parallel and with bounded memory.
void export_rows(const RowSource& source, std::uint64_t first_row, std::uint64_t row_count,
                 const std::filesystem::path& path, bool is_float16 = false);

}  // namespace coreset
