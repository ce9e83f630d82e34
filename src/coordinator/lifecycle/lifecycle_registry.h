#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/lifecycle/job_lifecycle.h"
#include "storage/partitions/version_registry.h"

namespace coreset {

// Gives a holder the catalog of a JobLifecycle in the same process. For tests and the simulation.
class LifecycleRegistry final : public VersionRegistry {
 public:
  using Operation = std::function<void(JobLifecycle&)>;

  // `call_leader` runs an operation on the current leader.
  LifecycleRegistry(std::function<void(const Operation&)> call_leader, std::string dataset, std::string site,
                    std::string holder)
      : call_leader_(std::move(call_leader)),
        dataset_(std::move(dataset)),
        site_(std::move(site)),
        holder_(std::move(holder)) {}

  [[nodiscard]] std::string get_holder() const override { return holder_; }
  std::optional<proto::SiteVersion> get_recorded_version() override {
    std::optional<proto::SiteVersion> version;
    call_leader_(
        [&](JobLifecycle& jobs) { version = jobs.get_catalog().find_holder_version(dataset_, site_, holder_); });
    return version;
  }
  void reserve_version(const proto::SiteRecord& record) override {
    call_leader_([&](JobLifecycle& jobs) { jobs.get_catalog().reserve_version(dataset_, add_names(record)); });
  }
  std::vector<std::string> record_version(const proto::SiteRecord& record) override {
    std::vector<std::string> job_ids;
    call_leader_([&](JobLifecycle& jobs) { job_ids = jobs.record_version(dataset_, add_names(record)); });
    return job_ids;
  }
  void accept_version(const proto::SiteRecord& record) override {
    call_leader_([&](JobLifecycle& jobs) { jobs.accept_version(dataset_, add_names(record)); });
  }
  proto::SiteRetention get_retention() override {
    proto::SiteRetention retention;
    call_leader_([&](JobLifecycle& jobs) { retention = jobs.get_retention(dataset_, site_); });
    return retention;
  }

 private:
  [[nodiscard]] proto::SiteRecord add_names(proto::SiteRecord record) const {
    record.mutable_version()->set_site(site_);
    record.set_holder(holder_);
    return record;
  }

  std::function<void(const Operation&)> call_leader_;
  std::string dataset_;
  std::string site_;
  std::string holder_;
};

}  // namespace coreset
