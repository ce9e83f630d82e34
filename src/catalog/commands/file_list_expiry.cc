#include "catalog/commands/file_list_expiry.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace coreset {
namespace {

// Keeps an entry below kMaxLogBatchBytes. The next one continues.
constexpr std::size_t kMaxExpiryCount = 1 << 14;

struct DeadPartition {
  const SiteState* site = nullptr;
  const PartitionState* partition = nullptr;
  // Of the entry that removed it.
  std::uint64_t removal_index = 0;
  // Of the files that still have their checksums.
  std::uint64_t file_count = 0;
};

// Returns the partitions whose files may expire and have not, the last one to be removed first.
std::vector<DeadPartition> list_dead_partitions(const CatalogState& state, std::int64_t removal_unix_ms) {
  std::vector<DeadPartition> partitions;
  for (const DatasetCatalog& dataset : state.get_datasets() | std::views::values) {
    for (const SiteState& site : dataset.sites | std::views::values) {
      for (const PartitionState& partition : site.partitions) {
        if (partition.is_current() || (partition.is_purged() && !partition.is_deleted)) continue;
        DeadPartition dead{&site, &partition};
        bool has_names = false;
        visit_file_lists(partition, [&](const FileList& files) {
          if (files.has_checksums()) dead.file_count += files.get_file_count();
          has_names |= files.has_names();
        });
        if (!has_names || !site.is_dead(partition)) continue;
        const auto commit =
            std::ranges::lower_bound(site.version_commits, partition.removed_version, {}, &VersionCommit::version);
        if (commit == site.version_commits.end() || commit->unix_ms > removal_unix_ms) continue;
        dead.removal_index = commit->index;
        partitions.push_back(dead);
      }
    }
  }
  std::ranges::stable_sort(partitions, std::greater(), &DeadPartition::removal_index);
  return partitions;
}

// Returns, for each site of `partitions` and by number, whether the report of a stored job lists a partition.
std::map<const SiteState*, std::vector<bool>> find_reported_partitions(const CatalogState& state,
                                                                       const FileHistoryLimits& limits,
                                                                       const std::vector<DeadPartition>& partitions) {
  std::map<const SiteState*, std::vector<bool>> is_reported;
  for (const DeadPartition& dead : partitions) is_reported[dead.site].resize(dead.site->partitions.size() + 1);
  for (const JobPin& job : state.get_jobs() | std::views::values) {
    if (job.is_deleted && !limits.reported_job_ids.contains(job.job_id)) continue;
    for (const JobPin::Selection& selection : job.selections) {
      const auto site = is_reported.find(selection.site);
      if (site == is_reported.end()) continue;
      for (const PartitionNumber number : decode_partition_runs(*selection.runs, selection.site->partitions.size()))
        site->second.at(number) = true;
    }
  }
  return is_reported;
}

}  // namespace

proto::CatalogEntry plan_file_list_expiry(const CatalogState& state, const FileHistoryLimits& limits) {
  std::vector<DeadPartition> partitions = list_dead_partitions(state, limits.removal_unix_ms);
  std::uint64_t file_count = 0;
  std::vector<DeadPartition> expired;
  for (const DeadPartition& dead : partitions) {
    file_count += dead.file_count;
    if (dead.file_count == 0 || file_count > limits.max_file_count) expired.push_back(dead);
  }
  if (expired.empty()) return {};
  const auto is_reported = find_reported_partitions(state, limits, expired);

  proto::CatalogEntry entry;
  std::map<const SiteState*, proto::FileListExpiry*> expiries;
  std::size_t expiry_count = 0;
  for (const DeadPartition& dead : expired | std::views::reverse) {
    const PartitionNumber number = dead.partition->get_number();
    const bool keeps_names = is_reported.at(dead.site)[number];
    if (dead.file_count == 0 && keeps_names) continue;
    proto::FileListExpiry*& expiry = expiries[dead.site];
    if (expiry == nullptr) {
      expiry = entry.add_file_list_expiries();
      expiry->set_dataset(dead.site->dataset);
      expiry->set_site(dead.site->name);
    }
    if (dead.file_count > 0) expiry->add_checksum_partitions(number);
    if (!keeps_names) expiry->add_name_partitions(number);
    if (++expiry_count == kMaxExpiryCount) break;
  }
  return entry;
}

std::vector<proto::AttachmentId> list_unused_attachments(const CatalogState& state, const proto::CatalogEntry& entry) {
  std::vector<proto::AttachmentId> attachments;
  for (const proto::FileListExpiry& expiry : entry.file_list_expiries()) {
    const SiteState& site = state.get_dataset(expiry.dataset()).sites.at(expiry.site());
    for (const PartitionNumber number : expiry.checksum_partitions()) {
      visit_file_lists(site.get_partition(number),
                       [&](const FileList& files) { files.list_checksum_attachment(attachments); });
    }
    for (const PartitionNumber number : expiry.name_partitions()) {
      visit_file_lists(site.get_partition(number),
                       [&](const FileList& files) { files.list_name_attachment(attachments); });
    }
  }
  return attachments;
}

}  // namespace coreset
