// Which sites a job must wait for, because they lack partitions that it expects (docs/catalog.md). Performs no I/O.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "proto/job.pb.h"

namespace coreset {

[[nodiscard]] proto::BlockingNode make_blocking_node(const std::string& name, const std::string& reason);

// What the cluster job behind an assign job's centers has read.
struct ClusteredRows {
  // Without those that the assign request excludes by name.
  std::set<std::string> sites;
  // The assign job requires these, even if those sites have since dropped them.
  std::vector<std::string> partition_names;
};

struct LateSites {
  std::vector<proto::BlockingNode> nodes;
  // Whether the sliding window has moved past the job's first partitions, so that no scheduled ingest brings them.
  bool is_range_expired = false;
};

[[nodiscard]] LateSites find_late_sites(const DatasetCatalog& catalog, const proto::JobSpecification& specification,
                                        const ClusteredRows& source);

}  // namespace coreset
