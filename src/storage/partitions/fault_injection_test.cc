// Fails each mutation of a workload in turn, and checks that nothing acknowledged is lost and nothing is added twice.
#include <spdlog/spdlog.h>

#include <map>

#include "base/parallel.h"
#include "storage/partitions/test_fixture.h"

namespace coreset {
namespace {

enum class FaultKind : std::uint8_t {
  kError,        // One mutation fails, and the process continues.
  kProcessKill,  // No further mutation runs; the page cache survives.
  kPowerLoss,    // As kProcessKill, and unsynced changes are lost.
  kTornPowerLoss,
};

// Ingests in every storage mode, pins, fences, collects, drops and purges, and remembers what was acknowledged.
class Workload : public SiteFixture {
 public:
  static constexpr std::size_t kStepCount = 19;

  Workload() {
    flat_input_ = write_flat_input(disk, "/copied.npy", make_rows(70, 2));
    disk.open_file("/copied.npy")->sync_contents();
    disk.sync_directory("/");
  }

  // The client repeats a step until it returns.
  void run_step(std::size_t step) {
    const std::array<std::function<void()>, kStepCount> steps{
        [&] { pin_job("empty"); },
        [&] { ingest_step({flat_input_}, {}, 1); },
        [&] { pin_job("first"); },
        [&] { ingest_step({flat_input_, {.name = "b", .generator = "5"}}, {.key = "again"}, 2); },
        [&] { raise_epoch(1); },
        [&] { ingest_step({make_input(file_with_ids_)}, {.should_replace = true}, 3); },
        [&] { pin_job("second"); },
        [&] { ingest_step({registered_input_}, {.should_replace = true, .should_register = true}, 4); },
        [&] { release_job("second"); },
        [&] { collect_garbage(); },
        [&] { expire_pins(); },
        [&] { ingest_step({flat_input_}, {}, 5); },
        [&] { raise_epoch(2); },
        [&] {
          acknowledge_version(
              ingest_partitions({{"1", {make_day_input(5)}}, {"2", {make_day_input(6)}}}, {.should_replace = true}), 6);
        },
        [&] { pin_job("third"); },
        [&] { write_labels("third", pins_.at("third")); },
        [&] {
          purge_step(5, 7, [&] { return ingest_partitions({{"1", {make_day_input(7)}}}, {.should_purge = true}); });
        },
        [&] { pin_job("fourth"); },
        [&] { purge_step(6, 8, [&] { return drop_partitions({"2"}, true); }); }};
    steps.at(step)();
  }

  // A user's file is not synced before ingest, so a power loss may have damaged it; the user then writes it again.
  void prepare_step(std::size_t step) {
    if (step != 7 || open_store().list_versions("default").size() >= 4) return;
    registered_input_ = write_flat_input(disk, "/registered.npy", make_rows(9, 4));
  }

  // Runs on a copy of the disk, since reading may rebuild files.
  void check_acknowledged_state() {
    SiteFixture site;
    site.disk = disk;
    site.catalog = {.recorded = catalog.recorded, .retention = catalog.retention};
    site.runtime.unix_time = runtime.unix_time;
    EXPECT_GE(site.pin_newest("checker").version(), acknowledged_version_);
    for (const auto& [job_id, version] : pins_) {
      if (version.version() == 0) continue;
      EXPECT_EQ(site.read_version(version), get_expected_rows(version.version())) << job_id;
      EXPECT_THAT(site.find_files(format_digest(compute_digest(job_id))), testing::Not(testing::IsEmpty())) << job_id;
    }
    for (const std::uint64_t seed : purged_seeds_) {
      EXPECT_FALSE(site.has_stored_bytes(make_day_id(seed)));
      EXPECT_FALSE(site.has_stored_bytes(view_bytes(make_rows(1, seed).get_row(0))));
    }
    if (epoch_ > 0) {
      EXPECT_ERROR(site.open_store().check_epoch(epoch_ - 1), ErrorCode::kFenced);
    }
    // Every version is either refused by name or complete.
    for (const VersionStatus& status : site.open_store().list_versions("default")) {
      if (status.is_collected) continue;
      const auto snapshot = site.open_snapshot(status.version);
      EXPECT_EQ(read_all_rows(*snapshot), get_expected_rows(status.version.version()));
      std::map<std::uint64_t, std::vector<std::string>> expected_ids{{3, file_with_ids_.ids},
                                                                     {6, {make_day_id(5), make_day_id(6)}},
                                                                     {7, {make_day_id(7), make_day_id(6)}},
                                                                     {8, {make_day_id(7)}}};
      EXPECT_EQ(read_all_batches(*snapshot).ids, expected_ids[status.version.version()]);
    }
  }

 private:
  static Matrix get_expected_rows(std::uint64_t version) {
    const std::vector<std::vector<Matrix>> contents{{make_rows(70, 2)},
                                                    {make_rows(70, 2), make_rows(70, 2), make_rows(5, 1)},
                                                    {make_rows(3, 3)},
                                                    {make_rows(9, 4)},
                                                    {make_rows(9, 4), make_rows(70, 2)},
                                                    {make_rows(1, 5), make_rows(1, 6)},
                                                    {make_rows(1, 7), make_rows(1, 6)},
                                                    {make_rows(1, 7)}};
    return concatenate_rows(contents.at(version - 1));
  }

  static std::string make_day_id(std::uint64_t seed) { return fmt::format("shopper-{}", seed); }
  // Its one valid row needs a row, an ID, a weight and a position file.
  static IngestInput make_day_input(std::uint64_t seed) {
    return make_input({.rows = concatenate_rows({make_rows(1, 0), make_rows(1, seed)}),
                       .ids = {"", make_day_id(seed)},
                       .weights = {1, 2},
                       .invalid_rows = {0}});
  }

  void ingest_step(std::vector<IngestInput> inputs, IngestOptions options, std::uint64_t expected_version) {
    acknowledge_version(ingest_inputs(std::move(inputs), std::move(options)), expected_version);
  }
  template <typename Purge>
  void purge_step(std::uint64_t purged_seed, std::uint64_t expected_version, const Purge& purge_rows) {
    pins_.clear();
    acknowledge_version(purge_rows(), expected_version);
    purged_seeds_.push_back(purged_seed);
  }
  void acknowledge_version(const CommitReport& report, std::uint64_t expected_version) {
    acknowledged_version_ = report.version.version();
    EXPECT_EQ(acknowledged_version_, expected_version);
    EXPECT_EQ(catalog.recorded->version(), expected_version);
  }
  void pin_job(const std::string& job_id) { pins_.emplace(job_id, pin_newest(job_id)); }
  void release_job(const std::string& job_id) {
    pins_.erase(job_id);
    open_store().release_pin(job_id, "default");
  }
  void expire_pins() {
    pins_.clear();
    runtime.unix_time += std::chrono::days(31);
    collect_garbage();
  }
  void raise_epoch(std::uint64_t epoch) {
    open_store().check_epoch(epoch);
    epoch_ = epoch;
  }

  IngestInput flat_input_;
  IngestInput registered_input_;
  MockFile file_with_ids_{.rows = make_rows(3, 3), .batch_row_count = 2, .ids = {"a", "b", "c"}};
  std::uint64_t acknowledged_version_ = 0;
  std::map<std::string, proto::SiteVersion> pins_;
  std::vector<std::uint64_t> purged_seeds_;
  std::uint64_t epoch_ = 0;
};

// Simulates power loss, with several subsets of the unsynced changes surviving, and then restores the disk.
void check_power_loss(Workload& workload, std::uint64_t seed) {
  const MemoryFileSystem disk = workload.disk;
  for (const double survival_probability : {0.0, 0.5}) {
    workload.disk.simulate_crash(survival_probability, seed);
    workload.check_acknowledged_state();
    workload.disk = disk;
  }
}

// Returns false if the workload has no mutation with this index. The job store's write counts as a mutation.
bool run_with_fault(FaultKind kind, std::size_t fault_index, std::uint64_t seed) {
  Workload workload;
  std::size_t mutation_count = 0;
  bool is_dead = false;
  const auto inject_fault = [&] {
    const bool is_fault = mutation_count++ == fault_index;
    is_dead = is_dead || (is_fault && kind != FaultKind::kError);
    if (is_fault || is_dead) throw Error(ErrorCode::kUnavailable, "injected fault");
  };
  workload.catalog.on_record = inject_fault;
  for (std::size_t step = 0; step < Workload::kStepCount;) {
    workload.prepare_step(step);
    workload.disk.set_fault_hook([&](FileOperation, const std::filesystem::path&) { inject_fault(); });
    const std::size_t first_mutation = mutation_count;
    bool is_acknowledged = false;
    try {
      workload.run_step(step);
      is_acknowledged = true;
    } catch (const Error& error) {
      if (!std::string_view(error.what()).ends_with("injected fault")) throw;
    }
    workload.disk.set_fault_hook(nullptr);
    if (std::exchange(is_dead, false) && kind != FaultKind::kProcessKill) {
      workload.disk.simulate_crash(kind == FaultKind::kPowerLoss ? 0 : 0.5, seed);
    }
    // From the fault on, also check what a power loss after each step would leave.
    if (mutation_count > fault_index) {
      if (first_mutation <= fault_index) workload.check_acknowledged_state();
      check_power_loss(workload, seed + step);
    }
    if (is_acknowledged) ++step;
  }
  workload.collect_garbage();
  EXPECT_THAT(workload.find_files(".rows"), testing::SizeIs(1));
  EXPECT_THAT(workload.find_files(".ids"), testing::SizeIs(1));
  EXPECT_THAT(workload.find_files(".temporary"), testing::IsEmpty());
  return mutation_count > fault_index;
}

class FaultInjectionTest : public testing::TestWithParam<FaultKind> {
 protected:
  // One thread makes the order of the mutations reproducible.
  void SetUp() override {
    set_thread_count(1);
    spdlog::set_level(spdlog::level::off);
  }
  void TearDown() override { set_thread_count(0); }
};

TEST_P(FaultInjectionTest, FaultAtEachMutationLosesAndDuplicatesNothing) {
  const std::uint64_t seed_count = GetParam() == FaultKind::kTornPowerLoss ? 6 : 1;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    std::size_t fault_index = 0;
    for (bool has_fault = true; has_fault && !HasFailure(); ++fault_index) {
      SCOPED_TRACE(fmt::format("fault_index={}, seed={}", fault_index, seed));
      ASSERT_NO_THROW(has_fault = run_with_fault(GetParam(), fault_index, seed * 1000 + fault_index));
    }
    EXPECT_GT(fault_index, 100);
    RecordProperty("mutation_count", fault_index - 1);
  }
}

// Leaves version 2, a replacement, renamed into place but not durable.
void kill_replacement_after_rename(SiteFixture& site) {
  site.ingest_rows(make_rows(10, 1));
  site.disk.set_fault_hook([is_dead = std::make_shared<bool>()](FileOperation operation, const std::filesystem::path&) {
    if (*is_dead) throw Error(ErrorCode::kUnavailable, "injected fault");
    *is_dead = operation == FileOperation::kRename;
  });
  EXPECT_ERROR(site.ingest_rows(make_rows(10, 2), {.should_replace = true}), ErrorCode::kUnavailable);
  site.disk.set_fault_hook(nullptr);
}

TEST(DoubleFaultTest, PowerLossDuringRetryOfKilledReplacementKeepsOneVersion) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SiteFixture site;
    kill_replacement_after_rename(site);
    // The recorded version stays until its replacement is recorded.
    EXPECT_EQ(site.collect_garbage().removed_file_count, 0);
    std::uint64_t mutation_count = 0;
    site.disk.set_fault_hook([&](FileOperation, const std::filesystem::path&) {
      if (mutation_count++ >= seed % 8) throw Error(ErrorCode::kUnavailable, "injected fault");
    });
    EXPECT_ERROR(site.ingest_rows(make_rows(10, 2), {.should_replace = true, .should_purge = true}),
                 ErrorCode::kUnavailable);
    site.disk.set_fault_hook(nullptr);
    site.disk.simulate_crash(0.5, seed);
    const proto::SiteVersion version = site.pin_newest("job");
    ASSERT_EQ(site.read_version(version), make_rows(10, version.version())) << seed;
  }
}

TEST(DoubleFaultTest, AcceptedVersionOfKilledIngestSurvivesPowerLoss) {
  SiteFixture site;
  kill_replacement_after_rename(site);
  EXPECT_EQ(site.open_store().accept_state("default", site.registry).version(), 2);
  site.disk.simulate_crash();
  EXPECT_EQ(site.read_version(site.pin_newest("job")), make_rows(10, 2));
}

INSTANTIATE_TEST_SUITE_P(AllFaults, FaultInjectionTest,
                         testing::Values(FaultKind::kError, FaultKind::kProcessKill, FaultKind::kPowerLoss,
                                         FaultKind::kTornPowerLoss));

}  // namespace
}  // namespace coreset
