#include "cli/coreset/label_file_export.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/scope/scope_exit.hpp>
#include <optional>

#include "base/hash.h"
#include "base/object_uri.h"
#include "base/partition_order.h"
#include "cli/coreset/run_input.h"
#include "formats/arrow/arrow_functions.h"
#include "formats/output_file.h"
#include "site/row_labeling.h"
#include "storage/partitions/object_files.h"

namespace coreset {
namespace {

// Consecutive rows of a label file.
struct PartitionRows {
  // Unset if neither the file nor the catalog has the partitions.
  std::optional<std::string> name;
  std::uint64_t row_count = 0;
};

// Returns nothing for a header that an earlier release wrote.
std::vector<PartitionRows> list_partitions(const proto::LabelHeader& header) {
  std::vector<PartitionRows> partitions;
  for (const auto& [partition, row_count] : std::views::zip(header.partitions(), header.partition_row_counts()))
    partitions.push_back({std::string(get_parent_partition(partition.name())), row_count});
  return partitions;
}

std::shared_ptr<const Snapshot> open_labeled_rows(const SegmentStore& store, const proto::LabelingInput& input,
                                                  const LabelExportDependencies& dependencies) {
  return store.open_snapshot(input.setup().dataset(), input.version(), dependencies.open_catalog);
}

// A label file can outlive the version that it labels.
std::vector<PartitionRows> fetch_partitions(const SegmentStore& store, const LabelExportDependencies& dependencies) {
  try {
    return list_partitions(
        open_labeled_rows(store, dependencies.fetch_labeling_input(), dependencies)->make_label_header());
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return {};
  }
}

template <typename T>
std::span<const T> slice_column(const std::vector<T>& column, std::size_t first, std::size_t count) {
  return column.empty() ? std::span<const T>() : std::span(column).subspan(first, count);
}

class LabelExporter {
 public:
  LabelExporter(std::span<const SiteLabels> sites, const LabelExportRequest& request,
                const LabelExportDependencies& dependencies, const std::stop_token& stop_token)
      : request_(request), dependencies_(dependencies), stop_token_(stop_token) {
    IdType id_type = IdType::kNone;
    for (const SiteLabels& site : sites) {
      total_row_count_ += site.row_count;
      if (site.row_count > 0) id_type = std::max(id_type, site.directory.open_labels(request.job_id).get_id_type());
    }
    ParquetMetadata metadata = {
        {"job_id", request.job_id}, {"source_job_id", request.source_job_id}, {"parameters", request.parameters}};
    metadata.insert_range(request.metadata);
    writer_ = get_arrow_functions().create_assignment_writer(request.output_path,
                                                             total_row_count_ == 0 ? request.id_type : id_type,
                                                             metadata, /*has_partitions=*/true, request.id_format);
  }

  // If the label file does not list its partitions, they are those of `store`, unless that is null.
  void append_site(const SiteLabels& site, const SegmentStore* store) {
    if (site.row_count == 0) return;
    LabelReader reader = site.directory.open_labels(request_.job_id);
    std::vector<PartitionRows> partitions = list_partitions(reader.get_header().value_or(proto::LabelHeader()));
    if (partitions.empty() && store != nullptr) partitions = fetch_partitions(*store, dependencies_);
    if (partitions.empty()) partitions.push_back({.row_count = site.row_count});
    check_range(partitions);
    std::uint64_t row_index = 0;
    auto partition = partitions.begin();
    for (LabelBatch batch; reader.read_batch(batch); row_index += batch.labels.size()) {
      if (stop_token_.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was interrupted");
      for (std::size_t first = 0; first < batch.labels.size() && partition != partitions.end();) {
        const std::size_t count = std::min(partition->row_count, batch.labels.size() - first);
        if (!partition->name ||
            is_partition_in_range(*partition->name, request_.first_partition, request_.last_partition)) {
          writer_->append_rows({.site = site.site,
                                .first_row_index = row_index + first,
                                .ids = slice_column(batch.ids, first, count),
                                .labels = slice_column(batch.labels, first, count),
                                .distances = slice_column(batch.distances, first, count),
                                .file = batch.file,
                                .file_row_indexes = slice_column(batch.file_row_indexes, first, count),
                                .partition = partition->name});
          written_row_count_ += count;
        }
        first += count;
        partition->row_count -= count;
        if (partition->row_count == 0) ++partition;
      }
      read_row_count_ += batch.labels.size();
      if (dependencies_.report_progress)
        dependencies_.report_progress(static_cast<double>(read_row_count_) / static_cast<double>(total_row_count_));
    }
    if (row_index != site.row_count) {
      throw Error(ErrorCode::kDataLoss,
                  "cannot export labels: site={} has label_count={}, expected {}; run assign again", site.site,
                  row_index, site.row_count);
    }
  }

  // Returns the output's row count.
  std::uint64_t commit() {
    writer_->commit(dependencies_.should_replace);
    return written_row_count_;
  }

 private:
  void check_range(const std::vector<PartitionRows>& partitions) const {
    if (request_.first_partition.empty() && request_.last_partition.empty()) return;
    std::vector<std::string_view> names;
    for (const PartitionRows& partition : partitions) {
      if (!partition.name) {
        throw Error(ErrorCode::kNotFound,
                    "cannot export a range: the partitions of job_id={} are no longer known; run assign again",
                    request_.job_id);
      }
      names.emplace_back(*partition.name);
    }
    check_range_is_unambiguous(names, request_.first_partition, request_.last_partition);
  }

  const LabelExportRequest& request_;
  const LabelExportDependencies& dependencies_;
  const std::stop_token& stop_token_;
  std::unique_ptr<AssignmentWriter> writer_;
  std::uint64_t total_row_count_ = 0;
  std::uint64_t read_row_count_ = 0;
  std::uint64_t written_row_count_ = 0;
};

// Repeats the job on the rows of `store`, and writes their labels to `directory`.
void recompute_labels(const SegmentStore& store, const std::string& job_id, const LabelExportDependencies& dependencies,
                      const LabelDirectory& directory, const std::stop_token& stop_token) {
  const proto::LabelingInput input = dependencies.fetch_labeling_input();
  std::shared_ptr<const Snapshot> snapshot;
  try {
    snapshot = open_labeled_rows(store, input, dependencies);
  } catch (const Error& error) {
    throw Error(error.get_code(),
                "this holder has neither the labels nor the rows of job_id={}, which had holders={}: {}", job_id,
                fmt::join(input.version().holders(), ","), error.what());
  }
  std::ignore =
      label_rows(*snapshot, {job_id, input.setup(), input.transform(), input.centers()}, directory, stop_token);
}

// A holder keeps its label files until it has followed a purge at another one.
void check_labels_live(const LabelExportRequest& request, const std::string& site,
                       const CatalogClientFactory& open_catalog) {
  proto::CatalogRequest query;
  query.mutable_listing()->add_label_job_digests(compute_digest(request.job_id));
  if (open_catalog(request.dataset, site)->send_request(query).dead_label_job_digests().empty()) return;
  throw Error(ErrorCode::kNotFound,
              "cannot export labels: a partition of job_id={} at site={} was purged or retired; submit a new job",
              request.job_id, site);
}

}  // namespace

void check_labels_path(const std::filesystem::path& path) {
  check_argument(
      normalize_location(path).native() == path.native() && (!is_object_uri(path) || is_object_uri(path.parent_path())),
      "output={} is a bucket or a prefix, expected an object's URI", path.string());
  constexpr std::array kOtherExtensions = {".csv", ".tsv", ".json", ".npy", ".xlsx"};
  check_argument(!std::ranges::contains(kOtherExtensions, path.extension()),
                 "output={} has the extension of another format, but is written as Parquet; use .parquet",
                 path.string());
}

void check_output_is_not_registered(const std::filesystem::path& output_path, const SegmentStore& store) {
  if (!is_object_uri(output_path) && !std::filesystem::exists(output_path)) return;
  for (const DatasetDirectory& dataset : store.list_directories()) {
    for (const DatasetListing listing = dataset.list_files();
         const auto object_id : std::views::keys(listing.objects)) {
      proto::ObjectHeader header;
      try {
        header = read_object_header(dataset, object_id);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kDataLoss) throw;  // A damaged object does not prevent another's export.
      }
      for (const proto::Extent& extent : header.entry().layout().extents())
        check_output_is_not_input(output_path, extent.registered().path());
    }
  }
}

LabelExportResult export_store_labels(SegmentStore& store, std::uint64_t site_row_count,
                                      const LabelExportRequest& request, const LabelExportDependencies& dependencies,
                                      const std::stop_token& stop_token) {
  check_labels_path(request.output_path);
  check_argument(request.first_partition.empty() || request.last_partition.empty() ||
                     is_partition_in_range(request.first_partition, "", request.last_partition) ||
                     is_partition_in_range(request.last_partition, request.first_partition, ""),
                 "cannot export labels: first_partition={} is after last_partition={}", request.first_partition,
                 request.last_partition);
  store.import_dataset(request.dataset, stop_token);
  check_output_is_not_registered(request.output_path, store);

  // Outside the store, so that an export never extends the retention of labels.
  Runtime& runtime = get_system_runtime();
  const std::filesystem::path temporary_prefix = is_object_uri(request.output_path)
                                                     ? std::filesystem::temp_directory_path() / "coreset-labels"
                                                     : request.output_path;
  const std::filesystem::path temporary_directory = make_temporary_path(temporary_prefix);
  const boost::scope::scope_exit remove_temporary_directory([&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(temporary_directory, ignored_error);
  });
  const bool is_recomputed = site_row_count > 0 && !store.locate_labels().has_labels(request.job_id);
  if (is_recomputed) get_system_file_system().create_directory(temporary_directory);
  const FileDescriptor temporary_lock = lock_temporary_path(temporary_directory);
  const SiteLabels labels{
      .site = store.get_site(),
      .row_count = site_row_count,
      .directory =
          is_recomputed
              ? SegmentStore(get_system_file_system(), temporary_directory, store.get_site(), runtime).locate_labels()
              : store.locate_labels()};
  // Refuses another site's disk, which a label file of format 1 does not reveal.
  std::ignore = store.check_selection(request.dataset, {}, dependencies.open_catalog);
  if (is_recomputed) {
    recompute_labels(store, request.job_id, dependencies, labels.directory, stop_token);
  } else if (site_row_count > 0) {
    check_labels_live(request, labels.site, dependencies.open_catalog);
  }
  LabelExporter exporter({&labels, 1}, request, dependencies, stop_token);
  exporter.append_site(labels, &store);
  return {.row_count = exporter.commit(), .is_recomputed = is_recomputed};
}

std::uint64_t export_label_files(std::span<const SiteLabels> sites, const LabelExportRequest& request,
                                 const LabelExportDependencies& dependencies, const std::stop_token& stop_token) {
  LabelExporter exporter(sites, request, dependencies, stop_token);
  for (const SiteLabels& site : sites) exporter.append_site(site, nullptr);
  return exporter.commit();
}

}  // namespace coreset
