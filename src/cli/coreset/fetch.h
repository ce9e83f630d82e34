#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "api/api_client.h"
#include "api/job_json.h"

namespace coreset {

inline constexpr const char* kPointsFile = "coreset_points.npy";
inline constexpr const char* kWeightsFile = "coreset_weights.npy";
inline constexpr const char* kCentersFile = "centers.npy";
inline constexpr const char* kCoresetParquetFile = "coreset.parquet";
inline constexpr const char* kCentersParquetFile = "centers.parquet";
inline constexpr const char* kModelFile = "model.cbor";
inline constexpr const char* kLabelsFile = "labels.parquet";
inline constexpr const char* kReportFile = "report.json";

struct OutputOptions {
  std::filesystem::path directory;
  // "npy" or "parquet".
  std::string format = "npy";
  bool is_centers_only = false;
};

using ExtraFileWriter = std::function<std::vector<std::string>(const std::filesystem::path& directory)>;

// Adds --output-directory, --format and --centers-only. `options` must outlive `command`.
void add_output_options(CLI::App& command, OutputOptions& options);

// Throws kInvalidArgument if the output directory cannot be written. Leaves nothing behind.
void check_output_directory(const OutputOptions& options);

// Writes a done job's coreset, centers and report, and returns the report. `extra_report` holds members to add to it.
// `write_extra_files`, if set, writes further files into the directory that it is given, and returns their names.
// The files appear only when all of them are complete and synced, and report.json is the last. Files of another
// job are removed. Concurrent calls for one directory leave the files of one job.
Json fetch_result(ApiClient& client, const std::string& job_id, const OutputOptions& options,
                  const Json& extra_report = Json::object(), const ExtraFileWriter& write_extra_files = {});

}  // namespace coreset
