// Fails each mutation of a workload in turn, and checks that nothing acknowledged is lost and nothing is added twice.
#include <spdlog/spdlog.h>

#include <map>

#include "base/message.h"
#include "base/parallel.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

enum class FaultKind : std::uint8_t {
  kError,        // One mutation fails, and the process continues.
  kFullDisk,     // From this mutation on, no file grows until the step ends.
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
        [&] { release_pin("second"); },
        [&] { collect_garbage(); },
        [&] { expire_pins(); },
        [&] { ingest_step({flat_input_}, {.key = "revived"}, 5); },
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
    if (step != 7 || select_partitions().version() >= 4) return;
    registered_input_ = write_flat_input(disk, "/registered.npy", make_rows(9, 4));
  }

  // Runs on a copy of the disk, since reading may rebuild files.
  void check_acknowledged_state() {
    SiteFixture site;
    site.disk = disk;
    site.catalog = catalog;
    site.runtime.identifier_count = std::uint64_t{1} << 32;
    // The catalog's version is complete, whether or not its command has returned.
    const proto::SiteVersion newest = select_partitions();
    EXPECT_GE(newest.version(), acknowledged_version_);
    EXPECT_GE(site.open_store().check_selection("default", {}, site.get_catalog_factory()).index(),
              acknowledged_index_);
    if (newest.version() > 0) {
      const RowBatch batch = read_all_batches(*site.open_snapshot(newest));
      EXPECT_EQ(batch.rows, get_expected_rows(newest));
      EXPECT_EQ(batch.ids, get_expected_ids(newest));
    }
    for (const auto& [job_id, version] : pins_) {
      if (version.version() == 0) continue;
      EXPECT_EQ(site.read_version(version), get_expected_rows(version)) << job_id;
    }
    for (const std::uint64_t seed : purged_seeds_) {
      EXPECT_FALSE(site.has_stored_bytes(make_day_id(seed)));
      EXPECT_FALSE(site.has_stored_bytes(view_bytes(make_rows(1, seed).get_row(0))));
    }
    if (epoch_ > 0) {
      EXPECT_ERROR(site.open_store().check_epoch(epoch_ - 1), ErrorCode::kFenced);
    }
  }

 private:
  // Every repetition of a purge takes a version, so the last two states differ by their partitions.
  static std::uint64_t get_state_number(const proto::SiteVersion& version) {
    return version.version() < 7 ? version.version() : 9 - version.partition_count();
  }
  [[nodiscard]] std::vector<std::string> get_expected_ids(const proto::SiteVersion& version) const {
    std::map<std::uint64_t, std::vector<std::string>> ids{{3, file_with_ids_.ids},
                                                          {6, {make_day_id(5), make_day_id(6)}},
                                                          {7, {make_day_id(7), make_day_id(6)}},
                                                          {8, {make_day_id(7)}}};
    return ids[get_state_number(version)];
  }
  static Matrix get_expected_rows(const proto::SiteVersion& version) {
    const std::vector<std::vector<Matrix>> contents{{make_rows(70, 2)},
                                                    {make_rows(70, 2), make_rows(70, 2), make_rows(5, 1)},
                                                    {make_rows(3, 3)},
                                                    {make_rows(9, 4)},
                                                    {make_rows(9, 4), make_rows(70, 2)},
                                                    {make_rows(1, 5), make_rows(1, 6)},
                                                    {make_rows(1, 7), make_rows(1, 6)},
                                                    {make_rows(1, 7)}};
    return concatenate_rows(contents.at(get_state_number(version) - 1));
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
    EXPECT_EQ(get_state_number(report.version), expected_version);
    // A drop needs no disk.
    if (expected_version >= 8) return;
    catalog->log.replay_entries([&](std::uint64_t index, const LogPayload& payload) {
      const auto entry = parse_message<proto::CatalogEntry>(payload.bytes);
      if (std::ranges::any_of(entry.site_changes(), &proto::SiteChange::has_command)) acknowledged_index_ = index;
    });
  }
  void pin_job(const std::string& job_id) { pins_.emplace(job_id, pin_newest(job_id)); }
  void release_pin(const std::string& job_id) {
    pins_.erase(job_id);
    release_job(job_id);
  }
  void expire_pins() {
    while (!pins_.empty()) release_pin(std::string(pins_.begin()->first));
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
  std::uint64_t acknowledged_index_ = 0;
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

// Returns false if the workload has no mutation with this index. A request to the catalog and its reply each count as
// one.
bool run_with_fault(FaultKind kind, std::size_t fault_index, std::uint64_t seed) {
  Workload workload;
  std::size_t mutation_count = 0;
  bool is_dead = false;
  const auto inject_fault = [&](bool needs_space) {
    const bool is_fault = mutation_count++ == fault_index;
    is_dead = is_dead || (is_fault && kind != FaultKind::kError);
    if (kind == FaultKind::kFullDisk) {
      if (is_dead && needs_space) throw Error(ErrorCode::kResourceExhausted, "injected fault");
    } else if (is_fault || is_dead) {
      throw Error(ErrorCode::kUnavailable, "injected fault");
    }
  };
  for (std::size_t step = 0; step < Workload::kStepCount;) {
    workload.prepare_step(step);
    workload.disk.set_fault_hook([&](FileOperation operation, const std::filesystem::path&) {
      inject_fault(operation == FileOperation::kCreate || operation == FileOperation::kWrite);
    });
    workload.catalog->before_request = workload.catalog->after_request = [&](const auto&) { inject_fault(false); };
    const std::size_t first_mutation = mutation_count;
    bool is_acknowledged = false;
    try {
      workload.run_step(step);
      is_acknowledged = true;
    } catch (const Error& error) {
      if (!std::string_view(error.what()).contains("injected fault")) throw;
      // The last step is a drop.
      EXPECT_FALSE(kind == FaultKind::kFullDisk && step + 1 == Workload::kStepCount);
    }
    workload.disk.set_fault_hook(nullptr);
    workload.catalog->before_request = workload.catalog->after_request = nullptr;
    if (std::exchange(is_dead, false) && kind >= FaultKind::kPowerLoss) {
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
  EXPECT_THAT(workload.find_files(".header"), testing::SizeIs(1));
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

INSTANTIATE_TEST_SUITE_P(AllFaults, FaultInjectionTest,
                         testing::Values(FaultKind::kError, FaultKind::kFullDisk, FaultKind::kProcessKill,
                                         FaultKind::kPowerLoss, FaultKind::kTornPowerLoss));

}  // namespace
}  // namespace coreset
