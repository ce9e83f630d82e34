// The parameters of a synthetic dataset and its division into sites. docs/synthetic-data.md describes the data.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

// Every row is a pure function of these parameters and its index.
struct SyntheticParameters {
  std::uint64_t row_count = 0;
  std::size_t dimension = 0;
  std::size_t k = 0;
  std::size_t site_count = 0;
  std::vector<double> region_shares = {25, 25, 25, 25};  // Relative row counts.
  std::uint64_t seed = 0;
};

// Returns the parameters of "demo", "nightly" or "full". Throws kInvalidArgument for another name.
SyntheticParameters get_workload_parameters(std::string_view workload);

struct SyntheticSite {
  std::size_t region_index = 0;
  std::uint64_t first_row = 0;  // The number of rows in all earlier sites.
  std::uint64_t row_count = 0;
  // The outliers are the rows 0, outlier_stride, 2 * outlier_stride, and so on. Only one site has any.
  std::uint64_t outlier_count = 0;
  std::uint64_t outlier_stride = 0;
};

// Throws kInvalidArgument if a parameter is out of range.
std::vector<SyntheticSite> plan_synthetic_sites(const SyntheticParameters& parameters);

std::string format_region_name(std::size_t region_index);
std::string format_site_name(std::size_t site_index);

// Returns the text of a site's .synthetic file.
std::string format_site_description(const SyntheticParameters& parameters, std::size_t site_index);
// Returns the text of dataset.json: the parameters and, for other programs, the sites.
std::string format_dataset_description(const SyntheticParameters& parameters);

// These throw kInvalidArgument on malformed text or another generator version. The first accepts both descriptions.
SyntheticParameters parse_synthetic_parameters(std::string_view description);
std::size_t parse_site_index(std::string_view site_description);

}  // namespace coreset
