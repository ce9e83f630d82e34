#include "catalog/commands/operation_plans.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/object_uri.h"
#include "base/partition_digest.h"

namespace coreset {
namespace {

// Each has a thread per region, and a process per site.
constexpr std::size_t kMaxRunningOperationCount = 32;

// Done without an error code.
proto::SiteStatus make_status(std::optional<ErrorCode> code) {
  proto::SiteStatus status;
  status.set_state(code ? proto::SiteStatus::STATE_FAILED : proto::SiteStatus::STATE_DONE);
  if (code) status.set_error_code(std::to_underlying(*code));
  return status;
}

// Whether no disk is known to have a current partition with rows that the site's command has added or repeated.
bool has_missing_rows(const CatalogState& state, const proto::OperationRecord& record,
                      const proto::OperationSite& result) {
  if (result.command_id().empty()) return false;
  const SiteState& site = *state.find_site(record.parameters().dataset(), result.name());
  const proto::CommandRecord& command = site.commands.at(result.command_id());
  const auto is_missing = [&](PartitionNumber number) {
    const PartitionState& partition = site.get_partition(number);
    return partition.is_current() && partition.description.row_count() > 0 &&
           std::ranges::none_of(partition.copies, [](const PartitionCopy& copy) { return copy.present_index != 0; });
  };
  return std::ranges::any_of(command.added_partitions(), is_missing) ||
         std::ranges::any_of(command.repeated_partitions(), is_missing);
}

std::string compute_command_digest(proto::OperationParameters parameters) {
  parameters.clear_site_timeout_seconds();
  if (parameters.has_key()) {
    parameters.clear_sites();
    parameters.clear_excluded_sites();
    parameters.clear_regions();
    parameters.clear_excluded_regions();
  }
  return compute_digest(parameters.SerializeAsString());
}

}  // namespace

proto::OperationRecord make_logged_record(proto::OperationRecord record) {
  const std::string dataset = record.parameters().dataset();
  record.set_parameters_digest(compute_digest(record.parameters().SerializeAsString()));
  record.set_command_digest(compute_command_digest(record.parameters()));
  record.set_has_local_paths(
      !std::ranges::all_of(record.parameters().paths(), [](const std::string& path) { return is_object_uri(path); }));
  record.clear_parameters();
  record.mutable_parameters()->set_dataset(dataset);
  record.clear_feature_columns();
  for (proto::OperationSite& site : *record.mutable_sites()) {
    if (site.has_status()) site.mutable_status()->clear_error_message();
  }
  return record;
}

const proto::OperationRecord* find_repeated_operation(const CatalogState& state,
                                                      const proto::OperationRecord& logged_record) {
  const proto::OperationRecord* earlier = state.get_operations().find_record_by_key(logged_record.idempotency_key());
  if (earlier == nullptr || (has_ended(*earlier) && !earlier->is_cancelled() && has_failed_site(*earlier))) {
    return nullptr;
  }
  if (earlier->kind() == logged_record.kind() && earlier->parameters_digest() == logged_record.parameters_digest()) {
    return earlier;
  }
  throw Error(ErrorCode::kConflict,
              "idempotency_key={} belongs to operation_id={}, which has other parameters; use another key",
              logged_record.idempotency_key(), earlier->operation_id());
}

proto::CatalogEntry plan_operation_start(const CatalogState& state, const proto::OperationRecord& logged_record) {
  proto::CatalogEntry entry;
  if (find_repeated_operation(state, logged_record) != nullptr) return entry;
  if (const std::size_t count = state.get_operations().get_running_ids().size(); count >= kMaxRunningOperationCount) {
    throw Error(ErrorCode::kResourceExhausted, "running_operation_count={} is the limit; wait for one, or cancel it",
                count);
  }
  *entry.add_operation_changes()->mutable_start() = logged_record;
  return entry;
}

proto::CatalogEntry plan_operation_results(const CatalogState& state, const std::string& operation_id,
                                           const SiteResults& results, std::int64_t unix_ms) {
  const proto::OperationRecord& record = get_operation_record(state, operation_id);
  proto::CatalogEntry entry;
  proto::OperationChange& change = *entry.add_operation_changes();
  change.set_operation_id(operation_id);
  for (const proto::OperationSite& site : record.sites()) {
    if (!is_running(site) || !results.contains(site.name())) continue;
    proto::OperationSite& result = *change.add_results();
    result.set_name(site.name());
    proto::SiteStatus& status = *result.mutable_status() = results.at(site.name());
    if (status.state() == proto::SiteStatus::STATE_DONE && has_missing_rows(state, record, site)) {
      status = make_status(ErrorCode::kUnavailable);
    }
    status.clear_error_message();
    status.clear_added_row_count();
    status.clear_removed_row_count();
  }
  if (change.results_size() == std::ranges::count_if(record.sites(), is_running)) change.set_finish_unix_ms(unix_ms);
  return change.results().empty() ? proto::CatalogEntry() : entry;
}

proto::CatalogEntry plan_operation_cancellation(const CatalogState& state, const std::string& operation_id,
                                                std::int64_t unix_ms) {
  const proto::OperationRecord& record = get_operation_record(state, operation_id);
  if (record.is_cancelled()) return {};
  if (has_ended(record)) throw Error(ErrorCode::kConflict, "cannot cancel operation_id={}: it has ended", operation_id);
  SiteResults results;
  for (const proto::OperationSite& site : record.sites()) {
    results[site.name()] = site.command_id().empty() ? make_status(ErrorCode::kCancelled) : make_status(std::nullopt);
  }
  proto::CatalogEntry entry = plan_operation_results(state, operation_id, results, unix_ms);
  entry.mutable_operation_changes(0)->set_is_cancelled(true);
  return entry;
}

const proto::OperationRecord& get_operation_record(const CatalogState& state, const std::string& operation_id) {
  const proto::OperationRecord* record = state.get_operations().find_record(operation_id);
  if (record == nullptr) throw Error(ErrorCode::kNotFound, "operation_id={} does not exist", operation_id);
  return *record;
}

const proto::OperationRecord& check_site_running(const CatalogState& state, const std::string& operation_id,
                                                 const std::string& dataset, const std::string& site) {
  const proto::OperationRecord* record = state.get_operations().find_record(operation_id);
  const proto::OperationSite* entry = record == nullptr ? nullptr : find_operation_site(*record, site);
  if (entry != nullptr && is_running(*entry) && record->parameters().dataset() == dataset) return *record;
  throw Error(ErrorCode::kConflict, "operation_id={:.100} no longer waits for site={} of dataset={:?}", operation_id,
              site, dataset);
}

}  // namespace coreset
