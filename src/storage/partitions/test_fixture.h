// Test doubles and helpers that the segment store's tests share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <numeric>
#include <thread>

#include "base/bytes.h"
#include "base/error.h"
#include "base/random.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/partitions/segment_store.h"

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

struct MockFile {
  Matrix rows;
  std::size_t batch_row_count = 50;
  std::vector<std::string> ids;
  std::vector<std::string> feature_names;
  std::optional<FlatLayout> layout;
};

class MockReader final : public RowReader {
 public:
  explicit MockReader(MockFile file) : file_(std::move(file)) {}

  [[nodiscard]] std::size_t get_dimension() const override { return file_.rows.get_dimension(); }
  [[nodiscard]] IdType get_id_type() const override { return file_.ids.empty() ? IdType::kNone : IdType::kString; }
  [[nodiscard]] std::vector<std::string> get_feature_names() const override { return file_.feature_names; }
  [[nodiscard]] std::uint64_t get_skipped_row_count() const override { return 0; }
  [[nodiscard]] std::optional<FlatLayout> get_flat_layout() const override { return file_.layout; }

  bool read_batch(RowBatch& batch) override {
    const std::size_t row_count = std::min(file_.batch_row_count, file_.rows.get_row_count() - next_row_);
    batch.rows = Matrix(file_.rows.get_view().slice_rows(next_row_, row_count));
    if (!file_.ids.empty()) batch.ids.assign_range(std::span(file_.ids).subspan(next_row_, row_count));
    next_row_ += row_count;
    return row_count > 0;
  }

 private:
  MockFile file_;
  std::size_t next_row_ = 0;
};

inline IngestInput make_input(MockFile file, std::string name = "rows.csv") {
  return {.name = std::move(name),
          .open_reader = [file = std::move(file)] { return std::make_unique<MockReader>(file); }};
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
  return make_input({.rows = rows, .layout = layout}, path.string());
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

class MockRegistry final : public VersionRegistry {
 public:
  std::optional<proto::SiteVersion> get_recorded_version() override { return recorded; }
  void reserve_dimension(std::uint32_t /*dimension*/, std::uint64_t /*projection_seed*/,
                         std::uint64_t feature_name_checksum) override {
    reserved_feature_name_checksum = feature_name_checksum;
    if (on_reserve) on_reserve();
  }
  void record_version(const proto::SiteVersion& version) override {
    if (on_record) on_record();
    EXPECT_GE(version.version(), recorded ? recorded->version() : 0);
    recorded = version;
  }
  void accept_version(const proto::SiteVersion& version) override { recorded = version; }

  [[nodiscard]] const proto::SiteVersion* get_required() const { return recorded ? &*recorded : nullptr; }

  std::optional<proto::SiteVersion> recorded;
  std::uint64_t reserved_feature_name_checksum = 0;
  std::function<void()> on_reserve;
  std::function<void()> on_record;
};

class MockRuntime final : public Runtime {
 public:
  Milliseconds get_monotonic_time() override { return unix_time; }
  Milliseconds get_unix_time() override { return unix_time; }
  void sleep_for(Milliseconds /*duration*/, std::stop_token /*stop_token*/) override { std::this_thread::yield(); }
  std::shared_future<void> start_task(std::function<void()> task) override {
    return get_system_runtime().start_task(std::move(task));
  }
  std::uint64_t generate_identifier() override { return mix_bits(++identifier_count_); }

  Milliseconds unix_time = std::chrono::days(20'000);

 private:
  std::atomic<std::uint64_t> identifier_count_ = 0;
};

// One site with its disk, clock and record in the job store.
struct SiteFixture {
  MemoryFileSystem disk;
  MockRuntime runtime;
  MockRegistry registry;

  // Each call stands for a new process.
  SegmentStore open_store() {
    return {disk,
            kStoreDirectory,
            runtime,
            {.open_row_source = [](std::string_view description) { return std::make_unique<MockSource>(description); },
             .max_segment_row_count = kSegmentRowCount}};
  }

  IngestReport ingest_inputs(std::vector<IngestInput> inputs, IngestOptions options = {}) {
    return open_store().ingest_rows({std::move(options), std::move(inputs)}, registry);
  }
  IngestReport ingest_rows(const Matrix& rows, IngestOptions options = {}) {
    return ingest_inputs({make_input({.rows = rows})}, std::move(options));
  }
  CollectionReport collect_garbage() {
    return open_store().collect_garbage([&](const std::string& /*dataset*/) { return registry.recorded; });
  }
  proto::SiteVersion pin_newest(const std::string& job_id) {
    return open_store().pin_version(job_id, "default", registry.get_required(), false);
  }
  proto::SiteVersion pin_exact(const std::string& job_id, const proto::SiteVersion& version) {
    return open_store().pin_version(job_id, "default", &version, true);
  }
  std::shared_ptr<const Snapshot> open_snapshot(const proto::SiteVersion& version) {
    return open_store().open_snapshot("default", version);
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

  void flip_bit(const std::filesystem::path& path, std::size_t offset) {
    const char byte = static_cast<char>(read_whole_file(disk, path).at(offset) ^ 1);
    disk.create_file(path)->write_at(offset, {&byte, 1});
  }
};

}  // namespace coreset
