#include "coordinator/operations/holder_rotation.h"

#include <algorithm>
#include <filesystem>

#include "base/object_uri.h"
#include "catalog/state/catalog_queries.h"
#include "rpc/site_status.h"

namespace coreset {
namespace {

// Outlasts the restart of a daemon, since another holder uses the files of another host.
constexpr Milliseconds kFailoverDelay{5000};

// Returns the partitions that a substitute should have, or nothing if there can be none.
std::optional<std::vector<const PartitionState*>> list_required_partitions(
    const CatalogState& state, const SiteState& site, proto::OperationKind kind,
    const proto::OperationParameters& parameters) {
  if (kind == proto::OPERATION_KIND_EXPORT) {
    const JobPin* job = state.find_job(parameters.job_id());
    if (job == nullptr) return std::nullopt;
    const JobPin::Selection* selection = job->find_selection(site.name);
    return site.list_partitions(selection == nullptr ? PartitionRuns() : *selection->runs);
  }
  // Any other path has the substitute's own rows.
  const auto names_site = [](const std::string& path) {
    return std::filesystem::path(path).lexically_normal().native().contains("{site}");
  };
  const auto is_object = [](const proto::TableFile& file) { return is_object_uri(file.path()); };
  if (kind != proto::OPERATION_KIND_INGEST || state.get_dataset(site.dataset).copy_settings.copy_count() == 0 ||
      !std::ranges::all_of(parameters.paths(), names_site) ||
      !std::ranges::all_of(parameters.table_files(), is_object)) {
    return std::nullopt;
  }
  return site.list_current_partitions();
}

}  // namespace

std::vector<std::string> list_operation_holders(const CatalogState& state, const SiteRegions& nodes,
                                                proto::OperationKind kind, const proto::OperationParameters& parameters,
                                                const std::string& site) {
  std::vector<std::string> holders;
  if (kind != proto::OPERATION_KIND_DROP && nodes.contains(site)) holders.push_back(site);
  const SiteState* entry = state.find_site(parameters.dataset(), site);
  const auto partitions = entry == nullptr ? std::nullopt : list_required_partitions(state, *entry, kind, parameters);
  if (!partitions) return holders;
  std::vector<std::string> candidates = list_holders(*entry, *partitions);
  // The site's own node may have died before its last partition was copied.
  for (const auto& [name, holder] : entry->holders) {
    if (kind == proto::OPERATION_KIND_INGEST && holder.is_assigned) candidates.push_back(name);
  }
  for (const std::string& holder : candidates) {
    if (!std::ranges::contains(holders, holder) && nodes.contains(holder) &&
        (holders.empty() || nodes.at(holder) == nodes.at(holders.front()))) {
      holders.push_back(holder);
    }
  }
  return holders;
}

std::string HolderRotation::choose_holder(std::vector<std::string> holders) {
  holders_ = std::move(holders);
  const auto has_failed = [&](const std::string& holder) { return failed_holders_.contains(holder); };
  if (!std::ranges::all_of(holders_, has_failed)) std::erase_if(holders_, has_failed);
  if (!std::ranges::contains(holders_, holder_)) holder_ = holders_.empty() ? std::string() : holders_.front();
  tried_holders_.insert(holder_);
  return holder_;
}

bool HolderRotation::apply_status(proto::SiteStatus& status, Milliseconds now, Milliseconds timeout) {
  if (status.state() == proto::SiteStatus::STATE_RUNNING || status.state() == proto::SiteStatus::STATE_DONE) {
    failure_time_.reset();
    return false;
  }
  const bool is_unavailable = status.state() == proto::SiteStatus::STATE_UNREACHABLE || is_transient_failure(status);
  const bool has_damaged_labels =
      kind_ == proto::OPERATION_KIND_EXPORT && status.error_code() == std::to_underlying(ErrorCode::kDataLoss);
  if (holders_.size() > 1 && !is_unavailable && (holder_ != site_ || has_damaged_labels)) {
    errors_ += fmt::format("; at holder={}: {}", holder_, status.error_message());
    failure_time_.reset();
    return failed_holders_.insert(holder_).second;
  }
  status =
      make_error_status(static_cast<ErrorCode>(status.error_code()), status.error_message() + errors_, status.state());
  // The site's own node may be waiting for its input, which another host's files cannot replace.
  const bool must_stay = kind_ == proto::OPERATION_KIND_INGEST && holder_ == site_ &&
                         status.state() != proto::SiteStatus::STATE_UNREACHABLE;
  if (holders_.size() < 2 || !is_unavailable || must_stay) {
    failure_time_.reset();
    return false;
  }
  if (!failure_time_) failure_time_ = now;
  if (now - *failure_time_ < std::min(kFailoverDelay, timeout)) return false;
  failure_time_.reset();
  const auto next = std::ranges::find(holders_, holder_) + 1;
  holder_ = next == holders_.end() ? holders_.front() : *next;
  return !tried_holders_.contains(holder_);
}

}  // namespace coreset
