#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "catalog/catalog_leader.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "job_store/job_store.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

namespace coreset {

// Returns the bytes that have carried the log's entry at `index` to the relays, without a step.
using EntryLinkSource = std::function<std::vector<proto::LinkBytes>(std::uint64_t index)>;

// What a leader uses to submit, run and delete jobs during one epoch.
struct LeaderContext {
  const ClusterConfig& config;
  JobStore& store;
  CatalogLeader& catalog;
  Transport& transport;
  Runtime& runtime;
  JobLifecycle& lifecycle;
  EntryLinkSource list_entry_links;
};

}  // namespace coreset
