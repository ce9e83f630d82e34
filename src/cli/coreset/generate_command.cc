#include <fmt/format.h>

#include <memory>
#include <optional>

#include "base/error.h"
#include "cli/coreset/commands.h"
#include "formats/input_file.h"
#include "synthetic/synthetic_export.h"
#include "synthetic/synthetic_source.h"

namespace coreset {
namespace {

struct GenerateOptions {
  std::filesystem::path output_directory;
  std::string workload = "demo";
  std::optional<std::uint64_t> row_count;
  std::optional<std::size_t> dimension;
  std::optional<std::size_t> k;
  std::optional<std::size_t> site_count;
  std::vector<double> region_shares;
  std::uint64_t seed = 0;
  std::uint32_t first_day = 0;
  std::uint32_t revision = 0;
  double changed_share = 1;
  std::vector<std::string> site_names;
  SyntheticLayout layout;
};

struct ExportOptions {
  std::filesystem::path input_directory;
  std::filesystem::path output_path;
  std::string part;
  std::optional<std::uint64_t> row_count;
  std::uint64_t first_row = 0;
  std::uint64_t sample_seed = 0;
  std::string region;
  std::string site;
};

std::size_t find_name_index(std::string_view option, const std::string& name, std::size_t count,
                            std::string (*format_name)(std::size_t)) {
  for (std::size_t index = 0; index < count; ++index) {
    if (format_name(index) == name) return index;
  }
  throw Error(ErrorCode::kInvalidArgument, "{}={:?}, expected {} to {}", option, name, format_name(0),
              format_name(count - 1));
}

void generate_dataset(const GenerateOptions& options) {
  check_argument(!options.output_directory.empty(), "--output-directory is required");
  SyntheticParameters parameters = get_workload_parameters(options.workload);
  parameters.row_count = options.row_count.value_or(parameters.row_count);
  parameters.dimension = options.dimension.value_or(parameters.dimension);
  parameters.k = options.k.value_or(parameters.k);
  parameters.site_count = options.site_count.value_or(parameters.site_count);
  parameters.seed = options.seed;
  parameters.region_shares.resize(std::min(parameters.region_shares.size(), parameters.site_count));
  if (!options.region_shares.empty()) parameters.region_shares = options.region_shares;
  parameters.first_day = options.first_day;
  parameters.revision = options.revision;
  parameters.changed_share = options.changed_share;
  SyntheticLayout layout = options.layout;
  for (const std::string& name : options.site_names) {
    layout.site_indexes.push_back(find_name_index("--only-sites", name, parameters.site_count, format_site_name));
  }
  write_synthetic_dataset(parameters, options.output_directory, layout);
  fmt::print(stderr, "Generated {} rows of dimension {} in {} clusters, on {} sites in {} regions, under {}\n",
             parameters.row_count, parameters.dimension, parameters.k, parameters.site_count,
             parameters.region_shares.size(), options.output_directory.string());
}

std::unique_ptr<RowSource> open_part(const SyntheticParameters& parameters, const ExportOptions& options) {
  if (options.part == "centers") return open_planted_centers(parameters);
  if (options.part == "outliers") return open_synthetic_rows(parameters, {.includes_inliers = false});
  if (options.part == "site-rows") {
    return open_synthetic_site(parameters,
                               find_name_index("--site", options.site, parameters.site_count, format_site_name));
  }
  check_argument(options.row_count.has_value(), "--part {} requires --rows", options.part);
  RowFilter filter{.includes_outliers = options.part == "region-sample"};
  if (options.part == "region-sample") {
    filter.region_index =
        find_name_index("--region", options.region, parameters.region_shares.size(), format_region_name);
  }
  return shuffle_rows(open_synthetic_rows(parameters, filter), options.sample_seed);
}

void export_part(const ExportOptions& options) {
  check_argument(options.region.empty() || options.part == "region-sample", "--region requires --part region-sample");
  check_argument(options.site.empty() || options.part == "site-rows", "--site requires --part site-rows");
  const InputFile file(options.input_directory / kDatasetDescriptionName);
  std::string description(file.get_size_bytes(), '\0');
  file.read_bytes(0, std::as_writable_bytes(std::span(description)));

  const std::unique_ptr<RowSource> source = open_part(parse_synthetic_parameters(description), options);
  const std::uint64_t population = source->get_row_count();
  check_argument(options.first_row <= population, "--first-row={}, expected at most {}", options.first_row, population);
  const std::uint64_t row_count = std::min(options.row_count.value_or(population), population - options.first_row);
  const bool writes_to_stdout = options.output_path == "-";
  export_rows(*source, options.first_row, row_count, writes_to_stdout ? "/dev/stdout" : options.output_path);
  fmt::print(writes_to_stdout ? stderr : stdout,
             "{{\"row_count\": {}, \"population_row_count\": {}, \"dimension\": {}}}\n", row_count, population,
             source->get_dimension());
}

void define_export_command(CLI::App& command) {
  const auto options = std::make_shared<ExportOptions>();
  command.add_option("directory", options->input_directory, "Output directory of `coreset generate`")->required();
  command.add_option("--part", options->part, "Rows to export")
      ->required()
      ->check(CLI::IsMember({"centers", "outliers", "inlier-sample", "region-sample", "site-rows"}));
  command.add_option("--output", options->output_path, "Output .npy file, or - for standard output")->required();
  command.add_option("--rows", options->row_count, "Maximum row count; required for samples");
  command.add_option("--first-row", options->first_row, "Number of leading rows to omit");
  command.add_option("--sample-seed", options->sample_seed, "Seed that selects the sample");
  command.add_option("--region", options->region, "Region of region-sample, such as region-1");
  command.add_option("--site", options->site, "Site of site-rows, such as site-0007");
  command.callback([options] { export_part(*options); });
}

void define_generate_command(CLI::App& command) {
  const auto options = std::make_shared<GenerateOptions>();
  command.description("Generate a seeded synthetic dataset with skewed sites, clusters and outliers");
  command.add_option("--output-directory", options->output_directory, "New or empty directory");
  command.add_option("--workload", options->workload, "demo, nightly, embeddings, full, large-k-host or large-k")
      ->capture_default_str();
  command.add_option("--rows", options->row_count, "Total row count");
  command.add_option("--dimension", options->dimension, "Values per row");
  command.add_option("--k", options->k, "Number of planted clusters");
  command.add_option("--sites", options->site_count, "Number of sites");
  command.add_option("--region-shares", options->region_shares, "Relative region sizes, such as 55,25,15,5")
      ->delimiter(',');
  command.add_option("--seed", options->seed, "Seed of the data")->capture_default_str();
  command.add_flag("--on-read", options->layout.is_generated_on_read, "Write small descriptions instead of rows");
  command.add_option("--first-day", options->first_day, "First day of the window of 28 days")->capture_default_str();
  command.add_option("--days", options->layout.day_count,
                     "Write this many last days of the window, as dt=DATE partitions");
  command.add_option("--revision", options->revision, "Above 0, rewrite the rows of revision 0")->capture_default_str();
  command.add_option("--changed-share", options->changed_share, "Share of the rows that --revision replaces")
      ->capture_default_str();
  command.add_option("--only-sites", options->site_names, "Write only these, such as site-0003,site-0007")
      ->delimiter(',');
  command.require_subcommand(0, 1);
  define_export_command(*command.add_subcommand("export", "Write part of a generated dataset as a .npy file"));
  command.callback([options, &command] {
    if (command.get_subcommands().empty()) generate_dataset(*options);
  });
}

const CommandRegistration kRegistration("generate", define_generate_command);

}  // namespace
}  // namespace coreset
