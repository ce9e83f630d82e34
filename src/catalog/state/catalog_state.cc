#include "catalog/state/catalog_state.h"

#include <algorithm>

#include "base/partition_digest.h"
#include "catalog/state/site_change.h"

namespace coreset {
namespace {

std::string_view get_site_name(const JobPin::Selection& selection) { return selection.site->name; }

}  // namespace

const JobPin::Selection* JobPin::find_selection(std::string_view site) const {
  const auto selection = std::ranges::lower_bound(selections, site, {}, get_site_name);
  return selection != selections.end() && selection->site->name == site ? &*selection : nullptr;
}

void CatalogState::apply_entry(std::uint64_t index, const proto::CatalogEntry& entry,
                               std::span<const SharedBytes> attachments) {
  index_ = index;
  if (entry.is_import()) import_index_ = index;
  for (const proto::SiteChange& change : entry.site_changes()) {
    SiteState& site = open_site(change.dataset(), change.site());
    apply_site_change(index, change, attachments, datasets_.at(change.dataset()), site);
    if (!change.command().operation_id().empty()) operations_.apply_command(site, change.command());
  }
  for (const proto::DatasetChange& change : entry.dataset_changes()) apply_dataset_change(change);
  for (const proto::DatasetCommand& command : entry.dataset_commands()) {
    DatasetCatalog& dataset = datasets_[command.dataset()];
    dataset.commands.emplace(index, command);
    if (command.kind() != proto::DatasetCommand::KIND_DELETE) continue;
    // Even after an earlier deletion, any holder may have the files of an interrupted ingest.
    for (auto& [name, site] : dataset.sites) {
      for (auto& [node, holder] : site.holders) holder.garbage_index = index;
    }
  }
  for (const proto::JobChange& change : entry.job_changes()) apply_job_change(change);
  for (const proto::OperationChange& change : entry.operation_changes()) operations_.apply_change(index, change);
  if (!entry.operation_changes().empty() && operations_.get_running_ids().empty()) {
    for (auto& [name, dataset] : datasets_) dataset.path_files.clear();
  }
  for (const proto::FileListExpiry& expiry : entry.file_list_expiries())
    apply_file_list_expiry(expiry, open_site(expiry.dataset(), expiry.site()));
}

const DatasetCatalog& CatalogState::get_dataset(std::string_view dataset) const {
  static const DatasetCatalog kEmptyDataset;
  const auto entry = datasets_.find(dataset);
  return entry == datasets_.end() ? kEmptyDataset : entry->second;
}

const SiteState* CatalogState::find_site(std::string_view dataset, std::string_view site) const {
  const auto& sites = get_dataset(dataset).sites;
  const auto entry = sites.find(site);
  return entry == sites.end() ? nullptr : &entry->second;
}

const JobPin* CatalogState::find_job(std::string_view job_id) const {
  return find_job_by_digest(compute_digest(job_id));
}

const JobPin* CatalogState::find_job_by_digest(std::string_view job_digest) const {
  const auto entry = jobs_.find(job_digest);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

SiteState& CatalogState::open_site(const std::string& dataset, const std::string& site) {
  const auto [entry, is_new] = datasets_[dataset].sites.try_emplace(site);
  if (is_new) {
    entry->second.dataset = dataset;
    entry->second.name = site;
  }
  return entry->second;
}

void CatalogState::apply_dataset_change(const proto::DatasetChange& change) {
  DatasetCatalog& dataset = datasets_[change.dataset()];
  if (dataset.copy_settings.copy_count() == 0 && change.copy_settings().copy_count() > 0)
    dataset.copy_start_index = index_;
  dataset.copy_settings = change.copy_settings();
  if (change.is_deletion()) dataset.series.clear();
  for (auto& [name, site] : dataset.sites) {
    site.change_index = index_;
    for (auto& [node, holder] : site.holders) {
      // Its view has the settings.
      holder.garbage_index = index_;
      if (change.is_deletion()) holder.is_assigned = false;
    }
  }
}

void CatalogState::apply_job_change(const proto::JobChange& change) {
  JobPin& job = jobs_[compute_digest(change.job_id())];
  job.job_id = change.job_id();
  if (change.kind() != proto::JobChange::KIND_PIN) {
    for (const JobPin::Selection& selection : job.selections) release_selection(job, selection);
    job.is_released = true;
    if (change.has_end()) job.end = change.end();
    if (change.end().revokes_result()) job.has_result = false;
    if (change.kind() == proto::JobChange::KIND_DELETE && !job.is_deleted) {
      job.is_deleted = true;
      deleted_jobs_.push_back(&job);
    }
    return;
  }
  if (job.dataset.empty() && !change.series().empty()) {
    datasets_[change.dataset()].series[change.series()].push_back(job.job_id);
  }
  job.dataset = change.dataset();
  job.pin_unix_ms = change.commit_unix_ms();
  job.has_result |= change.has_result();
  job.selections.reserve(std::max<std::size_t>(job.selections.size(), change.pins().size()));
  if (change.pins().empty()) return;
  // Each leader replays every pin. Their sites usually ascend, and have equal runs, which saves the searches.
  auto& sites = datasets_[job.dataset].sites;
  auto next_site = sites.begin();
  const PartitionRuns* last_runs = nullptr;
  for (const proto::SitePin& pin : change.pins()) {
    const bool is_next = next_site != sites.end() && next_site->first == pin.site();
    SiteState& site = is_next ? next_site->second : open_site(job.dataset, pin.site());
    next_site = is_next ? std::next(next_site) : sites.upper_bound(pin.site());
    if (last_runs == nullptr || !std::ranges::equal(*last_runs, pin.partition_runs()))
      last_runs = &*interned_runs_.emplace(pin.partition_runs().begin(), pin.partition_runs().end()).first;
    const PartitionRuns& runs = *last_runs;
    // The new pin precedes the release of the old one, so that no partition of both is ever dead.
    if (!runs.empty() && !job.is_released) site.pins[runs].insert(index_);
    auto selection = job.selections.end();
    if (!job.selections.empty() && get_site_name(job.selections.back()) >= pin.site())
      selection = std::ranges::lower_bound(job.selections, std::string_view(pin.site()), {}, get_site_name);
    if (selection != job.selections.end() && selection->site == &site) {
      release_selection(job, *selection);
      selection = job.selections.erase(selection);
    }
    if (!runs.empty()) job.selections.insert(selection, {&site, &runs, index_, pin.version()});
  }
}

void CatalogState::release_selection(const JobPin& job, const JobPin::Selection& selection) {
  if (job.is_released) return;
  auto& site = const_cast<SiteState&>(*selection.site);  // This object owns it.
  const auto pin = site.pins.find(*selection.runs);
  pin->second.erase(pin->second.find(selection.index));
  if (!pin->second.empty()) return;
  site.pins.erase(pin);
  for (const PartitionNumber number : decode_partition_runs(*selection.runs, site.partitions.size())) {
    mark_garbage(index_, number, site);
  }
}

}  // namespace coreset
