// Random histories of one site's copies on four nodes, with the production planner, catalog, transfer and scrubber.
//
// Transfers advance one chunk at a time between ingests, drops, purges and pins. The faults are power losses, lost
// requests and replies, dead nodes, and emptied or damaged disks. Only the oracle knows which disks have which rows.
#include <spdlog/spdlog.h>

#include <array>
#include <boost/scope/scope_exit.hpp>

#include "catalog/copies/copy_entries.h"
#include "catalog/copies/copy_planner.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/object_sender.h"
#include "storage/store/object_receiver.h"
#include "storage/store/scrubber.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

constexpr std::array kNodeNames{"a", "b", "c", "d"};
constexpr std::uint64_t kHistoryCount = 30;
constexpr std::size_t kStepCount = 250;
constexpr std::size_t kRowCount = 70;

using Counts = std::map<std::string, std::size_t>;

std::string make_id(std::uint64_t seed) { return fmt::format("<id of {}>", seed); }

MockFile make_file(std::uint64_t seed) {
  return {.rows = make_rows(kRowCount, seed),
          .batch_row_count = 30,
          .ids = std::vector(kRowCount, make_id(seed)),
          .weights = std::vector(kRowCount, static_cast<double>(seed)),
          .invalid_rows = {40}};
}

struct Node : SiteFixture {
  // Every node keeps the site in its top directory.
  void start_daemon() {
    store.reset(new SegmentStore(open_store()));  // It cannot be moved.
    scrubber.emplace(*store, runtime, get_catalog_factory());
    needs_synchronization = true;
  }

  std::unique_ptr<SegmentStore> store;
  std::optional<Scrubber> scrubber;
  NodeState state = NodeState::kUp;
  bool needs_synchronization = false;
};

class CopyHistoryModel {
 public:
  CopyHistoryModel(std::uint64_t seed, Counts& counts) : random_{seed}, counts_(counts) {
    for (const char* name : kNodeNames) {
      nodes_[name].join_catalog(nodes_[kNodeNames.front()], name);
      nodes_[name].start_daemon();
    }
    proto::CopySettings settings;
    settings.set_copy_count(2);
    settings.set_mib_per_second(1e9);
    get_leader().commit_entry([&](const auto& state) { return plan_copy_settings(state, "default", settings); });
    ingest_partition();
    get_origin().catalog->before_request = get_origin().catalog->after_request = [this](const auto& /*request*/) {
      if (can_lose_messages_ && draw_percent(5)) throw Error(ErrorCode::kUnavailable, "the message was lost");
    };
  }

  void run_steps() {
    for (std::size_t step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      run_random_step();
      check_safety();
    }
    check_convergence();
  }

 private:
  struct Transfer {
    proto::CopyOrder order;
    ObjectSender sender;
    std::optional<ObjectReceiver> receiver;
  };

  bool draw_percent(std::size_t percent) { return random_.draw_uniform() * 100 < static_cast<double>(percent); }
  std::size_t draw_index(std::size_t count) {
    return static_cast<std::size_t>(random_.draw_uniform() * static_cast<double>(count));
  }
  Node& draw_node() { return nodes_.at(kNodeNames.at(draw_index(kNodeNames.size()))); }
  Node& get_origin() { return nodes_.at("a"); }
  CatalogLeader& get_leader() { return *get_origin().catalog->leader; }
  SiteState copy_site() { return *get_leader().read_state()->find_site("default", "a"); }

  // Returns false if `step` fails.
  bool try_step(const std::function<void()>& step) {
    can_lose_messages_ = has_faults_;
    const boost::scope::scope_exit restore([&] { can_lose_messages_ = false; });
    try {
      step();
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  // The users.

  void ingest_partition() {
    Node& origin = get_origin();
    if (origin.state != NodeState::kUp) return;
    const std::uint64_t seed = seeds_.size() + 1;
    const IngestInput input = origin.write_table(fmt::format("/table-{}", seed), make_file(seed));
    // A purge also covers files with equal bytes.
    origin.disk.create_file(input.path)->write_at(0, input.name);
    origin.ingest_partitions({{std::to_string(seed), {input}}}, {.should_register = draw_percent(50)});
    seeds_.push_back(seed);
  }

  void drop_partition() {
    const std::string name =
        std::to_string(seeds_.at(seeds_.size() - 1 - draw_index(std::min<std::size_t>(seeds_.size(), 5))));
    const bool should_purge = draw_percent(50);
    get_origin().open_store().drop_partitions({.names = {name}, .should_purge = should_purge},
                                              *get_origin().open_catalog(), false);
    if (transfer_ && transfer_->receiver && should_purge) ++counts_["purges during a transfer"];
  }

  void change_pin() {
    if (!pinned_job_id_.empty()) get_origin().release_job(pinned_job_id_);
    pinned_job_id_ = fmt::format("job-{}", ++counts_["pins"]);
    proto::VersionList versions;
    *versions.add_versions() = get_origin().select_partitions();
    get_leader().commit_entry(
        [&](const auto& state) { return plan_job_pin(state, pinned_job_id_, "default", versions, 0); });
  }

  // The cluster.

  void synchronize_node(Node& node) {
    if (node.state != NodeState::kUp) return;
    const SiteState site = copy_site();
    const auto record = site.holders.find(node.holder_name);
    if (record != site.holders.end() && (node.needs_synchronization || record->second.needs_synchronization())) {
      node.needs_synchronization = !try_step([&] { node.collect_garbage(); });
    }
    node.runtime.unix_time += std::chrono::days(1);
    try_step([&] { node.scrubber->scan_disk(); });
  }

  CopyNodes describe_nodes() {
    CopyNodes nodes;
    for (const auto& [name, node] : nodes_)
      nodes[name] = {.failure_domain = name < "c" ? "first" : "second", .state = node.state};
    return nodes;
  }

  // Returns false if nothing remains to be done.
  bool run_planner() {
    const SiteState site = copy_site();
    const CopyPlan plan = plan_site_copies(site, 2, describe_nodes(), history_);
    if (!plan.new_holders.empty()) {
      get_leader().commit_entry([&](const auto&) { return plan_holder_assignment(site, plan.new_holders); });
    } else if (!plan.orders.empty()) {
      const proto::CopyOrder& order = plan.orders.at(draw_index(plan.orders.size()));
      const auto object_ids = order.objects() | std::views::transform(&proto::ObjectCopy::source_object_id);
      transfer_.reset(new Transfer{
          order, {nodes_.at(order.source()).store->locate_dataset("default"), {std::from_range, object_ids}}});
    } else if (!plan.surplus_holders.empty()) {
      get_leader().commit_entry([&](const auto&) { return plan_holder_eviction(site, plan.surplus_holders); });
      ++counts_["evictions"];
    } else {
      history_ = {};
      return false;
    }
    return true;
  }

  void advance_transfer() {
    const proto::CopyOrder order = transfer_->order;
    proto::CopyChunk chunk;
    bool has_chunk = false;
    if (!try_step([&] { has_chunk = transfer_->sender.read_chunk(chunk); })) {
      nodes_.at(order.source()).scrubber->request_verification({"default", "a"});
      ++counts_["damaged sources"];
      transfer_.reset();
      return;
    }
    const bool is_written =
        order.target().empty() || try_step([&] {
          Node& target = nodes_.at(order.target());
          if (!transfer_->receiver)
            transfer_->receiver.emplace(target.store->locate_dataset("default"), order, target.open_catalog());
          has_chunk ? transfer_->receiver->write_chunk(chunk) : transfer_->receiver->commit_objects();
        });
    if (has_chunk && is_written) return;
    transfer_.reset();
    ++counts_[!is_written ? "failed transfers" : order.target() == "a" ? "refills" : "orders"];
    for (const proto::ObjectCopy& object : order.objects()) {
      if (order.target().empty()) history_.verified_objects.emplace(order.source(), object.source_object_id());
    }
  }

  // The faults.

  // A killed process cannot remove its files.
  void kill_daemon(Node& node) {
    node.disk.set_fault_hook([](FileOperation, const auto&) { throw Error(ErrorCode::kUnavailable, "killed"); });
    if (transfer_ && transfer_->order.target() == node.holder_name) transfer_.reset();
    node.disk.set_fault_hook(nullptr);
    if (transfer_ && transfer_->order.source() == node.holder_name) transfer_.reset();
    node.disk.simulate_crash(0.5, draw_index(1000));
    node.start_daemon();
  }

  // Within the fault limit: every partition keeps a copy that the catalog has at another node.
  bool can_lose_disk(const Node& lost) {
    const SiteState site = copy_site();
    return std::ranges::all_of(site.partitions, [&](const PartitionState& partition) {
      return site.is_dead(partition) || std::ranges::any_of(nodes_ | std::views::values, [&](Node& node) {
               return &node != &lost && has_copy(node, partition);
             });
    });
  }

  void damage_disk(Node& node) {
    // The verified holders of an eviction must not fail before it.
    if (!history_.verified_objects.empty() || (transfer_ && transfer_->order.target().empty()) || !can_lose_disk(node))
      return;
    if (draw_percent(50)) {
      kill_daemon(node);
      node.disk = MemoryFileSystem();
      ++counts_["emptied disks"];
    } else if (node.disk.has_directory(node.store->locate_dataset("default").directory.get_path())) {
      const std::vector<std::filesystem::path> paths = node.find_files(draw_percent(50) ? kRowExtension : kIdExtension);
      if (paths.empty()) return;
      const std::filesystem::path& path = paths.at(draw_index(paths.size()));
      const std::string bytes = read_whole_file(node.disk, path);
      if (bytes.empty()) return;
      node.flip_bit(path, bytes.size() - 1);
      ++counts_["damaged files"];
    }
  }

  void run_random_step() {
    const std::size_t value = draw_index(100);
    if (value < 60) {
      transfer_ ? advance_transfer() : static_cast<void>(run_planner());
    } else if (value < 78) {
      synchronize_node(draw_node());
    } else if (value < 82) {
      ingest_partition();
    } else if (value < 86) {
      drop_partition();
    } else if (value < 88) {
      change_pin();
    } else if (value < 92) {
      damage_disk(draw_node());
    } else if (value < 93) {
      history_ = {};  // A new leader.
    } else {
      Node& node = draw_node();
      kill_daemon(node);
      node.state = draw_percent(70) ? NodeState::kUp : draw_percent(30) ? NodeState::kDown : NodeState::kDead;
    }
  }

  // The oracle.

  // Whether the catalog has a copy at the node, and its disk has exactly the ingested rows, IDs, weights and indexes.
  bool has_copy(Node& node, const PartitionState& partition) {
    const PartitionCopy* copy = partition.find_present_copy(node.holder_name);
    if (copy == nullptr) return false;
    RowBatch expected{.rows = Matrix(0, kDimension)};
    MockReader reader(make_file(std::stoul(partition.get_name())));
    append_batches(reader, expected);
    try {
      const StoreContext context = node.store->locate_dataset("default");
      const proto::ObjectHeader header = read_object_header(context.directory, copy->object_id);
      const RowBatch actual = read_all_batches(Snapshot(context, {}, header.schema(), {&header.entry()}));
      EXPECT_TRUE(actual.rows == expected.rows && actual.ids == expected.ids && actual.weights == expected.weights &&
                  actual.file_row_indexes == expected.file_row_indexes);
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  void check_safety() {
    const SiteState site = copy_site();
    for (const PartitionState& partition : site.partitions) {
      const auto has_partition = [&](Node& node) { return has_copy(node, partition); };
      EXPECT_TRUE(site.is_dead(partition) || std::ranges::any_of(nodes_ | std::views::values, has_partition))
          << "lost partition=" << partition.get_name();
      for (auto& [name, node] : nodes_) {
        if (!partition.is_purged() || (site.holders.contains(name) && site.holders.at(name).has_pending_purge()))
          continue;
        EXPECT_FALSE(node.disk.has_directory(kStoreDirectory) &&
                     node.has_stored_bytes(make_id(std::stoul(partition.get_name()))))
            << "holder=" << name << " has the purged partition=" << partition.get_name();
      }
    }
  }

  void check_convergence() {
    has_faults_ = false;
    for (Node& node : nodes_ | std::views::values) node.state = NodeState::kUp;
    for (int round = 0; round < 30; ++round) {
      for (Node& node : nodes_ | std::views::values) synchronize_node(node);
      if (!transfer_) run_planner();
      while (transfer_) advance_transfer();
    }
    EXPECT_FALSE(run_planner());
    check_safety();
    const SiteState site = copy_site();
    for (const PartitionState& partition : site.partitions) {
      if (site.is_dead(partition)) continue;
      EXPECT_TRUE(has_copy(nodes_.at("a"), partition));
      EXPECT_FALSE(has_copy(nodes_.at("b"), partition));
      EXPECT_NE(has_copy(nodes_.at("c"), partition), has_copy(nodes_.at("d"), partition));
    }
    get_origin().release_job(pinned_job_id_);
    std::size_t object_count = 0;
    for (Node& node : nodes_ | std::views::values) {
      node.collect_garbage();
      object_count += node.store->locate_dataset("default").directory.list_files().objects.size();
    }
    EXPECT_EQ(object_count, 2 * site.list_current_partitions().size());
  }

  RandomStream random_;
  Counts& counts_;
  std::map<std::string, Node> nodes_;
  std::vector<std::uint64_t> seeds_;
  std::string pinned_job_id_;
  CopyHistory history_;
  bool has_faults_ = true;
  bool can_lose_messages_ = false;
  std::unique_ptr<Transfer> transfer_;
};

TEST(CopyModelTest, CopiesConvergeWithoutLosingRowsOrKeepingPurgedOnes) {
  spdlog::set_level(spdlog::level::err);
  Counts counts;
  for (std::uint64_t seed = 1; seed <= kHistoryCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    CopyHistoryModel(seed, counts).run_steps();
  }
  for (const char* name : {"orders", "refills", "evictions", "failed transfers", "damaged sources", "emptied disks",
                           "damaged files", "purges during a transfer"}) {
    EXPECT_GE(counts[name], 5) << name;
  }
}

}  // namespace
}  // namespace coreset
