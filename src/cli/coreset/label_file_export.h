// Writes the labels of a done assign job to Parquet. Prints nothing and does not call the API.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <stop_token>
#include <string>

#include "formats/arrow/parquet_writer.h"
#include "proto/assign.pb.h"
#include "storage/store/segment_store.h"

namespace coreset {

struct LabelExportRequest {
  std::string job_id;
  std::string source_job_id;
  // The `parameters` of the job's report, as JSON text.
  std::string parameters;
  std::string dataset;
  // The job's. Types the id column if no site has rows.
  IdType id_type = IdType::kNone;
  // The job's; see base/source_format.h.
  std::string id_format;
  // Inclusive bounds as in is_partition_in_range. A range without partitions gives a file without rows.
  std::string first_partition;
  std::string last_partition;
  std::filesystem::path output_path;
  // Added to the output's.
  ParquetMetadata metadata;
};

struct LabelExportDependencies {
  // May be empty. Receives the share of the labels that have been read.
  std::function<void(double)> report_progress;
  // May be empty. See OutputFile::commit.
  std::function<bool()> should_replace;
  // These two are only for export_store_labels. The second is called if the label file is missing or has an earlier
  // format.
  CatalogClientFactory open_catalog;
  std::function<proto::LabelingInput()> fetch_labeling_input;
};

struct LabelExportResult {
  std::uint64_t row_count = 0;
  bool is_recomputed = false;
};

struct SiteLabels {
  std::string site;
  // The site's row count in the job.
  std::uint64_t row_count = 0;
  LabelDirectory directory;
};

// Throws kInvalidArgument if `path` has the extension of another format than Parquet.
void check_labels_path(const std::filesystem::path& path);

// Throws kInvalidArgument if `output_path` is a file that `store` or one of its replicas has registered.
void check_output_is_not_registered(const std::filesystem::path& output_path, const SegmentStore& store);

// Exports the labels of the site of `store`, which has `site_row_count` rows in the job, and recomputes them if `store`
// has no label file. Replaces the output atomically. Throws kNotFound if the labels were purged, kCancelled once
// `stop_token` is signaled, and as both checks above.
LabelExportResult export_store_labels(SegmentStore& store, std::uint64_t site_row_count,
                                      const LabelExportRequest& request, const LabelExportDependencies& dependencies,
                                      const std::stop_token& stop_token);

// Exports label files that are known to be live to one output, and returns its row count.
std::uint64_t export_label_files(std::span<const SiteLabels> sites, const LabelExportRequest& request,
                                 const LabelExportDependencies& dependencies, const std::stop_token& stop_token);

}  // namespace coreset
