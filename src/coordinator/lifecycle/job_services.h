#pragma once

#include <functional>
#include <utility>

#include "coordinator/lifecycle/cache_notifier.h"
#include "coordinator/lifecycle/job_deleter.h"
#include "coordinator/lifecycle/job_scheduler.h"
#include "coordinator/lifecycle/job_submitter.h"

namespace coreset {

// The parts of a leader that handle jobs, connected to each other.
struct JobServices {
  // The references must outlive the object. `on_change` is called when a job's state or readiness may have changed
  // other than by the passage of time.
  JobServices(
      const ClusterConfig& config, JobStore& store, CatalogLeader& catalog, Transport& transport, Runtime& runtime,
      const std::function<void()>& on_change = [] {},
      EntryLinkSource list_entry_links = [](std::uint64_t) { return std::vector<proto::LinkBytes>(); })
      : lifecycle(
            store, catalog, runtime,
            [this](const proto::JobRecord& record, bool has_new_state) {
              deleter.observe_record(record, has_new_state);
              cache_notifier.observe_record(record, has_new_state);
            },
            on_change),
        context{config, store, catalog, transport, runtime, lifecycle, std::move(list_entry_links)},
        scheduler(context, on_change),
        cache_notifier(config, catalog, transport, runtime, [this] { return compute_cache_retention(context); }) {}

  JobLifecycle lifecycle;
  const LeaderContext context;
  JobSubmitter submitter{context};
  JobDeleter deleter{context};
  JobScheduler scheduler;
  // Last, since its tasks use the other members.
  CacheNotifier cache_notifier;
};

}  // namespace coreset
