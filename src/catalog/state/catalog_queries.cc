#include "catalog/state/catalog_queries.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <utility>

#include "base/partition_digest.h"
#include "catalog/state/partition_contents.h"

namespace coreset {

proto::SiteVersion describe_selection(const SiteState& site, PartitionPointers partitions) {
  proto::SiteVersion version;
  version.set_site(site.name);
  version.set_store_id(site.store_id);
  version.set_version(site.version);
  version.set_commit_unix_ms(site.commit_unix_ms);
  version.set_dimension(site.schema.dimension());
  version.set_partition_count(static_cast<std::uint32_t>(partitions.size()));
  const auto descriptions = partitions | std::views::transform(&PartitionState::description);
  version.set_digest(compute_partition_list_digest(descriptions));
  std::vector<PartitionNumber> numbers;
  for (const proto::CatalogPartition& partition : descriptions) {
    version.set_row_count(version.row_count() + partition.row_count());
    version.set_total_weight(version.total_weight() + partition.total_weight());
    version.set_max_magnitude(std::max(version.max_magnitude(), partition.max_magnitude()));
    numbers.push_back(partition.number());
  }
  const PartitionRuns runs = encode_partition_runs(std::move(numbers));
  version.mutable_partition_runs()->Assign(runs.begin(), runs.end());
  return version;
}

proto::SiteVersion describe_version(const SiteState& site, std::uint64_t number) {
  proto::SiteVersion version = describe_selection(site, site.list_version_partitions(number));
  if (number == site.version) return version;
  const auto commit = std::ranges::lower_bound(site.version_commits, number, {}, &VersionCommit::version);
  version.set_version(number);
  version.set_commit_unix_ms(commit->version == number ? commit->unix_ms : 0);
  version.set_dimension(commit->dimension);
  return version;
}

void check_bounds(std::span<const SiteState* const> sites, std::string_view first, std::string_view last) {
  if (first.empty() && last.empty()) return;
  struct FirstIngest {
    std::uint64_t index = UINT64_MAX;
    // The order in which sites start says nothing about their names.
    bool is_only_in_first_versions = true;
  };
  boost::unordered_flat_map<std::string_view, FirstIngest> ingests;
  const auto visit_names = [&](const auto& visit) {
    for (const SiteState* site : sites) {
      for (const auto& [name, state] : site->names) {
        if (state.current != 0 && has_ordered_name(name)) visit(*site, state, ingests[name]);
      }
    }
  };
  visit_names([](const auto&...) {});
  // Few names need the indexes.
  bool has_indexes = false;
  const auto get_ingest_index = [&](std::string_view name) {
    if (!std::exchange(has_indexes, true)) {
      visit_names([](const SiteState& site, const NameState& state, FirstIngest& ingest) {
        const std::uint64_t index = get_first_ingest_index(site, state);
        ingest.index = std::min(ingest.index, index);
        if (index != 0 && index != site.version_commits.front().index) ingest.is_only_in_first_versions = false;
      });
    }
    return ingests.at(name).is_only_in_first_versions ? 0 : ingests.at(name).index;
  };
  check_range_is_unambiguous(std::vector(std::from_range, ingests | std::views::keys), first, last, get_ingest_index);
}

std::uint64_t get_first_ingest_index(const SiteState& site, const NameState& name) {
  const std::uint64_t version = site.get_partition(name.partitions.front()).description.added_version();
  const auto commit = std::ranges::lower_bound(site.version_commits, version, {}, &VersionCommit::version);
  return commit == site.version_commits.end() ? 0 : commit->index;
}

std::vector<std::string> list_holders(const SiteState& site, PartitionPointers partitions) {
  std::vector<std::string> holders;
  for (const std::string& holder : site.holders | std::views::keys) {
    const auto is_held = [&](const PartitionState* partition) {
      return partition->find_present_copy(holder) != nullptr;
    };
    if (std::ranges::all_of(partitions, is_held)) {
      holders.insert(holder == site.name ? holders.begin() : holders.end(), holder);
    }
  }
  return holders;
}

const FileList& get_partition_files(const PartitionState& partition, std::string_view holder, std::uint64_t pin_index) {
  // The holder's last object from before the pin, or else its first one.
  const PartitionCopy* served = nullptr;
  for (const PartitionCopy& copy : partition.copies) {
    if (copy.holder == holder && (served == nullptr || copy.bound_index < pin_index)) served = &copy;
  }
  return served == nullptr ? partition.files : partition.get_files(*served);
}

FileList get_imported_files(const PartitionState& partition, std::uint64_t version) {
  const auto& lists = partition.description.imported_file_lists();
  const auto next = std::ranges::upper_bound(lists, version, {}, &proto::FileList::version);
  return next == lists.begin() ? partition.files : FileList(std::prev(next)->files());
}

void check_partitions_live(const SiteState& site, PartitionPointers partitions) {
  const bool has_rows = std::ranges::any_of(
      partitions, [](const PartitionState* partition) { return partition->description.row_count() > 0; });
  for (const PartitionState* partition : partitions) {
    // A job loses no rows with the retirement of an empty site.
    if (!site.is_dead(*partition) || (partition->is_revoked && !has_rows)) continue;
    throw Error(ErrorCode::kNotFound, "partition={} of site={} was {}; submit a new job", partition->get_name(),
                site.name,
                partition->is_purged()  ? "purged"
                : partition->is_revoked ? "retired by `coreset site-retire`, or lost"
                                        : "replaced or dropped, and is no longer stored");
  }
}

std::map<std::uint64_t, std::size_t> count_version_pins(const CatalogState& state, const SiteState& site) {
  std::map<std::uint64_t, std::size_t> pin_counts;
  for (const JobPin& job : state.get_jobs() | std::views::values) {
    if (job.is_released || job.dataset != site.dataset) continue;
    if (const JobPin::Selection* selection = job.find_selection(site.name)) ++pin_counts[selection->version];
  }
  return pin_counts;
}

std::vector<std::string> list_jobs_with_purged_rows(const CatalogState& state, const SiteState& site) {
  std::vector<PartitionNumber> purged;
  for (const PartitionState& partition : site.partitions) {
    if (partition.is_purged() && partition.description.row_count() > 0) purged.push_back(partition.get_number());
  }
  std::vector<std::string> job_ids;
  for (const JobPin& job : state.get_jobs() | std::views::values) {
    const JobPin::Selection* selection = job.dataset == site.dataset ? job.find_selection(site.name) : nullptr;
    const auto is_selected = [&](PartitionNumber number) {
      return contains_partition_number(*selection->runs, number);
    };
    if (selection != nullptr && std::ranges::any_of(purged, is_selected)) job_ids.push_back(job.job_id);
  }
  return job_ids;
}

}  // namespace coreset
