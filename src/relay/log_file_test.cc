#include "relay/log_file.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "base/random.h"
#include "catalog/testing/test_entries.h"
#include "job_store/testing/error_matchers.h"
#include "storage/file_system/memory/memory_file_system.h"

namespace coreset {
namespace {

const std::filesystem::path kDirectory = "/relay";
const std::filesystem::path kPath = kDirectory / LogFile::kFileName;

class LogFileTest : public testing::Test {
 protected:
  void store_entries(std::size_t record_count) {
    LogFile file(disk, kDirectory);
    state = make_replica_state();
    for (std::size_t index = 0; index < record_count; ++index) {
      state.chain.append_entry(make_payload_entry(std::to_string(index)));
      file.store_state(state, index == 0 ? 0 : state.chain.get_entry_count() - 1);
    }
  }

  MemoryFileSystem disk;
  ReplicaState state;
};

TEST_F(LogFileTest, PowerLossAtAnyOperationKeepsTheOldOrTheNewState) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    RandomStream random{seed};
    disk = MemoryFileSystem();
    std::string acknowledged = describe_state({});
    std::string attempted = acknowledged;
    for (std::size_t restart_index = 0; restart_index < 4; ++restart_index) {
      disk.set_fault_hook(nullptr);
      LogFile file(disk, kDirectory);
      state = file.load_state();
      ASSERT_THAT(describe_state(state), testing::AnyOf(acknowledged, attempted)) << "seed=" << seed;
      acknowledged = describe_state(state);
      std::size_t remaining_count = random.draw_index(20);
      disk.set_fault_hook([&](auto&&...) {
        if (remaining_count-- > 0) return;
        disk.simulate_crash(random.draw_uniform(), seed);
        throw Error(ErrorCode::kUnavailable, "power loss");
      });
      try {
        while (true) {
          const std::uint64_t kept_count =
              state.chain.get_entry_count() -
              random.draw_index(std::min<std::uint64_t>(state.chain.get_entry_count(), 2) + 1);
          state.chain.truncate_entries(kept_count);
          if (kept_count == 0) state = make_replica_state();
          state.promised_epoch = random.draw_bits();
          state.chain.append_entry(make_payload_entry(std::string(random.draw_index(20'000), 'x')));
          attempted = describe_state(state);
          file.store_state(state, kept_count);
          acknowledged = attempted;
        }
      } catch (const Error&) {
        // Restart.
      }
    }
  }
}

TEST_F(LogFileTest, EveryChangedByteAndEveryTruncationCostsTheId) {
  store_entries(3);
  const std::string bytes = read_whole_file(disk, kPath);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    for (const bool is_truncated : {false, true}) {
      MemoryFileSystem damaged = disk;
      if (is_truncated) {
        damaged.resize_file(kPath, offset);
      } else {
        damaged.create_file(kPath)->write_at(offset, std::string(1, static_cast<char>(bytes[offset] ^ 4)));
      }
      const ReplicaState loaded = LogFile(damaged, kDirectory).load_state();
      EXPECT_EQ(loaded.replica_id, 0) << "offset=" << offset;
      EXPECT_THAT(loaded.damage, testing::HasSubstr("is damaged"));
      EXPECT_TRUE(state.chain.has_position(loaded.chain.get_last_position()));
    }
  }
}

TEST_F(LogFileTest, FailureAtAnyOperationOfACompactionKeepsEveryEntry) {
  constexpr std::size_t kAttachmentSizeBytes = 10'000;
  for (const bool is_power_loss : {false, true}) {
    bool has_failed = true;
    for (std::size_t operation_count = 0; has_failed; ++operation_count) {
      disk = MemoryFileSystem();
      std::optional<LogFile> file(std::in_place, disk, kDirectory);
      state = make_replica_state();
      const std::uint64_t index = append_removable_attachment(std::string(kAttachmentSizeBytes, 'x'), state.chain);
      file->store_state(state, 0);
      has_failed = false;
      disk.set_fault_hook([&, remaining_count = operation_count](auto&&...) mutable {
        if (remaining_count-- != 0) return;
        has_failed = true;
        if (is_power_loss) disk.simulate_crash(0.5, operation_count);
        throw Error(ErrorCode::kResourceExhausted, "the disk is full");
      });
      try {
        file->compact_entries(state, state.chain.remove_attachments(index + 1));
      } catch (const Error&) {
        ASSERT_TRUE(has_failed);
      }
      disk.set_fault_hook(nullptr);
      if (!is_power_loss) {
        EXPECT_THAT(disk.list_directory(kDirectory), testing::ElementsAre(LogFile::kFileName));
        state.chain.append_entry(make_payload_entry("later"));
        file->store_state(state, index + 1);
        disk.simulate_crash(0, operation_count);
      }
      file.reset();
      ASSERT_EQ(describe_state(LogFile(disk, kDirectory).load_state()), describe_state(state)) << operation_count;
    }
    EXPECT_LT(read_whole_file(disk, kPath).size(), kAttachmentSizeBytes);
  }
}

TEST_F(LogFileTest, CompactionInStepsKeepsTheWritesBetweenThem) {
  constexpr std::size_t kMebibyte = 1 << 20;
  // The writes follow the entries that the first step has copied, or replace some of them.
  for (const std::uint64_t kept_count : {13, 5}) {
    LogFile file(disk, kDirectory);
    state = make_replica_state();
    const std::uint64_t index = append_removable_attachment(std::string(8 * kMebibyte, 'x'), state.chain);
    while (state.chain.get_entry_count() < 13)
      state.chain.append_entry(make_payload_entry(std::string(kMebibyte, 'y')));
    file.store_state(state, 0);
    const std::vector<std::uint64_t> indexes = state.chain.remove_attachments(index + 1);

    ASSERT_FALSE(file.compact_entries(state, indexes));
    state.chain.truncate_entries(kept_count);
    state.chain.append_entry(make_payload_entry("later"));
    ++state.promised_epoch;
    file.store_state(state, kept_count);
    while (!file.compact_entries(state, indexes)) continue;

    EXPECT_EQ(describe_state(file.load_state()), describe_state(state));
    EXPECT_LT(read_whole_file(disk, kPath).size(), state.chain.get_size_bytes() + 1000);
  }
}

TEST_F(LogFileTest, ShorterRecordFollowsAFailedOne) {
  store_entries(1);
  {
    LogFile file(disk, kDirectory);
    state = file.load_state();
    disk.set_fault_hook([](FileOperation operation, const auto&) {
      if (operation == FileOperation::kSyncFile) throw Error(ErrorCode::kResourceExhausted, "full");
    });
    state.chain.append_entry(make_payload_entry(std::string(1000, 'x')));
    EXPECT_THAT([&] { file.store_state(state, 2); }, throws_error(ErrorCode::kResourceExhausted));
    disk.set_fault_hook(nullptr);
    state.chain.truncate_entries(2);
    state.chain.append_entry(make_payload_entry("short"));
    file.store_state(state, 2);
  }
  EXPECT_EQ(describe_state(LogFile(disk, kDirectory).load_state()), describe_state(state));
}

TEST_F(LogFileTest, FileThatAnotherProgramHasChangedAcknowledgesNothing) {
  store_entries(1);
  const std::string backup = read_whole_file(disk, kPath);
  const std::vector<std::function<void()>> changes{[&] { disk.remove_file(kPath); },
                                                   [&] { disk.resize_file(kPath, 0); },
                                                   [&] {
                                                     disk.resize_file(kPath, 0);
                                                     disk.create_file(kPath)->write_at(0, backup);
                                                   },
                                                   [&] {
                                                     disk.create_file(kDirectory / "copy")->write_at(0, backup);
                                                     disk.rename_file(kDirectory / "copy", kPath);
                                                   }};
  for (const auto& change_file : changes) {
    store_entries(3);
    LogFile file(disk, kDirectory);
    state = file.load_state();
    file.check_ownership();
    change_file();
    EXPECT_THAT([&] { file.check_ownership(); }, throws_error(ErrorCode::kDataLoss));
    EXPECT_THAT([&] { file.store_state(state, 4); }, throws_error(ErrorCode::kDataLoss));
    EXPECT_LE(file.load_state().chain.get_entry_count(), 2);
    file.store_state(state, 0);
    EXPECT_EQ(describe_state(file.load_state()), describe_state(state));
  }
}

TEST_F(LogFileTest, FileWithAnUnwritableBlockIsReplaced) {
  store_entries(1);
  LogFile file(disk, kDirectory);
  state = file.load_state();
  disk.set_fault_hook([](FileOperation operation, const auto& path) {
    if (operation == FileOperation::kSyncFile && path == kPath) throw Error(ErrorCode::kUnavailable, "I/O error");
  });
  state.chain.append_entry(make_payload_entry("entry"));
  EXPECT_THAT([&] { file.store_state(state, 2); }, throws_error(ErrorCode::kUnavailable));
  file.store_state(state, 2);
  disk.set_fault_hook(nullptr);
  EXPECT_EQ(describe_state(file.load_state()), describe_state(state));
}

TEST_F(LogFileTest, UnreadableFileIsDamaged) {
  store_entries(1);
  disk.make_unreadable(kPath);
  LogFile file(disk, kDirectory);
  const ReplicaState loaded = file.load_state();
  EXPECT_EQ(loaded.replica_id, 0);
  EXPECT_THAT(loaded.damage, testing::HasSubstr("I/O error"));
  file.store_state(state, 0);
  EXPECT_EQ(describe_state(file.load_state()), describe_state(state));
}

TEST_F(LogFileTest, LaterFormatAndSecondProcessAreRefused) {
  store_entries(1);
  std::string header = read_whole_file(disk, kPath).substr(0, 24);
  header[12] = 4;
  const auto checksum = std::bit_cast<std::array<char, 8>>(compute_checksum(header));
  disk.create_file(kPath)->write_at(0, header.append(checksum.begin(), checksum.end()));
  LogFile file(disk, kDirectory);
  EXPECT_THAT([&] { std::ignore = file.load_state(); }, throws_error(ErrorCode::kConflict, "format_version=4"));
  EXPECT_THAT([&] { LogFile(disk, kDirectory); }, throws_error(ErrorCode::kConflict, "another process"));
}

}  // namespace
}  // namespace coreset
