#include "storage/labels/label_directory.h"

#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::filesystem::path kLabelPath = kStoreDirectory / "labels";

class LabelDirectoryTest : public testing::Test {
 protected:
  void write_labels(const std::string& job_id) {
    proto::LabelHeader header;
    header.set_id_type(static_cast<std::uint32_t>(IdType::kString));
    header.set_site("a");
    directory.write_labels(job_id, header, [](const LabelDirectory::BatchSink& append_batch) {
      append_batch({.ids = {"a", "", "b"},
                    .labels = {2, kNoLabel, 1},
                    .costs = {0.25, 0, 1},
                    .file = "x.csv",
                    .file_row_indexes = {0, 4, 5}});
      append_batch({.ids = {"c"}, .labels = {0}, .costs = {9}, .file = "y.csv", .file_row_indexes = {1}});
    });
  }

  // Returns no rows if the job has no file.
  std::vector<std::string> read_rows(const std::string& job_id) {
    std::vector<std::string> rows;
    try {
      LabelReader reader = directory.open_labels(job_id);
      for (LabelBatch batch; reader.read_batch(batch);) {
        for (std::size_t row = 0; row < batch.labels.size(); ++row) {
          rows.push_back(fmt::format("{}:{} {} {} {}", batch.file, batch.file_row_indexes[row], batch.ids[row],
                                     batch.labels[row], batch.distances[row]));
        }
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
    }
    return rows;
  }

  const std::vector<std::string> expected_rows{"x.csv:0 a 2 0.5", "x.csv:4  -1 0", "x.csv:5 b 1 1", "y.csv:1 c 0 3"};
  MemoryFileSystem file_system;
  LabelDirectory directory{file_system, kStoreDirectory, "a", get_system_runtime(), std::chrono::days(1)};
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

TEST_F(LabelDirectoryTest, LabelsOfAnotherSiteAreRefused) {
  write_labels("job");
  const LabelDirectory other_site(file_system, kStoreDirectory, "b", get_system_runtime(), std::chrono::days(1));
  EXPECT_ERROR(other_site.open_labels("job"), ErrorCode::kDataLoss, "belongs to site=a, expected b");
}

TEST_F(LabelDirectoryTest, BlockWithMoreRowIndexesThanRowsIsRefused) {
  proto::LabelHeader header;
  header.set_site("a");
  directory.write_labels("job", header, [](const LabelDirectory::BatchSink& append_batch) {
    append_batch({.labels = {0}, .costs = {9}, .file = "x.csv", .file_row_indexes = {1, 5}});
  });
  LabelBatch batch;
  EXPECT_ERROR(directory.open_labels("job").read_batch(batch), ErrorCode::kDataLoss,
               "row_index_count=2, expected at most row_count=1");
}

TEST_F(LabelDirectoryTest, RemovalAffectsOnlyTheNamedJobOrExpiredFiles) {
  write_labels("first");
  write_labels("second");
  directory.remove_labels("first");
  EXPECT_EQ(directory.remove_expired_labels(), 0);
  EXPECT_THAT(read_rows("first"), IsEmpty());
  EXPECT_EQ(read_rows("second"), expected_rows);
  file_system.create_file(kLabelPath / "notes.txt");
  EXPECT_EQ(
      LabelDirectory(file_system, kStoreDirectory, "a", get_system_runtime(), Milliseconds(0)).remove_expired_labels(),
      1);
  EXPECT_THAT(file_system.list_directory(kLabelPath), ElementsAre("notes.txt"));
}

}  // namespace
}  // namespace coreset
