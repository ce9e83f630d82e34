// The parameters of a synthetic dataset and its division into sites. docs/synthetic-data.md describes the data.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

// A site's rows are a window of this many days. Day D has the (D mod kWindowDayCount)-th of as many equal ranges of row
// indexes, so sliding the window by one day replaces the rows of one range.
inline constexpr std::uint32_t kWindowDayCount = 28;

// Every row is a pure function of these parameters and its index.
struct SyntheticParameters {
  std::uint64_t row_count = 0;
  std::size_t dimension = 0;
  std::size_t k = 0;
  std::size_t site_count = 0;
  std::vector<double> region_shares = {25, 25, 25, 25};  // Relative row counts.
  std::uint64_t seed = 0;
  bool has_embeddings = false;  // Selects the distribution.
  bool is_float16 = false;      // Rounds the sites' rows.
  std::uint32_t first_day = 0;
  // A revision above 0 replaces a random `changed_share` of the rows of revision 0.
  std::uint32_t revision = 0;
  double changed_share = 1;
};

// Returns the parameters of a workload of docs/synthetic-data.md. Throws kInvalidArgument for another name.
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
// Returns dt=2026-01-01 for day 0.
std::string format_day_name(std::uint32_t day);

// Returns the text of the .synthetic file of a site, or of one day at that site, which is the same in every window.
std::string format_site_description(const SyntheticParameters& parameters, std::size_t site_index,
                                    std::optional<std::uint32_t> day = {});
// Returns the text of dataset.json: the parameters and, for other programs, the sites.
std::string format_dataset_description(const SyntheticParameters& parameters);

// These throw kInvalidArgument on malformed text or another generator version. The first accepts both descriptions.
SyntheticParameters parse_synthetic_parameters(std::string_view description);
std::size_t parse_site_index(std::string_view site_description);
std::optional<std::uint32_t> parse_site_day(std::string_view site_description);

}  // namespace coreset
