// Random histories of commands of every kind, at two sites and in two datasets. The retry of any confirmed command, at
// any later point, must leave the rows, the jobs and the settings as they are.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <map>
#include <ranges>
#include <set>

#include "catalog/catalog_leader.h"
#include "catalog/commands/catalog_plans.h"
#include "catalog/commands/dataset_command_rules.h"
#include "catalog/commands/operation_plans.h"
#include "catalog/state/catalog_queries.h"
#include "catalog/state/partition_contents.h"
#include "catalog/testing/memory_log.h"
#include "catalog/testing/test_requests.h"

namespace coreset {
namespace {

constexpr std::array kSites{"a", "b"};
constexpr std::array kDatasets{"x", "y"};
constexpr std::array kDays{"1", "2", "3"};
constexpr std::array kRows{"pq", "rs", "tu", "vw"};

enum class Kind : std::uint8_t { kIngest, kAppend, kReplace, kDrop, kDropBefore, kRetire, kReturn, kDelete, kCount };

struct Intent {
  Kind kind = Kind::kIngest;
  std::string dataset;
  std::string site;
  std::string day;
  std::string rows;
  std::string key;
  // All datasets for a retirement or a return, and all sites for an ingest or a drop.
  bool covers_all = false;
  // A purge, a deletion of jobs, or an append to `day`.
  bool has_option = false;
  // Of its first attempt.
  std::size_t step = 0;
  // Those that the first attempt of an operation omits, since they are retired or not configured yet.
  std::set<std::string> missed_sites;
};

class History {
 public:
  explicit History(std::uint64_t seed) : random_(mix_bits(seed)) {}

  // Returns the number of retries that were refused.
  std::size_t run_steps(std::size_t step_count) {
    std::size_t refusal_count = 0;
    std::vector<Intent> confirmed;
    for (std::size_t step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      if (draw_index(6) == 0) pin_job();
      const Intent intent = draw_intent();
      // A return without a key erases nothing, and runs whenever it is entered.
      if (try_run_intent(intent) && !(intent.kind == Kind::kReturn && intent.key.empty())) confirmed.push_back(intent);
      for (std::size_t retry = 0; retry < 3 && !confirmed.empty(); ++retry) {
        const Intent& earlier = confirmed[draw_index(confirmed.size())];
        const std::string before = describe_contents(earlier);
        refusal_count += try_run_intent(earlier) ? 0 : 1;
        EXPECT_EQ(describe_contents(earlier), before) << trace_;
      }
    }
    return refusal_count;
  }

  // Runs keyed operations that all miss site b, and repeats them in order. Both sites must end with the same rows.
  void repeat_missed_operations(std::size_t operation_count) {
    std::vector<Intent> confirmed;
    for (std::size_t index = 0; index < operation_count + 1; ++index) {
      const auto kind = static_cast<Kind>(index == 0 ? 0 : draw_index(std::to_underlying(Kind::kRetire)));
      const Intent intent{kind,
                          "x",
                          "",
                          kDays[draw_index(2)],
                          fmt::format("rows{}", index),
                          std::to_string(++last_identifier_),
                          true,
                          true,
                          step_ + 1,
                          index == 0 ? std::set<std::string>() : std::set<std::string>{"b"}};
      if (try_run_intent(intent)) confirmed.push_back(intent);
    }
    for (const Intent& intent : confirmed) std::ignore = try_run_intent(intent);
    EXPECT_EQ(list_current_keys("b"), list_current_keys("a")) << trace_;
  }

  // Returns the keys of site b after an append that missed it, `corrections` of the day, and the append's retry.
  std::multiset<std::uint64_t> repeat_corrected_append(std::span<const Kind> corrections, bool has_day) {
    const auto make_intent = [&](Kind kind, const std::string& key, bool misses_site) {
      return Intent{kind, "x",  "",   "1",       key,
                    key,  true, true, step_ + 1, misses_site ? std::set<std::string>{"b"} : std::set<std::string>()};
    };
    EXPECT_TRUE(try_run_intent(make_intent(Kind::kIngest, "day", !has_day)));
    const Intent append = make_intent(Kind::kAppend, "late", true);
    EXPECT_TRUE(try_run_intent(append));
    for (const Kind kind : corrections)
      EXPECT_TRUE(try_run_intent(make_intent(kind, kind == Kind::kDrop ? "drop" : "complete", false)));
    EXPECT_FALSE(try_run_intent(append));
    return list_current_keys("b");
  }

 private:
  std::multiset<std::uint64_t> list_current_keys(const std::string& site_name) {
    const auto state = leader_.read_state();
    std::multiset<std::uint64_t> keys;
    for (const PartitionState* partition : state->find_site("x", site_name)->list_current_partitions())
      keys.insert(partition->description.key_checksum());
    return keys;
  }

  std::size_t draw_index(std::size_t count) { return mix_bits(++random_) % count; }
  std::string draw_element(const auto& elements) { return elements[draw_index(elements.size())]; }

  bool is_retired(const std::string& dataset, const std::string& site_name) {
    const SiteState* site = leader_.read_state()->find_site(dataset, site_name);
    return site != nullptr && site->is_retired;
  }

  Intent draw_intent() {
    const auto kind = static_cast<Kind>(draw_index(3) == 0 ? 0 : draw_index(std::to_underlying(Kind::kCount)));
    Intent intent{kind, draw_element(kDatasets), draw_element(kSites), draw_element(kDays), draw_element(kRows)};
    if (draw_index(3) > 0) intent.key = std::to_string(++last_identifier_);
    // An ingest without a key is identified by its rows, which the other sites' inputs do not tell.
    intent.covers_all =
        kind == Kind::kDropBefore || (draw_index(2) == 0 && (kind >= Kind::kDrop || !intent.key.empty()));
    intent.has_option = draw_index(3) == 0;
    intent.step = step_ + 1;
    for (const std::string site : kSites) {
      if (intent.covers_all && kind < Kind::kRetire && (is_retired(intent.dataset, site) || draw_index(4) == 0))
        intent.missed_sites.insert(site);
    }
    return intent;
  }

  // At a site that the first attempt has missed, a retry may add its own partitions and remove older ones.
  std::string describe_contents(const Intent& retried) {
    std::string text;
    const auto state = leader_.read_state();
    for (const auto& [dataset_name, dataset] : state->get_datasets()) {
      for (const auto& [site_name, site] : dataset.sites) {
        for (const PartitionState& partition : site.partitions) {
          const bool may_change = partition.description.key_checksum() == compute_checksum(retried.key) ||
                                  partition_steps_.at({dataset_name, site_name, partition.get_number()}) < retried.step;
          if (may_change && retried.missed_sites.contains(site_name)) continue;
          text += fmt::format("{}/{}/{} {} {} {}\n", dataset_name, site_name, partition.get_name(),
                              partition.is_current(), partition.is_purged(), partition.is_revoked);
        }
      }
    }
    return text + fmt::format("deleted_job_count={}", state->get_deleted_jobs().size());
  }

  bool try_run_intent(const Intent& intent) {
    trace_ +=
        fmt::format("kind={} dataset={} site={} day={} rows={} key={} covers_all={} has_option={} missed_sites={}",
                    std::to_underlying(intent.kind), intent.dataset, intent.site, intent.day, intent.rows, intent.key,
                    intent.covers_all, intent.has_option, intent.missed_sites);
    ++step_;
    const bool is_confirmed = try_call([&] {
      if (intent.kind == Kind::kDelete) return delete_dataset(intent);
      if (intent.kind >= Kind::kRetire) return change_membership(intent);
      intent.covers_all ? run_operation(intent) : run_site_command(intent, intent.site, {});
    });
    for (const auto state = leader_.read_state(); const auto& [name, dataset] : state->get_datasets()) {
      for (const SiteState& site : dataset.sites | std::views::values) {
        for (const PartitionState& partition : site.partitions)
          partition_steps_.try_emplace({name, site.name, partition.get_number()}, step_);
      }
    }
    trace_ += is_confirmed ? "\n" : " refused\n";
    return is_confirmed;
  }

  static bool try_call(const std::function<void()>& call) {
    try {
      call();
      return true;
    } catch (const Error& error) {
      EXPECT_NE(error.get_code(), ErrorCode::kDataLoss) << error.what();
      return false;
    }
  }

  void run_site_command(const Intent& intent, const std::string& site, const std::string& operation_id) {
    const RequestContext context{.dataset = intent.dataset, .site = site, .holder = site};
    std::set<ObjectId>& objects = objects_[{intent.dataset, site}];
    std::string name =
        intent.kind != Kind::kAppend ? intent.day : make_append_name(intent.has_option ? intent.day : "", 1);
    while (!name.empty()) {
      proto::CatalogRequest request;
      proto::Command& command = *request.mutable_command();
      command.set_command_id(compute_digest(std::to_string(++last_identifier_)));
      command.set_base_index(log_.get_committed_position().index());
      command.set_key(intent.key);
      command.set_operation_id(operation_id);
      command.set_is_append(intent.kind == Kind::kAppend);
      command.set_is_replacement(intent.kind == Kind::kReplace);
      command.set_is_purge(intent.has_option && intent.kind != Kind::kAppend && operation_id.empty());
      if (intent.kind == Kind::kDrop) command.add_drops(intent.day);
      if (intent.kind == Kind::kDropBefore) command.set_drop_before(intent.day);
      if (intent.kind < Kind::kDrop) {
        *command.mutable_schema() = make_test_schema();
        proto::PartitionPut& put = *command.add_puts();
        put.set_object_id(*objects.insert(++last_identifier_).first);
        *put.mutable_partition() = make_test_partition(name, {intent.rows + site});
        // A partition's digest covers its name.
        put.mutable_partition()->set_digest(compute_digest(name + intent.rows));
        proto::DiskListing& listing = *request.mutable_listing();
        listing.set_is_locked(true);
        *listing.mutable_watermark() = log_.get_committed_position();
        listing.mutable_object_ids()->Assign(objects.begin(), objects.end());
        listing.set_is_accepted(listing.watermark().index() == 0);
      }
      name = leader_.handle_request(context, request).outcome().required_name();
    }
  }

  // Throws if it has failed at any site.
  void run_operation(const Intent& intent) {
    proto::OperationRecord record;
    record.set_operation_id(std::to_string(++last_identifier_));
    proto::OperationParameters& parameters = *record.mutable_parameters();
    parameters.set_dataset(intent.dataset);
    parameters.set_site_timeout_seconds(last_identifier_);
    if (!intent.key.empty()) parameters.set_key(intent.key);
    parameters.add_names(fmt::format("{} {}", std::to_underlying(intent.kind), intent.day));
    for (const std::string site : kSites) {
      if (!is_retired(intent.dataset, site) && (step_ > intent.step || !intent.missed_sites.contains(site)))
        record.add_sites()->set_name(site);
    }
    check_argument(!record.sites().empty(), "the operation has no site");
    leader_.commit_entry([&](const auto& state) { return plan_operation_start(state, make_logged_record(record)); });
    SiteResults results;
    bool has_failed = false;
    for (const proto::OperationSite& site : record.sites()) {
      has_failed |= !try_call([&] { run_site_command(intent, site.name(), record.operation_id()); });
      results[site.name()].set_state(proto::SiteStatus::STATE_DONE);
    }
    leader_.commit_entry(
        [&](const auto& state) { return plan_operation_results(state, record.operation_id(), results, 1); });
    check_argument(!has_failed, "a site has failed");
  }

  void change_membership(const Intent& intent) {
    const bool is_return = intent.kind == Kind::kReturn;
    const auto kind = is_return           ? proto::DatasetCommand::KIND_RETURN
                      : intent.has_option ? proto::DatasetCommand::KIND_RETIRE_AND_PURGE
                                          : proto::DatasetCommand::KIND_RETIRE;
    leader_.commit_entry([&](const CatalogState& state) {
      std::vector<std::string> datasets;
      for (const auto& [name, dataset] : state.get_datasets()) {
        const SiteState* site = state.find_site(name, intent.site);
        if ((intent.covers_all || name == intent.dataset) && site != nullptr &&
            (site->has_commit() || site->is_retired))
          datasets.push_back(name);
      }
      check_argument(!datasets.empty(), "the site is in no dataset");
      proto::CatalogEntry entry;
      for (const std::string& name : datasets) {
        const auto plan_effects = [&] {
          return is_return ? plan_site_return(state, name, intent.site, 1)
                           : plan_site_retirement(state, name, intent.site, intent.has_option, 1);
        };
        entry.MergeFrom(plan_dataset_command(state, make_dataset_command(kind, name, intent.site),
                                             {.key = intent.key, .has_dataset = !intent.covers_all}, plan_effects,
                                             datasets));
      }
      return entry;
    });
  }

  void delete_dataset(const Intent& intent) {
    leader_.commit_entry([&](const CatalogState& state) {
      proto::DatasetCommand command = make_dataset_command(proto::DatasetCommand::KIND_DELETE, intent.dataset);
      command.set_deletes_jobs(intent.has_option);
      return plan_dataset_command(state, command, {.key = intent.key}, [&] {
        proto::CatalogEntry entry = plan_dataset_deletion(state, intent.dataset, 1);
        for (const JobPin& job : state.get_jobs() | std::views::values) {
          if (job.dataset == intent.dataset)
            entry.MergeFrom((intent.has_option ? plan_job_deletion : plan_job_release)(state, job.job_id));
        }
        return entry;
      });
    });
  }

  void pin_job() {
    const std::string dataset = draw_element(kDatasets);
    leader_.commit_entry([&](const CatalogState& state) {
      proto::VersionList versions;
      for (const SiteState& site : state.get_dataset(dataset).sites | std::views::values) {
        if (site.row_count > 0) *versions.add_versions() = describe_selection(site, site.list_current_partitions());
      }
      if (versions.versions().empty()) return proto::CatalogEntry();
      trace_ += fmt::format("job in dataset={}\n", dataset);
      return plan_job_pin(state, std::to_string(++last_identifier_), dataset, versions, 1);
    });
  }

  std::uint64_t random_;
  std::uint64_t last_identifier_ = 0;
  MemoryLog log_;
  CatalogLeader leader_{log_};
  std::map<std::pair<std::string, std::string>, std::set<ObjectId>> objects_;
  // Counts the attempts.
  std::size_t step_ = 0;
  // The step that has committed each partition.
  std::map<std::tuple<std::string, std::string, PartitionNumber>, std::size_t> partition_steps_;
  std::string trace_;
};

TEST(RetryPropertyTest, RetryOfAConfirmedCommandUndoesNoLaterCommand) {
  std::size_t refusal_count = 0;
  for (std::uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    refusal_count += History(seed).run_steps(24);
  }
  EXPECT_GT(refusal_count, 10'000U);
}

TEST(RetryPropertyTest, RetriesInTheirOriginalOrderCompleteAMissedSite) {
  for (std::uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History(seed).repeat_missed_operations(2 + seed % 5);
  }
}

TEST(RetryPropertyTest, RetriedAppendAddsNoRowsToACorrectedDay) {
  const std::multiset expected_keys{compute_checksum(std::string("complete"))};
  for (const auto& corrections : std::vector<std::vector<Kind>>{{Kind::kIngest}, {Kind::kDrop, Kind::kIngest}}) {
    for (const bool has_day : {true, false})
      EXPECT_EQ(History(0).repeat_corrected_append(corrections, has_day), expected_keys) << "has_day=" << has_day;
  }
}

}  // namespace
}  // namespace coreset
