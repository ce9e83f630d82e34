#include "site/site_session.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "codec/seed_codec.h"
#include "storage/file_system/temporary_directory.h"
#include "storage/partitions/test_fixture.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 2000;

// Uses the system's file system, where a change to a file shows in its mappings.
class SiteSessionTest : public testing::Test {
 protected:
  SiteSessionTest() {
    MockRegistry registry;
    const proto::SiteVersion version =
        store_.ingest_rows({.inputs = {make_input({.rows = make_rows(kRowCount, 1)})}}, registry).version;
    *request_.mutable_version() = version;
    proto::JobSetup& setup = *request_.mutable_setup();
    setup.set_dataset("default");
    setup.set_k(2);
    setup.set_epsilon(0.05);
    setup.set_row_count(kRowCount);
    setup.set_dimension(kDimension);
    setup.set_max_magnitude(1);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_.get_path())) {
      if (entry.path().extension() == ".sketch") sketch_path_ = entry.path();
    }
    std::string seeds;
    append_exact_sketch(seeds, Sketch{1});
    log_.append_entry(seeds);
    seeds.clear();
    append_exact_sketch(seeds, Sketch{-1});
    log_.append_entry(seeds);
    request_.mutable_count();
    expected_counts_ = count_cells(*open_session(), 2);
  }

  std::unique_ptr<SiteSession> open_session() {
    return std::make_unique<SiteSession>(store_, store_.open_snapshot("default", request_.version()));
  }

  std::string count_cells(SiteSession& session, std::size_t log_size) {
    *request_.mutable_log() = log_.make_suffix(log_size, 0);
    return std::string(session.handle_request(request_).payload());
  }

  // Calls `damage_file` between two requests of one session.
  void expect_recovery(const std::function<void()>& damage_file) {
    const std::unique_ptr<SiteSession> session = open_session();
    EXPECT_NE(count_cells(*session, 1), expected_counts_);
    damage_file();
    EXPECT_ERROR(count_cells(*session, 2), ErrorCode::kUnavailable, "sketch file");
    EXPECT_EQ(count_cells(*session, 2), expected_counts_);
  }

  TemporaryDirectory directory_{std::filesystem::temp_directory_path(), "site-session-"};
  SegmentStore store_{get_unsynced_file_system(), directory_.get_path(), get_system_runtime()};
  std::filesystem::path sketch_path_;
  proto::SiteRequest request_;
  JobLog log_;
  std::string expected_counts_;
};

TEST_F(SiteSessionTest, SketchFileTruncatedDuringJobIsRebuilt) {
  expect_recovery([&] { std::filesystem::resize_file(sketch_path_, 100); });
}

TEST_F(SiteSessionTest, SketchFileTruncatedDuringARequestNeverGivesOtherCounts) {
  for (int delay_us = 0; delay_us < 400; delay_us += 2) {
    const std::unique_ptr<SiteSession> session = open_session();
    count_cells(*session, 1);
    std::jthread truncation([&] {
      std::this_thread::sleep_for(std::chrono::microseconds(delay_us));
      std::filesystem::resize_file(sketch_path_, 100);
    });
    try {
      // Alternating log sizes make each request read all sketches.
      while (true) {
        count_cells(*session, 1);
        ASSERT_EQ(count_cells(*session, 2), expected_counts_);
      }
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kUnavailable) << error.what();
    }
    truncation.join();
    ASSERT_EQ(count_cells(*session, 2), expected_counts_);
  }
}

TEST_F(SiteSessionTest, SketchFileRemovedDuringJobIsRebuilt) {
  expect_recovery([&] { std::filesystem::remove(sketch_path_); });
}

TEST_F(SiteSessionTest, SketchFileOverwrittenDuringJobIsRebuilt) {
  expect_recovery([&] { get_system_file_system().create_file(sketch_path_)->write_at(4096, std::string(4096, '\0')); });
}

TEST_F(SiteSessionTest, SketchDamageThatKeepsTheFileStatusIsDetected) {
  constexpr std::size_t kSizeBytes = 4096;
  const int descriptor = open(sketch_path_.c_str(), O_RDWR | O_CLOEXEC);
  void* address = mmap(nullptr, kSizeBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, kSizeBytes);
  close(descriptor);
  ASSERT_NE(address, MAP_FAILED);
  // Only the first write to a mapped page updates the change time.
  volatile char* first_byte = static_cast<char*>(address);
  *first_byte = *first_byte;
  // These bytes are NaN as float32.
  expect_recovery([&] { std::fill_n(static_cast<char*>(address), kSizeBytes, '\xff'); });
  munmap(address, kSizeBytes);
}

}  // namespace
}  // namespace coreset
