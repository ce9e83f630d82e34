// The command profile, which writes an assign job's segment profile as Parquet (docs/analytics.md).
#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>
#include <memory>
#include <numeric>
#include <set>

#include "base/matrix_operations.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/fetch.h"
#include "cli/coreset/label_file_export.h"
#include "features/original_units.h"
#include "formats/arrow/arrow_functions.h"
#include "formats/npy.h"

namespace coreset {
namespace {

using Counts = std::vector<std::int64_t>;
using Numbers = std::vector<double>;

struct ProfileOptions {
  ClientOptions client;
  std::string job_id;
  std::filesystem::path segments_path;
  std::filesystem::path moves_path;
};

// A zero denominator gives 0.
Numbers divide_values(Numbers numerators, const Numbers& denominators) {
  std::ranges::transform(numerators, denominators, numerators.begin(), [](double numerator, double denominator) {
    return denominator > 0 ? numerator / denominator : 0;
  });
  return numerators;
}

Counts subtract_counts(Counts counts, const Counts& subtrahends) {
  std::ranges::transform(counts, subtrahends, counts.begin(), std::minus());
  return counts;
}

// Returns the centers of profile.json, or none, without the text of that document.
Float64Matrix download_original_centers(ApiClient& client, const std::string& job_id) {
  const Json report = client.send_request("GET", make_job_target(job_id) + "/" + kReportFile);
  const bool is_standardized = !report.at("feature_mean").is_null();
  if (is_standardized && report.at("parameters").at("metric") == "cosine") return {};
  const std::size_t dimension = report.at("dimension");
  const std::string header = make_npy_header("<f8", {report.at("center_count").get<std::uint64_t>(), dimension});
  std::string bytes;
  client.download(
      make_job_target(job_id) + "/" + kCentersFile, [&] { bytes.clear(); },
      [&](std::string_view chunk) { bytes += chunk; });
  check_argument(bytes.starts_with(header), "cannot read {}: it lacks the shape that the report gives", kCentersFile);
  Float64Matrix centers = parse_matrix<double>(std::string_view(bytes).substr(header.size()), dimension, kCentersFile);
  if (is_standardized)
    restore_original_units(report.at("feature_mean").get<Numbers>(), report.at("feature_scale").get<Numbers>(),
                           centers);
  return centers;
}

std::vector<TableColumn> make_segment_columns(const Json& profile, Float64MatrixView centers) {
  const Numbers row_counts = profile.at("row_counts");
  Counts labels(row_counts.size());
  std::ranges::iota(labels, 0);
  const double total_row_count = std::accumulate(row_counts.begin(), row_counts.end(), 0.0);
  std::vector<TableColumn> columns = {{"label", labels},
                                      {"row_count", profile.at("row_counts").get<Counts>()},
                                      {"row_share", divide_values(row_counts, Numbers(labels.size(), total_row_count))},
                                      {"total_weight", profile.at("weights").get<Numbers>()},
                                      {"total_cost", profile.at("costs").get<Numbers>()},
                                      {"spread", profile.at("spreads").get<Numbers>()}};
  for (const Json& region : profile.at("regions")) {
    columns.emplace_back("share_in_" + region.at("region").get<std::string>(),
                         divide_values(region.at("row_counts"), row_counts));
  }
  if (const Json& moves = profile.at("moves"); !moves.is_null()) {
    const Counts unmoved_counts = moves.at("unmoved_row_counts");
    columns.emplace_back("moved_in_count", subtract_counts(profile.at("row_counts"), unmoved_counts));
    Counts moved_out_counts = subtract_counts(moves.at("previous_row_counts"), unmoved_counts);
    moved_out_counts.resize(labels.size());  // The comparison job may have more centers.
    columns.emplace_back("moved_out_count", std::move(moved_out_counts));
  }
  const Json& feature_names = profile.at("feature_names");
  // SQL engines compare names without their case.
  std::set<std::string> names;
  const auto claim_name = [&](std::string& name, std::string_view prefix) {
    while (!names.insert(boost::algorithm::to_lower_copy(name)).second) name.insert(0, prefix);
  };
  for (TableColumn& column : columns) claim_name(column.name, "_");
  for (std::size_t feature = 0; feature < centers.dimension; ++feature) {
    std::string name =
        feature_names.empty() ? fmt::format("feature_{}", feature) : feature_names.at(feature).get<std::string>();
    claim_name(name, "feature_");
    Numbers values(centers.row_count);
    for (std::size_t row = 0; row < values.size(); ++row) values[row] = centers.get_row(row)[feature];
    columns.emplace_back(std::move(name), std::move(values));
  }
  return columns;
}

void write_profile(const ProfileOptions& options) {
  check_labels_path(options.segments_path);
  check_labels_path(options.moves_path);
  const auto resolve_path = [](const std::filesystem::path& path) {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(path));
  };
  check_argument(options.segments_path.empty() || options.moves_path.empty() ||
                     resolve_path(options.segments_path) != resolve_path(options.moves_path),
                 "--output and --moves-output are both {}, expected two files", options.segments_path.string());
  ApiClient client = options.client.create_client();
  const Json profile = client.send_request("GET", make_job_target(options.job_id) + "/profile.json?include_centers=0");
  const Json& moves = profile.at("moves");
  check_argument(options.moves_path.empty() || !moves.is_null(),
                 "job_id={} counted no moves; run `coreset assign` with --compare-with", options.job_id);
  ParquetMetadata metadata = {{"coreset.job_id", options.job_id}};
  const std::vector<TableColumn> columns =
      make_segment_columns(profile, download_original_centers(client, options.job_id));
  get_arrow_functions().write_table_parquet(options.segments_path, columns, metadata);
  if (options.moves_path.empty()) return;
  metadata["coreset.is_complete"] = moves.at("is_complete").dump();
  get_arrow_functions().write_table_parquet(
      options.moves_path,
      {{"from_label", moves.at("from_labels").get<Counts>()},
       {"to_label", moves.at("to_labels").get<Counts>()},
       {moves.at("is_complete") ? "row_count" : "min_row_count", moves.at("row_counts").get<Counts>()}},
      metadata);
}

const CommandRegistration kProfile("profile", [](CLI::App& command) {
  command.description("Write the size, spread, regions and center of each segment of a done assign job");
  const auto options = std::make_shared<ProfileOptions>();
  add_client_options(command, options->client);
  command.remove_option(command.get_option("--json"));
  command.add_option("JOB_ID", options->job_id, "An assign job")->required();
  command.add_option("--output", options->segments_path, "Parquet file with one row per segment")->required();
  command.add_option("--moves-output", options->moves_path, "Parquet file with the moves between segments");
  command.callback([options] { write_profile(*options); });
});

}  // namespace
}  // namespace coreset
