#include "synthetic/synthetic_dataset.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/error.h"

namespace coreset {
namespace {

// Increment this when any generated value changes: stored descriptions must not silently yield other rows.
constexpr int kGeneratorVersion = 1;
// The same rows, rounded to float16.
constexpr int kFloat16GeneratorVersion = 2;
constexpr std::uint64_t kRowsPerOutlier = 5000;
constexpr std::uint64_t kMaxOutlierCount = 200'000;
constexpr std::uint32_t kMaxDay = 100'000;

void check_range(std::string_view name, std::uint64_t value, std::uint64_t max_value) {
  check_argument(value >= 1 && value <= max_value, "cannot generate data: {}={}, expected 1 to {}", name, value,
                 max_value);
}

void check_parameters(const SyntheticParameters& parameters) {
  check_range("row_count", parameters.row_count, 1'000'000'000'000'000);
  check_range("dimension", parameters.dimension, 65'536);
  check_range("k", parameters.k, 1'000'000);
  check_range("site_count", parameters.site_count, 10'000);
  check_range("region_count", parameters.region_shares.size(), parameters.site_count);
  check_argument(std::ranges::all_of(parameters.region_shares, [](double share) { return share > 0 && share < 1e15; }),
                 "cannot generate data: region_shares={}, expected positive values below 1e15",
                 parameters.region_shares);
  check_argument(parameters.first_day <= kMaxDay, "cannot generate data: day={}, expected at most {}",
                 parameters.first_day, kMaxDay);
  check_argument(parameters.changed_share >= 0 && parameters.changed_share <= 1,
                 "cannot generate data: changed_share={}, expected 0 to 1", parameters.changed_share);
}

// Returns integers that are proportional to `weights` and sum to exactly `total`.
std::vector<std::uint64_t> divide_rows(std::uint64_t total, const std::vector<double>& weights) {
  std::vector<double> cumulative_weights(weights.size());
  std::partial_sum(weights.begin(), weights.end(), cumulative_weights.begin());
  std::vector<std::uint64_t> counts;
  std::uint64_t begin = 0;
  for (const double cumulative_weight : cumulative_weights) {
    const double fraction = cumulative_weight / cumulative_weights.back();
    const auto end = static_cast<std::uint64_t>(std::round(fraction * static_cast<double>(total)));
    counts.push_back(end - begin);
    begin = end;
  }
  return counts;
}

nlohmann::ordered_json convert_to_json(const SyntheticParameters& parameters) {
  return {{"generator_version", parameters.is_float16 ? kFloat16GeneratorVersion : kGeneratorVersion},
          {"row_count", parameters.row_count},
          {"dimension", parameters.dimension},
          {"k", parameters.k},
          {"site_count", parameters.site_count},
          {"region_shares", parameters.region_shares},
          {"seed", parameters.seed},
          {"has_embeddings", parameters.has_embeddings},
          {"first_day", parameters.first_day},
          {"revision", parameters.revision},
          {"changed_share", parameters.changed_share}};
}

// The library's conversion truncates and wraps, and is undefined for a large floating-point value.
template <typename T = std::uint64_t>
T read_unsigned(const nlohmann::json& json, const char* name) {
  const nlohmann::json& value = json.at(name);
  check_argument(value.is_number_unsigned() && value.get<std::uint64_t>() <= std::numeric_limits<T>::max(),
                 "cannot read synthetic data: {}={}, expected an integer from 0 to {}", name, value.dump(),
                 std::numeric_limits<T>::max());
  return value.get<T>();
}

// Returns read_fields(json), with the library's exceptions converted to Error.
template <typename ReadFields>
auto parse_description(std::string_view description, const ReadFields& read_fields) {
  try {
    const nlohmann::json json = nlohmann::json::parse(description);
    const std::uint64_t version = read_unsigned(json, "generator_version");
    check_argument(version == kGeneratorVersion || version == kFloat16GeneratorVersion,
                   "cannot read synthetic data: generator_version={}, expected {} or {}; generate the data again",
                   version, kGeneratorVersion, kFloat16GeneratorVersion);
    return read_fields(json);
  } catch (const nlohmann::json::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "cannot parse the description of synthetic data: {}", error.what());
  }
}

// The 24 regions' shares follow Zipf's law with exponent 1. The first region, the coordinator's, is the third largest.
SyntheticParameters make_large_k_parameters(std::uint64_t row_count, std::size_t k, std::size_t site_count) {
  std::vector<double> shares(24);
  for (std::size_t index = 0; index < shares.size(); ++index) shares[index] = 1 / static_cast<double>(index + 1);
  std::rotate(shares.begin(), shares.begin() + 2, shares.begin() + 3);
  return {.row_count = row_count,
          .dimension = 1024,
          .k = k,
          .site_count = site_count,
          .region_shares = shares,
          .has_embeddings = true,
          .is_float16 = true};
}

}  // namespace

SyntheticParameters get_workload_parameters(std::string_view workload) {
  if (workload == "demo") return {.row_count = 4'000'000, .dimension = 64, .k = 20, .site_count = 16};
  if (workload == "large-k-host") return make_large_k_parameters(100'000'000, 16'384, 240);
  if (workload == "large-k") return make_large_k_parameters(1'000'000'000, 65'536, 1000);
  check_argument(workload == "nightly" || workload == "embeddings" || workload == "full",
                 "workload={:?}, expected demo, nightly, embeddings, full, large-k-host or large-k", workload);
  const std::uint64_t row_count = workload == "full" ? 30'000'000'000 : 100'000'000;
  return {.row_count = row_count,
          .dimension = 256,
          .k = 5000,
          .site_count = 800,
          .has_embeddings = workload == "embeddings"};
}

std::vector<SyntheticSite> plan_synthetic_sites(const SyntheticParameters& parameters) {
  check_parameters(parameters);
  const std::size_t region_count = parameters.region_shares.size();
  const std::vector<std::uint64_t> region_row_counts = divide_rows(parameters.row_count, parameters.region_shares);
  std::vector<SyntheticSite> sites(parameters.site_count);
  for (std::size_t region = 0; region < region_count; ++region) {
    std::vector<double> weights;
    for (std::size_t site = region; site < sites.size(); site += region_count) {
      weights.push_back(1 / std::sqrt(std::sqrt(static_cast<double>(site + 1))));  // Zipf, exponent 0.25.
    }
    std::size_t site = region;
    for (const std::uint64_t row_count : divide_rows(region_row_counts[region], weights)) {
      sites[site] = {.region_index = region, .row_count = row_count};
      site += region_count;
    }
  }
  for (std::size_t site = 1; site < sites.size(); ++site) {
    sites[site].first_row = sites[site - 1].first_row + sites[site - 1].row_count;
  }

  if (parameters.has_embeddings) return sites;
  // A site of median size in the second region, which is remote from the coordinator.
  const std::size_t median_site = sites.size() / 2 / region_count * region_count;
  SyntheticSite& site = sites[std::min(median_site + 1, sites.size() - 1)];
  site.outlier_count = std::min(std::clamp<std::uint64_t>(parameters.row_count / kRowsPerOutlier, 1, kMaxOutlierCount),
                                site.row_count / 2);
  if (site.outlier_count > 0) site.outlier_stride = site.row_count / site.outlier_count;
  return sites;
}

std::string format_region_name(std::size_t region_index) { return fmt::format("region-{}", region_index); }

std::string format_site_name(std::size_t site_index) { return fmt::format("site-{:04}", site_index); }

std::string format_day_name(std::uint32_t day) {
  const std::chrono::year_month_day date(std::chrono::sys_days(std::chrono::year(2026) / 1 / 1) +
                                         std::chrono::days(day));
  return fmt::format("dt={}-{:02}-{:02}", int{date.year()}, unsigned{date.month()}, unsigned{date.day()});
}

std::string format_site_description(const SyntheticParameters& parameters, std::size_t site_index,
                                    std::optional<std::uint32_t> day) {
  nlohmann::ordered_json json = convert_to_json(parameters);
  json["site_index"] = site_index;
  if (day) {
    json.erase("first_day");
    json["day"] = *day;
  }
  return json.dump() + '\n';
}

std::string format_dataset_description(const SyntheticParameters& parameters) {
  nlohmann::ordered_json json = convert_to_json(parameters);
  json["outlier_count"] = 0;
  std::size_t site_index = 0;
  for (const SyntheticSite& site : plan_synthetic_sites(parameters)) {
    if (site.outlier_count > 0) json["outlier_count"] = site.outlier_count;
    json["sites"].push_back({{"region", format_region_name(site.region_index)},
                             {"site", format_site_name(site_index++)},
                             {"row_count", site.row_count},
                             {"outlier_count", site.outlier_count}});
  }
  return json.dump(2) + '\n';
}

SyntheticParameters parse_synthetic_parameters(std::string_view description) {
  return parse_description(description, [](const nlohmann::json& json) {
    SyntheticParameters parameters;
    parameters.row_count = read_unsigned(json, "row_count");
    parameters.dimension = read_unsigned(json, "dimension");
    parameters.k = read_unsigned(json, "k");
    parameters.site_count = read_unsigned(json, "site_count");
    json.at("region_shares").get_to(parameters.region_shares);
    parameters.seed = read_unsigned(json, "seed");
    parameters.has_embeddings = json.value("has_embeddings", parameters.has_embeddings);
    parameters.is_float16 = json.at("generator_version") == kFloat16GeneratorVersion;
    if (json.contains("first_day")) parameters.first_day = read_unsigned<std::uint32_t>(json, "first_day");
    if (json.contains("revision")) parameters.revision = read_unsigned<std::uint32_t>(json, "revision");
    parameters.changed_share = json.value("changed_share", parameters.changed_share);
    check_parameters(parameters);
    return parameters;
  });
}

std::size_t parse_site_index(std::string_view site_description) {
  return parse_description(site_description,
                           [](const nlohmann::json& json) { return read_unsigned(json, "site_index"); });
}

std::optional<std::uint32_t> parse_site_day(std::string_view site_description) {
  return parse_description(site_description, [](const nlohmann::json& json) {
    return json.contains("day") ? std::optional(read_unsigned<std::uint32_t>(json, "day")) : std::nullopt;
  });
}

}  // namespace coreset
