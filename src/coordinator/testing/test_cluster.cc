#include "coordinator/testing/test_cluster.h"

#include "base/error.h"
#include "base/random.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/lifecycle_registry.h"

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

LifecycleRegistry make_registry(JobLifecycle& lifecycle, const std::string& site) {
  return {[&](const auto& operation) { operation(lifecycle); }, std::string(kDefaultDataset), site, site};
}

}  // namespace

struct TestCluster::Site {
  Site(const std::string& name, Runtime& runtime)
      : store(file_system, "/site", name, runtime,
              {.open_row_source = [](std::string_view text) { return std::make_unique<RandomRows>(text); }}),
        service(store, runtime) {}

  MemoryFileSystem file_system;
  SegmentStore store;
  SiteService service;
};

TestCluster::TestCluster(Runtime& runtime) {
  for (const std::string name : {"east", "west"}) {
    RegionConfig& region = config_.regions.emplace_back(name, name == "east");
    region.relays.push_back({.name = name + "-relay", .role = NodeRole::kRelay, .region = name});
    relays_.try_emplace(name + "-relay", *this, runtime);
    for (const std::string& site : {name + "/0", name + "/1"}) {
      region.sites.push_back({.name = site, .role = NodeRole::kSite, .region = name});
      sites_[site] = std::make_shared<Site>(site, runtime);
    }
  }
}

void TestCluster::ingest_rows(JobLifecycle& lifecycle, const std::string& site, std::uint64_t row_count) {
  LifecycleRegistry registry = make_registry(lifecycle, site);
  sites_.at(site)->store.ingest_rows(
      {.inputs = {{.name = "rows", .generator = fmt::format("{} {}", ++ingest_count_, row_count)}}}, registry);
}

void TestCluster::accept_state(JobLifecycle& lifecycle, const std::string& site) {
  LifecycleRegistry registry = make_registry(lifecycle, site);
  sites_.at(site)->store.accept_state(std::string(kDefaultDataset), registry);
}

MemoryFileSystem& TestCluster::get_disk(const std::string& site) { return sites_.at(site)->file_system; }

std::size_t TestCluster::count_pins() {
  std::size_t pin_count = 0;
  for (const auto& [name, site] : sites_) {
    for (const VersionStatus& version : site->store.list_versions(std::string(kDefaultDataset))) {
      pin_count += version.pin_count;
    }
  }
  return pin_count;
}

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
  std::string reply = relays_.contains(node) ? relays_.at(node).handle_request(request)
                                             : sites_.at(node)->service.handle_request(request);
  byte_count.received += reply.size();
  return reply;
}

}  // namespace coreset
