// Test doubles and helpers that the segment store's tests share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <numeric>
#include <thread>

#include "base/bytes.h"
#include "base/error.h"
#include "base/partition_order.h"
#include "base/random.h"
#include "catalog/catalog_leader.h"
#include "catalog/commands/catalog_plans.h"
#include "catalog/state/catalog_queries.h"
#include "catalog/testing/memory_log.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/store/segment_store.h"

namespace coreset {

inline constexpr std::size_t kDimension = 20;
inline constexpr std::size_t kSegmentRowCount = 64;
inline const std::filesystem::path kStoreDirectory = "/data/site";

inline auto make_error_matcher(ErrorCode code, const std::string& message_part = "") {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(message_part))));
}

#define EXPECT_ERROR(expression, ...) \
  EXPECT_THAT([&] { static_cast<void>(expression); }, make_error_matcher(__VA_ARGS__))

// Row i depends only on `seed` and i.
inline Matrix make_rows(std::size_t row_count, std::uint64_t seed, std::size_t dimension = kDimension) {
  Matrix rows(row_count, dimension);
  RandomStream random{seed};
  for (float& value : rows.get_mutable_view().get_values()) value = static_cast<float>(random.draw_uniform() - 0.5);
  return rows;
}

inline Matrix concatenate_rows(const std::vector<Matrix>& matrices) {
  Matrix rows(0, matrices.front().get_dimension());
  for (const Matrix& matrix : matrices) {
    const std::size_t first_value = rows.get_view().get_values().size();
    rows.resize_rows(rows.get_row_count() + matrix.get_row_count());
    std::ranges::copy(matrix.get_view().get_values(), rows.get_mutable_view().data + first_value);
  }
  return rows;
}

inline Matrix read_all_rows(const Snapshot& snapshot) {
  std::vector<std::uint64_t> row_indexes(snapshot.get_version().row_count());
  std::ranges::iota(row_indexes, 0);
  Matrix rows(row_indexes.size(), snapshot.get_version().dimension());
  snapshot.read_rows(row_indexes, rows.get_mutable_view());
  return rows;
}

inline void append_batches(RowReader& reader, RowBatch& all) {
  for (RowBatch batch; reader.read_batch(batch);) {
    all.rows = concatenate_rows({all.rows, batch.rows});
    all.ids.append_range(batch.ids);
    all.weights.append_range(batch.weights);
    all.file_row_indexes.append_range(batch.file_row_indexes);
  }
}

// Returns everything that the snapshot's reader does, as one batch.
inline RowBatch read_all_batches(const Snapshot& snapshot) {
  RowBatch all{.rows = Matrix(0, snapshot.get_version().dimension())};
  append_batches(*snapshot.open_reader(), all);
  return all;
}

// Returns each segment's summary and index.
inline std::vector<std::string> read_whole_index(const Snapshot& snapshot) {
  std::vector<IndexRange> ranges;
  for (const SnapshotSegment& segment : snapshot.list_segments()) {
    ranges.push_back({ranges.size(), 0, segment.index_size_bytes});
  }
  std::vector<std::string> contents = snapshot.read_index(ranges);
  for (std::size_t index = 0; index < contents.size(); ++index)
    contents[index] += snapshot.list_segments()[index].summary;
  return contents;
}

struct MockFile {
  Matrix rows;
  std::vector<double> errors;  // Empty, or the source values minus `rows`.
  std::size_t batch_row_count = 50;
  std::vector<std::string> ids;
  IdType id_type = IdType::kString;
  std::vector<double> weights;
  std::vector<std::string> feature_names;
  std::string vector_column;
  std::set<std::uint64_t> invalid_rows;
  std::optional<std::vector<std::uint64_t>> row_group_sizes;
  std::optional<FlatLayout> layout;
};

class MockReader final : public RowReader {
 public:
  explicit MockReader(MockFile file) : file_(std::move(file)), end_row_(file_.rows.get_row_count()) {}

  [[nodiscard]] std::size_t get_dimension() const override { return file_.rows.get_dimension(); }
  [[nodiscard]] IdType get_id_type() const override { return file_.ids.empty() ? IdType::kNone : file_.id_type; }
  [[nodiscard]] bool has_weights() const override { return !file_.weights.empty(); }
  [[nodiscard]] std::vector<std::string> get_feature_names() const override { return file_.feature_names; }
  [[nodiscard]] std::string get_vector_column_name() const override { return file_.vector_column; }
  [[nodiscard]] std::uint64_t get_skipped_row_count() const override { return file_.invalid_rows.size(); }
  [[nodiscard]] std::optional<FlatLayout> get_flat_layout() const override { return file_.layout; }
  [[nodiscard]] std::optional<std::vector<std::uint64_t>> get_row_group_sizes() const override {
    return file_.row_group_sizes;
  }

  [[nodiscard]] std::span<const double> get_batch_rounding_errors() const override { return errors_; }

  void select_rows(std::uint64_t first_row_index, std::uint64_t row_count) override {
    next_row_ = first_row_index;
    end_row_ = first_row_index + row_count;
    check_argument(end_row_ <= file_.rows.get_row_count(), "the file has too few rows");
  }

  bool read_batch(RowBatch& batch) override {
    batch = {.rows = Matrix(0, get_dimension())};
    errors_.clear();
    for (; next_row_ < end_row_ && batch.rows.get_row_count() < file_.batch_row_count; ++next_row_) {
      if (file_.invalid_rows.contains(next_row_)) continue;
      batch.rows.resize_rows(batch.rows.get_row_count() + 1);
      std::ranges::copy(file_.rows.get_row(next_row_), batch.rows.get_row(batch.file_row_indexes.size()).begin());
      batch.file_row_indexes.push_back(next_row_);
      if (!file_.errors.empty())
        errors_.append_range(std::span(file_.errors).subspan(next_row_ * get_dimension(), get_dimension()));
      if (!file_.ids.empty()) batch.ids.push_back(file_.ids[next_row_]);
      if (has_weights()) batch.weights.push_back(file_.weights[next_row_]);
    }
    return batch.rows.get_row_count() > 0;
  }

 private:
  MockFile file_;
  std::vector<double> errors_;
  std::size_t next_row_ = 0;
  std::size_t end_row_;
};

inline IngestInput make_input(MockFile file, std::string name = "rows.csv", std::filesystem::path path = {}) {
  return {.name = std::move(name), .path = std::move(path), .open_reader = [file = std::move(file)] {
            return std::make_unique<MockReader>(file);
          }};
}

// Writes a flat file, without syncing its contents. `gap_bytes` precede each row.
inline IngestInput write_flat_input(FileSystem& file_system, const std::filesystem::path& path, const Matrix& rows,
                                    std::size_t gap_bytes = 0) {
  std::string bytes;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    bytes.append(gap_bytes, 'x').append(view_bytes(rows.get_row(row)));
  }
  file_system.create_file(path)->write_at(0, bytes);
  const FlatLayout layout{path, gap_bytes, gap_bytes + rows.get_dimension() * sizeof(float), rows.get_row_count()};
  return make_input({.rows = rows, .layout = layout}, path.string(), path);
}

// The description is a row count, and the rows are make_rows(row_count, 1).
class MockSource final : public RowSource {
 public:
  explicit MockSource(std::string_view description) : rows_(make_rows(std::stoul(std::string(description)), 1)) {}

  [[nodiscard]] std::uint64_t get_row_count() const override { return rows_.get_row_count(); }
  [[nodiscard]] std::size_t get_dimension() const override { return kDimension; }
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const override {
    for (std::size_t row = 0; row < row_indexes.size(); ++row) {
      std::ranges::copy(rows_.get_row(row_indexes[row]), output.get_row(row).begin());
    }
  }

 private:
  Matrix rows_;
};

// The production catalog on a log in memory.
struct TestCatalog {
  // Loses the entries after `index` at every replica, and starts a new leader.
  void roll_back(std::uint64_t index) {
    log.roll_back(index);
    leader.emplace(log);
  }

  MemoryLog log;
  std::optional<CatalogLeader> leader{std::in_place, log};
  // They may throw to lose the request or its reply.
  std::function<void(const proto::CatalogRequest&)> before_request;
  std::function<void(const proto::CatalogRequest&)> after_request;
};

class TestCatalogClient final : public CatalogClient {
 public:
  TestCatalogClient(TestCatalog& catalog, RequestContext context) : catalog_(catalog), context_(std::move(context)) {}

  proto::CatalogReply send_request(const proto::CatalogRequest& request) override {
    if (catalog_.before_request) catalog_.before_request(request);
    proto::CatalogReply reply = catalog_.leader->handle_request(context_, request);
    if (catalog_.after_request) catalog_.after_request(request);
    return reply;
  }

 private:
  TestCatalog& catalog_;
  RequestContext context_;
};

inline std::vector<std::string> list_names(const google::protobuf::RepeatedPtrField<proto::PartitionSummary>& list) {
  return {std::from_range, list | std::views::transform(&proto::PartitionSummary::name)};
}

inline bool is_repetition(const CommitReport& report) {
  return report.outcome.added_partitions().empty() && !report.outcome.repeated_partitions().empty();
}

class MockRuntime final : public Runtime {
 public:
  Milliseconds get_monotonic_time() override { return unix_time; }
  Milliseconds get_unix_time() override { return unix_time; }
  void sleep_for(Milliseconds /*duration*/, std::stop_token /*stop_token*/) override { std::this_thread::yield(); }
  std::shared_future<void> start_task(std::function<void()> task) override {
    return get_system_runtime().start_task(std::move(task));
  }
  std::uint64_t generate_identifier() override { return mix_bits(++identifier_count); }

  Milliseconds unix_time = std::chrono::days(20'000);
  std::atomic<std::uint64_t> identifier_count = 0;
};

// Returns the contents of every file under `directory`, by path.
inline std::map<std::filesystem::path, std::string> read_files(FileSystem& disk,
                                                               const std::filesystem::path& directory) {
  std::map<std::filesystem::path, std::string> files;
  for (const std::string& name : disk.list_directory(directory)) {
    if (disk.has_directory(directory / name)) {
      files.merge(read_files(disk, directory / name));
    } else {
      files[directory / name] = read_whole_file(disk, directory / name);
    }
  }
  return files;
}

inline bool contains_bytes(FileSystem& disk, const std::filesystem::path& directory, std::string_view bytes) {
  return std::ranges::any_of(read_files(disk, directory),
                             [&](const auto& file) { return file.second.contains(bytes); });
}

// One holder of a site, with its disk, its clock and a catalog that other holders may share.
struct SiteFixture {
  MemoryFileSystem disk;
  MockRuntime runtime;
  std::shared_ptr<TestCatalog> catalog = std::make_shared<TestCatalog>();
  std::string site_name = "a";
  std::string holder_name = "a";
  std::function<void(const DatasetDirectory&)> import_directory;
  // By path, the registered files that are not flat.
  std::map<std::filesystem::path, MockFile> tables;

  // Each call stands for a new process.
  SegmentStore open_store() {
    return {disk,
            kStoreDirectory,
            site_name,
            runtime,
            {.open_row_source = [](std::string_view description) { return std::make_unique<MockSource>(description); },
             .open_row_reader =
                 [this](const std::filesystem::path& path, const ReaderOptions& /*options*/) {
                   return std::make_unique<MockReader>(tables.at(path));
                 },
             .import_directory = import_directory,
             .max_segment_row_count = kSegmentRowCount}};
  }

  // Makes this a second holder of the site of `other`.
  void join_catalog(const SiteFixture& other, const std::string& name) {
    catalog = other.catalog;
    holder_name = name;
    runtime.identifier_count = compute_checksum(name);
  }
  [[nodiscard]] std::unique_ptr<CatalogClient> open_catalog(const std::string& dataset = "default") const {
    return std::make_unique<TestCatalogClient>(*catalog, RequestContext{dataset, site_name, holder_name});
  }
  [[nodiscard]] CatalogClientFactory get_catalog_factory() const {
    return [this](const std::string& dataset, const std::string& /*site*/) { return open_catalog(dataset); };
  }

  // The report's version is one that a job can read.
  IngestReport run_request(const IngestRequest& request) {
    IngestReport report = open_store().ingest_rows(request, *open_catalog(request.options.dataset));
    *report.version.mutable_partition_runs() = select_partitions().partition_runs();
    return report;
  }
  IngestReport ingest_inputs(std::vector<IngestInput> inputs, IngestOptions options = {}) {
    return run_request({std::move(options), std::move(inputs)});
  }
  IngestReport ingest_rows(const Matrix& rows, IngestOptions options = {}) {
    return ingest_inputs({make_input({.rows = rows})}, std::move(options));
  }
  IngestReport ingest_partitions(std::vector<PartitionInput> partitions, IngestOptions options = {}) {
    return run_request({.options = std::move(options), .partitions = std::move(partitions)});
  }
  IngestReport ingest_partition(const std::string& name, const Matrix& rows, IngestOptions options = {}) {
    return ingest_partitions({{name, {make_input({.rows = rows})}}}, std::move(options));
  }
  CommitReport drop_partitions(const std::vector<std::string>& names, bool should_purge = false) {
    return open_store().drop_partitions({.names = names, .should_purge = should_purge}, *open_catalog());
  }
  // Stands for writing a Parquet file.
  IngestInput write_table(const std::filesystem::path& path, MockFile file) {
    if (!file.row_group_sizes) file.row_group_sizes = {file.rows.get_row_count()};
    disk.create_file(path)->write_at(0, "table");
    return make_input(tables[path] = file, path.string(), path);
  }
  CollectionReport collect_garbage() {
    return open_store().synchronize_all({{"default", site_name}}, get_catalog_factory());
  }
  AcceptanceReport accept_disk(const AcceptanceRequest& request = {}) {
    return open_store().accept_disk(request, *open_catalog());
  }
  // Returns what the catalog would give a job with this range.
  [[nodiscard]] proto::SiteVersion select_partitions(const std::string& first = "",
                                                     const std::string& last = "") const {
    const auto state = catalog->leader->read_state();
    const SiteState* site = state->find_site("default", site_name);
    if (site == nullptr) return {};
    std::vector<const PartitionState*> partitions = site->list_current_partitions();
    std::erase_if(partitions,
                  [&](const auto* entry) { return !is_partition_in_range(entry->get_name(), first, last); });
    proto::SiteVersion selection = describe_selection(*site, partitions);
    for (const std::string& holder : list_holders(*site, partitions)) selection.add_holders(holder);
    return selection;
  }
  proto::SiteVersion pin_newest(const std::string& job_id) { return pin_exact(job_id, select_partitions()); }
  proto::SiteVersion pin_exact(const std::string& job_id, const proto::SiteVersion& version) {
    proto::VersionList versions;
    if (version.version() > 0) *versions.add_versions() = version;
    catalog->leader->commit_entry(
        [&](const auto& state) { return plan_job_pin(state, job_id, "default", versions, 0); });
    std::ignore = open_store().check_selection("default", version, get_catalog_factory());
    return version;
  }
  void release_job(const std::string& job_id) const {
    catalog->leader->commit_entry([&](const auto& state) { return plan_job_release(state, job_id); });
  }
  void delete_job(const std::string& job_id) const {
    catalog->leader->commit_entry([&](const auto& state) { return plan_job_deletion(state, job_id); });
  }
  // Stores one label with each ID of `version`.
  void write_labels(const std::string& job_id, const proto::SiteVersion& version) {
    const auto snapshot = open_snapshot(version);
    const std::vector<std::string> ids = read_all_batches(*snapshot).ids;
    open_store().locate_labels().write_labels(job_id, snapshot->make_label_header(), [&](const auto& append_batch) {
      append_batch(LabelBatch{ids, std::vector<std::int32_t>(ids.size()), std::vector<double>(ids.size())});
    });
  }
  std::shared_ptr<const Snapshot> open_snapshot(const proto::SiteVersion& version) {
    return open_store().open_snapshot("default", version, get_catalog_factory());
  }
  Matrix read_version(const proto::SiteVersion& version) { return read_all_rows(*open_snapshot(version)); }

  // Returns the paths of the default dataset's files whose names contain `name_part`.
  std::vector<std::filesystem::path> find_files(std::string_view name_part) {
    const auto directory = DatasetDirectory::locate_dataset(disk, kStoreDirectory, "default").get_path();
    std::vector<std::filesystem::path> paths;
    for (const std::string& name : disk.list_directory(directory)) {
      if (name.contains(name_part)) paths.push_back(directory / name);
    }
    return paths;
  }

  // Omits the view, which is a cache.
  std::map<std::filesystem::path, std::string> read_stored_files() {
    auto files = read_files(disk, kStoreDirectory);
    std::erase_if(files, [](const auto& file) { return file.first.filename() == kViewFileName; });
    return files;
  }
  bool has_stored_bytes(std::string_view bytes) { return contains_bytes(disk, kStoreDirectory, bytes); }

  void fill_disk() {
    std::uint64_t size_bytes = 0;
    for (const auto& [path, contents] : read_files(disk, "/")) size_bytes += contents.size();
    disk.set_capacity(size_bytes);
  }
  void flip_bit(const std::filesystem::path& path, std::size_t offset) {
    const char byte = static_cast<char>(read_whole_file(disk, path).at(offset) ^ 1);
    disk.create_file(path)->write_at(offset, {&byte, 1});
  }
};

}  // namespace coreset
