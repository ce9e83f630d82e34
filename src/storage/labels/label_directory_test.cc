#include "storage/labels/label_directory.h"

#include "storage/partitions/test_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::filesystem::path kLabelPath = kStoreDirectory / "labels";

class LabelDirectoryTest : public testing::Test {
 protected:
  void write_labels(const std::string& job_id) {
    directory.write_labels(job_id, IdType::kString, [](const LabelDirectory::BatchSink& append_batch) {
      append_batch({.ids = {"a", ""}, .labels = {2, kNoLabel}, .distances = {0.5, 0}});
      append_batch({.ids = {"c"}, .labels = {0}, .distances = {3}});
    });
  }

  // Returns no rows if the job has no file.
  std::vector<std::string> read_rows(const std::string& job_id) {
    std::vector<std::string> rows;
    try {
      LabelReader reader = directory.open_labels(job_id);
      for (LabelBatch batch; reader.read_batch(batch);) {
        for (std::size_t row = 0; row < batch.labels.size(); ++row) {
          rows.push_back(fmt::format("{} {} {}", batch.ids[row], batch.labels[row], batch.distances[row]));
        }
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
    }
    return rows;
  }

  const std::vector<std::string> expected_rows{"a 2 0.5", " -1 0", "c 0 3"};
  MemoryFileSystem file_system;
  LabelDirectory directory{file_system, kLabelPath, get_system_runtime(), std::chrono::days(1)};
};

TEST_F(LabelDirectoryTest, PowerLossAtAnyOperationLeavesAllRowsOrNoneAndKeepsAcknowledgedRows) {
  for (const bool is_rewrite : {false, true}) {
    bool has_completed = false;
    for (int fault_index = 0; !has_completed; ++fault_index) {
      for (std::uint64_t seed = 0; seed < 8; ++seed) {
        file_system = MemoryFileSystem();
        if (is_rewrite) write_labels("job");
        int operation_index = 0;
        file_system.set_fault_hook([&](FileOperation, const std::filesystem::path&) {
          if (operation_index++ >= fault_index) throw Error(ErrorCode::kUnavailable, "power loss");
        });
        try {
          write_labels("job");
          has_completed = true;
        } catch (const Error& error) {
          ASSERT_EQ(error.get_code(), ErrorCode::kUnavailable);
        }
        file_system.set_fault_hook(nullptr);
        file_system.simulate_crash(seed == 0 ? 0 : 0.5, seed);
        const std::vector<std::string> rows = read_rows("job");
        if (is_rewrite || has_completed || !rows.empty()) {
          EXPECT_EQ(rows, expected_rows);
        }
        write_labels("job");
        EXPECT_EQ(file_system.list_directory(kLabelPath).size(), 1);
      }
    }
  }
}

TEST_F(LabelDirectoryTest, TruncatedFileIsDataLoss) {
  write_labels("job");
  const std::filesystem::path path = kLabelPath / file_system.list_directory(kLabelPath).front();
  for (std::uint64_t size_bytes = file_system.open_file(path)->get_status().size_bytes; size_bytes-- > 0;) {
    file_system.resize_file(path, size_bytes);
    EXPECT_ERROR(read_rows("job"), ErrorCode::kDataLoss);
  }
}

TEST_F(LabelDirectoryTest, RemovalAffectsOnlyTheNamedJobOrExpiredFiles) {
  write_labels("first");
  write_labels("second");
  directory.remove_labels("first");
  EXPECT_EQ(directory.remove_expired_labels(), 0);
  EXPECT_THAT(read_rows("first"), IsEmpty());
  EXPECT_EQ(read_rows("second"), expected_rows);
  file_system.create_file(kLabelPath / "notes.txt");
  EXPECT_EQ(LabelDirectory(file_system, kLabelPath, get_system_runtime(), Milliseconds(0)).remove_expired_labels(), 1);
  EXPECT_THAT(file_system.list_directory(kLabelPath), ElementsAre("notes.txt"));
}

}  // namespace
}  // namespace coreset
