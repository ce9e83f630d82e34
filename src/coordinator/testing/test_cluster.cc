#include "coordinator/testing/test_cluster.h"

#include "base/error.h"
#include "base/hash.h"
#include "base/random.h"
#include "coordinator/admission/job_admission.h"
#include "relay/log_file.h"
#include "relay/slice_store.h"

namespace coreset {
namespace {

// The description is "SEED ROW_COUNT".
class RandomRows final : public RowSource {
 public:
  explicit RandomRows(std::string_view description)
      : seed_(std::stoull(std::string(description))),
        row_count_(std::stoull(std::string(description.substr(description.find(' '))))) {}

  [[nodiscard]] std::uint64_t get_row_count() const override { return row_count_; }
  [[nodiscard]] std::size_t get_dimension() const override { return TestCluster::kDimension; }
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const override {
    for (std::size_t index = 0; index < row_indexes.size(); ++index) {
      RandomStream random{seed_, row_indexes[index]};
      for (float& value : output.get_row(index)) value = static_cast<float>(random.draw_uniform());
    }
  }

 private:
  std::uint64_t seed_;
  std::uint64_t row_count_;
};

}  // namespace

class TestCluster::Client final : public CatalogClient {
 public:
  Client(TestCluster& cluster, std::string site, std::string holder, std::string_view dataset = kDefaultDataset)
      : cluster_(cluster), site_(std::move(site)), holder_(std::move(holder)), dataset_(dataset) {}

  proto::CatalogReply send_request(const proto::CatalogRequest& request) override {
    std::unique_lock lock(cluster_.mutex_);
    const CatalogHandler handler = cluster_.catalog_handler_;
    lock.unlock();
    if (!handler) throw Error(ErrorCode::kUnavailable, "holder={} cannot reach the catalog", holder_);
    return handler(dataset_, site_, holder_, request);
  }

 private:
  TestCluster& cluster_;
  std::string site_;
  std::string holder_;
  std::string dataset_;
};

struct TestCluster::Relay {
  Relay(TestCluster& cluster, Runtime& runtime) : service(cluster, runtime, &log_file, &slice_store) {}

  MemoryFileSystem file_system;
  LogFile log_file{file_system, "/relay"};
  SliceStore slice_store{file_system, "/relay/slices"};
  RelayService service;
};

struct TestCluster::Site {
  Site(TestCluster& cluster, const std::string& name, Runtime& runtime)
      : store(file_system, "/site", name, runtime,
              {.open_row_source = [](std::string_view text) { return std::make_unique<RandomRows>(text); }}),
        service(store, runtime, [&cluster, name](const std::string& dataset, const std::string& site) {
          return std::make_unique<Client>(cluster, site, name, dataset);
        }) {}

  MemoryFileSystem file_system;
  SegmentStore store;
  SiteService service;
};

TestCluster::TestCluster(Runtime& runtime) {
  for (const std::string name : {"east", "west"}) {
    RegionConfig& region = config_.regions.emplace_back(name, name == "east");
    region.relays.push_back({.name = name + "-relay", .role = NodeRole::kRelay, .region = name});
    add_relay(name + "-relay", runtime);
    for (const std::string& site : {name + "/0", name + "/1"}) {
      region.sites.push_back({.name = site, .role = NodeRole::kSite, .region = name});
      sites_[site] = std::make_shared<Site>(*this, site, runtime);
    }
  }
}

void TestCluster::add_relay(const std::string& name, Runtime& runtime) {
  relays_[name] = std::make_shared<Relay>(*this, runtime);
}

SliceStore& TestCluster::get_slice_store(const std::string& relay) { return relays_.at(relay)->slice_store; }

void TestCluster::set_catalog_handler(CatalogHandler handler) {
  const std::scoped_lock lock(mutex_);
  catalog_handler_ = std::move(handler);
}

void TestCluster::ingest_rows(const std::string& site, std::uint64_t row_count, const std::string& partition,
                              const std::string& holder) {
  const std::uint64_t seed = partition.empty() ? ++ingest_count_ : compute_checksum(site + partition);
  const IngestInput input{.name = "rows", .generator = fmt::format("{} {}", seed, row_count)};
  IngestRequest request;
  if (partition.empty()) {
    request.inputs = {input};
  } else {
    request.partitions = {{.name = partition, .inputs = {input}}};
  }
  const std::string& node = holder.empty() ? site : holder;
  Client client(*this, site, node);
  sites_.at(node)->store.locate_site(site).ingest_rows(request, client);
}

CommitReport TestCluster::drop_partition(const std::string& site, const std::string& partition, bool should_purge) {
  Client client(*this, site, site);
  return sites_.at(site)->store.drop_partitions({.names = {partition}, .should_purge = should_purge}, client);
}

void TestCluster::synchronize_site(const std::string& site) {
  Client client(*this, site, site);
  sites_.at(site)->store.try_synchronize_dataset(std::string(kDefaultDataset), client);
}

void TestCluster::adopt_objects(const std::string& site) {
  Client client(*this, site, site);
  sites_.at(site)->store.accept_disk({.default_decision = ObjectDecision::kAdopt}, client);
}

MemoryFileSystem& TestCluster::get_disk(const std::string& site) { return sites_.at(site)->file_system; }

void TestCluster::set_reachable(const std::string& node, bool is_reachable) {
  const std::scoped_lock lock(mutex_);
  if (is_reachable) {
    unreachable_nodes_.erase(node);
  } else {
    unreachable_nodes_.insert(node);
  }
}

void TestCluster::set_call_hook(std::function<void()> hook) {
  const std::scoped_lock lock(mutex_);
  call_hook_ = std::move(hook);
}

std::string TestCluster::call(const std::string& node, std::string_view request, const CallOptions& options,
                              ByteCount& byte_count) {
  std::unique_lock lock(mutex_);
  const bool is_reachable = !unreachable_nodes_.contains(node);
  const std::function<void()> hook = call_hook_;
  lock.unlock();
  if (hook) hook();
  if (options.stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the call to node={} was aborted", node);
  if (!is_reachable) throw Error(ErrorCode::kUnavailable, "node={} is unreachable", node);
  byte_count.sent += request.size();
  std::string reply = relays_.contains(node) ? relays_.at(node)->service.handle_request(request)
                                             : sites_.at(node)->service.handle_request(request);
  byte_count.received += reply.size();
  return reply;
}

}  // namespace coreset
