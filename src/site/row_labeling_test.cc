#include "site/row_labeling.h"

#include "base/hash.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

constexpr std::size_t kCenterCount = 40;

struct LabelingOutcome {
  std::string summary;
  std::string file;
};

// The parameter is whether the metric is cosine.
class RowLabelingTest : public testing::TestWithParam<bool> {
 protected:
  RowLabelingTest() {
    for (const int day : {1, 2, 3, 4}) ingest_day(day, day);
    std::ranges::copy(make_rows(5, 200).get_view().get_values(), changed_centers.get_row(7).begin());
    for (const std::size_t center : {0, 20, 21}) changed_centers.get_row(center)[0] += 0.05F;
  }

  // Each day has two files, a zero vector and an invalid row. The second day has more than one block.
  void ingest_day(int day, std::uint64_t seed) {
    MockFile file{.rows = make_rows(day == 2 ? 9000 : 300, seed), .batch_row_count = 1000, .invalid_rows = {5}};
    std::ranges::fill(file.rows.get_row(3), 0);
    for (std::size_t row = 0; row < file.rows.get_row_count(); ++row) {
      file.ids.push_back(fmt::format("shopper-{}", row));
      file.weights.push_back(0.1 * static_cast<double>(1 + row % 7));
    }
    site.ingest_partitions({{std::to_string(day),
                             {make_input(file, "a.csv"),
                              make_input({.rows = make_rows(1, 50 + seed), .ids = {"x"}, .weights = {2}}, "b.csv")}}});
  }

  LabelingOutcome run_job(const std::string& job_id, const Matrix& job_centers, const Matrix* previous_centers,
                          const LabelDirectory& directory, const std::filesystem::path& label_path) {
    LabelingTask task{.job_id = job_id};
    task.setup.set_dimension(kDimension);
    task.transform.set_should_normalize(GetParam());
    task.centers.set_centers(view_bytes(job_centers.get_view().get_values()));
    if (previous_centers != nullptr) {
      task.centers.set_previous_centers(view_bytes(previous_centers->get_view().get_values()));
      *task.centers.mutable_previous_transform() = task.transform;
    }
    const auto snapshot = site.open_snapshot(site.select_partitions());
    LabelingOutcome outcome{.summary = label_rows(*snapshot, task, directory, {}).SerializeAsString()};
    for (const auto& [path, bytes] : read_files(site.disk, label_path)) {
      if (path.filename().string().starts_with(format_digest(compute_digest(job_id)))) outcome.file = bytes;
    }
    return outcome;
  }

  // Compares a job with the same one in an empty directory. The rows of `damaged_paths` are unreadable in the former.
  void check_job(const std::string& job_id, const Matrix& job_centers, const Matrix* previous = nullptr,
                 const std::vector<std::filesystem::path>& damaged_paths = {}) {
    const std::filesystem::path empty_path = "/data/" + job_id;
    const LabelingOutcome expected =
        run_job(job_id, job_centers, previous, {site.disk, empty_path, "a", site.runtime, std::chrono::days(1)},
                empty_path / "labels");
    for (const std::filesystem::path& path : damaged_paths) {
      std::string bytes = read_whole_file(site.disk, path);
      bytes[bytes.size() / 2] ^= 1;
      replace_file(path, bytes);
    }
    const LabelingOutcome outcome =
        run_job(job_id, job_centers, previous, site.open_store().locate_labels(), kStoreDirectory / "labels");
    EXPECT_FALSE(expected.file.empty());
    EXPECT_TRUE(outcome.file == expected.file) << job_id;
    EXPECT_TRUE(outcome.summary == expected.summary) << job_id;
  }

  void replace_file(const std::filesystem::path& path, std::string_view bytes) {
    site.disk.remove_file(path);
    site.disk.create_file(path)->write_at(0, bytes);
  }

  SiteFixture site;
  Matrix centers = make_rows(kCenterCount, 100);
  Matrix changed_centers = centers;
};

TEST_P(RowLabelingTest, UnchangedCentersReadOnlyNewAndReplacedPartitions) {
  check_job("first", centers);
  const std::vector<std::filesystem::path> first_paths = site.find_files(".rows");
  ingest_day(3, 30);
  ingest_day(5, 5);
  site.drop_partitions({"1"});
  std::vector<std::filesystem::path> old_paths = site.find_files(".rows");
  std::erase_if(old_paths, [&](const auto& path) { return !std::ranges::contains(first_paths, path); });
  check_job("next", centers, &centers, old_paths);
  EXPECT_ERROR(
      run_job("changed", changed_centers, nullptr, site.open_store().locate_labels(), kStoreDirectory / "labels"),
      ErrorCode::kDataLoss, ".rows");
}

TEST_P(RowLabelingTest, ReuseChangesNeitherSummaryNorFile) {
  const Matrix unrelated_centers = make_rows(kCenterCount, 101);
  Matrix fewer_centers = centers;
  fewer_centers.resize_rows(kCenterCount - 3);
  check_job("first", centers);
  site.drop_partitions({"1"});
  ingest_day(3, 30);
  ingest_day(5, 5);
  const std::vector<const Matrix*> center_sets = {&centers, &changed_centers, &fewer_centers, &unrelated_centers};
  for (int index = 0; const Matrix* current : center_sets) {
    for (const Matrix* previous : center_sets) {
      const std::string job_id = std::to_string(index++);
      check_job(job_id, *current, previous);
      site.open_store().remove_job_labels(job_id);
    }
  }
}

TEST_P(RowLabelingTest, DamagedEarlierFileIsAMiss) {
  check_job("first", centers);
  const auto [path, bytes] = *read_files(site.disk, kStoreDirectory / "labels").begin();
  for (int index = 0; const std::size_t offset : {3UZ, 60UZ, bytes.size() / 2, bytes.size() - 100}) {
    std::string flipped_bytes = bytes;
    flipped_bytes[offset] ^= 1;
    for (const std::string& damaged_bytes : {flipped_bytes, bytes.substr(0, offset)}) {
      for (const Matrix* current : {&centers, &changed_centers}) {
        replace_file(path, damaged_bytes);
        const std::string job_id = std::to_string(index++);
        check_job(job_id, *current, &centers);
        site.open_store().remove_job_labels(job_id);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Metrics, RowLabelingTest, testing::Bool());

}  // namespace
}  // namespace coreset
