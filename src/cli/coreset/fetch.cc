#include "cli/coreset/fetch.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <numeric>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/progress.h"
#include "formats/arrow/arrow_functions.h"
#include "formats/arrow/input_checks.h"
#include "formats/npy.h"
#include "formats/output_file.h"
#include "model/model.h"
#include "storage/file_system/file_set.h"
#include "storage/file_system/file_system.h"
#include "storage/file_system/temporary_directory.h"

namespace coreset {
namespace {

constexpr const char* kStagingPrefix = ".coreset-fetch-";
constexpr std::uint64_t kProgressIntervalBytes = std::uint64_t{8} << 20U;
constexpr std::size_t kBatchSizeBytes = std::size_t{1} << 20U;

// Passes the bytes of one array, and their offset in its .npy file, to `write_bytes`. A retry starts again at offset 0.
// `expected_size_bytes` only scales the progress display.
void download_array(ApiClient& client, const std::string& job_id, const std::string& name,
                    std::uint64_t expected_size_bytes,
                    const std::function<void(std::uint64_t, std::string_view)>& write_bytes) {
  ProgressLine progress;
  std::uint64_t offset = 0;
  client.download(
      make_job_target(job_id) + "/" + name, [&] { offset = 0; },
      [&](std::string_view bytes) {
        write_bytes(offset, bytes);
        offset += bytes.size();
        if (offset % kProgressIntervalBytes < bytes.size()) {
          progress.show_progress(std::min(1.0, static_cast<double>(offset) / static_cast<double>(expected_size_bytes)),
                                 fmt::format("{}, {}", name, format_size(offset)));
        }
      });
}

void download_file(ApiClient& client, const std::string& job_id, const std::filesystem::path& path,
                   std::uint64_t expected_size_bytes) {
  const std::unique_ptr<File> file = get_system_file_system().create_file(path);
  // Every attempt yields the same bytes, so a retry overwrites the file in place.
  download_array(client, job_id, path.filename().string(), expected_size_bytes,
                 [&](std::uint64_t offset, std::string_view bytes) { file->write_at(offset, bytes); });
}

// Converts a .npy file of points of type T to Parquet as it arrives, one batch at a time.
template <typename T>
class PointConverter {
 public:
  PointConverter(const std::filesystem::path& path, std::span<const double> weights, std::size_t dimension,
                 const ParquetMetadata& metadata)
      : writer_(get_arrow_functions().create_coreset_writer(path, dimension, metadata, std::is_same_v<T, double>)),
        weights_(weights),
        row_size_bytes_(dimension * sizeof(T)),
        batch_(kBatchSizeBytes / row_size_bytes_ + 1, dimension) {}

  // `offset` counts from the end of the header.
  void write_bytes(std::uint64_t offset, std::string_view bytes) {
    if (offset + bytes.size() > weights_.size() * row_size_bytes_) {
      throw Error(ErrorCode::kDataLoss, "cannot convert {}: it exceeds row_count={}", kPointsFile, weights_.size());
    }
    // This skips what an earlier attempt has delivered.
    while (next_offset_ < offset + bytes.size()) {
      const std::size_t first_row = next_offset_ / row_size_bytes_ / batch_.get_row_count() * batch_.get_row_count();
      const std::size_t row_count = std::min(batch_.get_row_count(), weights_.size() - first_row);
      const std::size_t batch_offset = next_offset_ - first_row * row_size_bytes_;
      const std::size_t missing_size = row_count * row_size_bytes_ - batch_offset;
      const std::size_t copied_size = bytes.copy(reinterpret_cast<char*>(batch_.get_mutable_view().data) + batch_offset,
                                                 missing_size, next_offset_ - offset);
      next_offset_ += copied_size;
      if (copied_size == missing_size)
        writer_->append_rows(batch_.get_view().slice_rows(0, row_count), weights_.subspan(first_row, row_count));
    }
  }

  void commit_file() { writer_->commit(); }

 private:
  std::unique_ptr<CoresetWriter> writer_;
  std::span<const double> weights_;
  std::size_t row_size_bytes_;
  BasicMatrix<T> batch_;
  std::uint64_t next_offset_ = 0;
};

void download_coreset_parquet(ApiClient& client, const std::string& job_id, const std::filesystem::path& path,
                              std::span<const double> weights, std::size_t dimension, const ParquetMetadata& metadata) {
  const std::string float32_header = make_npy_header("<f4", {weights.size(), dimension});
  const std::string float64_header = make_npy_header("<f8", {weights.size(), dimension});
  std::string header(float32_header.size(), '\0');
  std::optional<std::variant<PointConverter<float>, PointConverter<double>>> converter;
  const auto get_converter = [&]() -> auto& {
    if (converter) return *converter;
    if (header == float32_header) return converter.emplace(std::in_place_index<0>, path, weights, dimension, metadata);
    if (header == float64_header) return converter.emplace(std::in_place_index<1>, path, weights, dimension, metadata);
    throw Error(ErrorCode::kDataLoss, "cannot convert {}: expected float32 or float64 values of shape=({}, {})",
                kPointsFile, weights.size(), dimension);
  };
  const auto write_bytes = [&](std::uint64_t offset, std::string_view bytes) {
    if (offset < header.size()) {
      bytes.remove_prefix(bytes.copy(&header[offset], header.size() - offset));
      offset = header.size();
    }
    if (bytes.empty()) return;
    std::visit([&](auto& points) { points.write_bytes(offset - header.size(), bytes); }, get_converter());
  };
  download_array(client, job_id, kPointsFile, weights.size() * dimension * sizeof(float), write_bytes);
  std::visit([](auto& points) { points.commit_file(); }, get_converter());
}

// Needs the centers, and the weights unless `is_centers_only`, as .npy files in `directory`. Returns the names of the
// files that it wrote there.
std::vector<std::string> write_parquet_files(ApiClient& client, const std::filesystem::path& directory,
                                             const Json& report, bool is_centers_only) {
  const ParquetMetadata metadata = {{"job_id", report.at("job_id")},
                                    {"parameters", report.at("parameters").dump()},
                                    {"versions", report.at("versions").dump()}};
  const Float64Matrix centers = read_npy_float64_matrix(directory / kCentersFile);
  std::vector<std::int64_t> ids(centers.get_row_count());
  std::ranges::iota(ids, 0);
  get_arrow_functions().write_centers_parquet(directory / kCentersParquetFile, ids, centers,
                                              report.at("cluster_sizes").get<std::vector<double>>(), metadata);
  if (is_centers_only) return {kCentersParquetFile};
  download_coreset_parquet(client, report.at("job_id"), directory / kCoresetParquetFile,
                           read_npy_vector(directory / kWeightsFile), centers.get_dimension(), metadata);
  return {kCoresetParquetFile, kCentersParquetFile};
}

Model make_model(Float64Matrix centers, const Json& report) {
  // A member is null, or missing from the report of an earlier release, if it does not apply.
  const auto get_member = [&]<typename T>(const char* name, const T& default_value) {
    return report.contains(name) && !report[name].is_null() ? report[name].get<T>() : default_value;
  };
  return {.centers = std::move(centers),
          .transform = {.means = get_member("feature_mean", std::vector<double>()),
                        .scales = get_member("feature_scale", std::vector<double>()),
                        .is_cosine = report.at("parameters").at("metric") == "cosine",
                        .skips_zero_vectors = report.at("parameters").at("skip_zero_vectors")},
          .feature_names = get_member("feature_names", std::vector<std::string>()),
          .vector_column = get_member("vector_column", std::string()),
          .tensor_layout = get_member("tensor_layout", std::string()),
          .job_id = report.at("job_id")};
}

// Returns the files in `directory` that an earlier job than that of `report` has left. `new_names` will be replaced.
std::vector<std::filesystem::path> list_obsolete_files(const std::filesystem::path& directory, const Json& report,
                                                       std::span<const std::string> new_names) {
  const std::string job_id = report.at("job_id");
  std::vector<std::filesystem::path> paths;
  const Json old_report = Json::parse(std::ifstream(directory / kReportFile), nullptr, /*allow_exceptions=*/false);
  for (const char* name : {kPointsFile, kWeightsFile, kCentersFile, kParentIdsFile}) {
    if (std::ranges::contains(new_names, name) || !std::filesystem::is_regular_file(directory / name)) continue;
    // An array does not name its job, so without a report it could be an earlier result or the user's own file.
    check_argument(old_report.contains("job_id"),
                   "output_directory={} holds {} without a {}, so it would look like a result of job_id={}; remove it, "
                   "or choose another output_directory",
                   directory.string(), name, kReportFile, job_id);
    if (old_report["job_id"] != job_id) paths.push_back(directory / name);
  }
  if (!std::ranges::contains(new_names, kModelFile) && std::filesystem::is_regular_file(directory / kModelFile))
    paths.push_back(directory / kModelFile);
  // A file of one of these names may also be the user's own, or hold this job's exported labels.
  for (const auto& [name, key] :
       {std::pair{kCoresetParquetFile, "job_id"}, {kCentersParquetFile, "job_id"}, {kLabelsFile, "source_job_id"}}) {
    const std::optional<std::string> file_job_id = find_parquet_metadata(directory / name, key);
    // Labels belong both to their assign job and to its source.
    if (file_job_id && *file_job_id != job_id && find_parquet_metadata(directory / name, "job_id") != job_id)
      paths.push_back(directory / name);
  }
  return paths;
}

struct FetchOptions {
  ClientOptions client;
  OutputOptions output;
  std::string job_id;
  bool should_wait = false;
};

void run_fetch(const FetchOptions& options) {
  ApiClient client = options.client.create_client(watch_interrupts());
  check_output_directory(options.output);
  throw_job_error(options.should_wait ? wait_for_job(client, options.job_id) : client.get_job(options.job_id));
  const Json report = fetch_result(client, options.job_id, options.output);
  if (options.client.is_json) {
    fmt::print("{}\n", format_json(report, 2));
  } else {
    fmt::print("wrote {} coreset rows and {} centers to {}\n",
               options.output.is_centers_only ? "0" : report.at("coreset_row_count").dump(),
               report.at("center_count").dump(), options.output.directory.string());
  }
}

const CommandRegistration kFetch("fetch", [](CLI::App& command) {
  command.description("Download a done job's coreset, centers and report");
  const auto options = std::make_shared<FetchOptions>();
  command.add_option("JOB_ID", options->job_id, "As printed by submit and list")->required();
  add_client_options(command, options->client);
  add_output_options(command, options->output);
  command.add_flag("--wait", options->should_wait, "Wait until the job ends");
  command.callback([options] { run_fetch(*options); });
});

}  // namespace

void add_output_options(CLI::App& command, OutputOptions& options) {
  command.add_option("--output-directory", options.directory, "Created if missing")->required();
  command.add_option("--format", options.format, "Format of the coreset and the centers")
      ->check(CLI::IsMember({"npy", "parquet"}))
      ->capture_default_str();
  command.add_flag("--centers-only", options.is_centers_only,
                   "Write the centers, the model and the report, but no coreset");
}

void check_output_directory(const OutputOptions& options) {
  check_argument(!options.directory.empty(), "output_directory is empty");
  const TemporaryDirectory probe(options.directory, kStagingPrefix);
}

Json fetch_result(ApiClient& client, const std::string& job_id, const OutputOptions& options, const Json& extra_report,
                  const ExtraFileWriter& write_extra_files) {
  Json report = client.send_request("GET", make_job_target(job_id) + "/" + kReportFile);
  report.update(extra_report);
  FileSystem& file_system = get_system_file_system();
  const TemporaryDirectory staging(options.directory, kStagingPrefix);
  const std::filesystem::path& directory = staging.get_path();

  const auto row_count = report.at("coreset_row_count").get<std::uint64_t>();
  const auto dimension = report.at("dimension").get<std::uint64_t>();
  if (!options.is_centers_only) download_file(client, job_id, directory / kWeightsFile, row_count * sizeof(double));
  download_file(client, job_id, directory / kCentersFile,
                report.at("center_count").get<std::uint64_t>() * dimension * sizeof(double));
  std::vector<std::string> names = {kCentersFile};
  if (options.format == "parquet") {
    names = write_parquet_files(client, directory, report, options.is_centers_only);
  } else if (!options.is_centers_only) {
    names = {kPointsFile, kWeightsFile, kCentersFile};
    download_file(client, job_id, directory / kPointsFile, row_count * dimension * sizeof(float));
  }
  if (report.value("parent_ids", Json()).is_array()) {
    const auto parent_ids = report.at("parent_ids").get<std::vector<std::int64_t>>();
    file_system.create_file(directory / kParentIdsFile)
        ->write_at(0, make_npy_header("<i8", {parent_ids.size()}).append(view_bytes(std::span(parent_ids))));
    names.emplace_back(kParentIdsFile);
  } else {
    write_model(directory / kModelFile, make_model(read_npy_float64_matrix(directory / kCentersFile), report));
    names.emplace_back(kModelFile);
  }
  if (write_extra_files) names.append_range(write_extra_files(directory));
  file_system.create_file(directory / kReportFile)->write_at(0, format_json(report, 2) + "\n");
  names.emplace_back(kReportFile);
  std::vector<StagedFile> files;
  for (const std::string& name : names) {
    check_argument(!std::filesystem::is_directory(options.directory / name), "cannot write path={}: it is a directory",
                   (options.directory / name).string());
    copy_access_rights(options.directory / name, directory / name);
    files.push_back({.source = directory / name, .target = options.directory / name});
  }
  const FileDescriptor lock(::open(options.directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  check_system_call(lock.is_open() ? ::flock(lock.get(), LOCK_EX) : -1, "lock", options.directory);
  publish_file_set(file_system, files, list_obsolete_files(options.directory, report, names));
  for (const std::filesystem::path& path : staging.get_created_ancestors()) {
    file_system.sync_directory(path.parent_path());
  }
  return report;
}

}  // namespace coreset
