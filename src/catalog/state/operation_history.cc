#include "catalog/state/operation_history.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace coreset {
namespace {

proto::OperationSite& get_mutable_site(proto::OperationRecord& record, std::string_view name) {
  const proto::OperationSite* site = find_operation_site(record, name);
  check_argument(site != nullptr, "operation_id={} has no site={}", record.operation_id(), name);
  return const_cast<proto::OperationSite&>(*site);  // `record` owns it.
}

std::uint64_t count_rows(const SiteState& site, std::span<const PartitionNumber> numbers) {
  std::uint64_t row_count = 0;
  for (const PartitionNumber number : numbers) row_count += site.get_partition(number).description.row_count();
  return row_count;
}

// Equal in all retries of an operation.
const std::string& get_command_digest(const proto::OperationRecord& record) {
  return record.command_digest().empty() ? record.parameters_digest() : record.command_digest();
}

// Returns the partitions that the operation has added or repeated at `site`.
std::vector<PartitionNumber> list_ingested_partitions(const proto::OperationRecord& record, const SiteState& site) {
  const proto::OperationSite* result = find_operation_site(record, site.name);
  if (result == nullptr || !site.commands.contains(result->command_id())) return {};
  const proto::CommandRecord& command = site.commands.at(result->command_id());
  std::vector<PartitionNumber> numbers(std::from_range, command.added_partitions());
  numbers.append_range(command.repeated_partitions());
  return numbers;
}

}  // namespace

bool has_failed_site(const proto::OperationRecord& record) {
  return std::ranges::any_of(record.sites(), [](const proto::OperationSite& site) {
    return site.status().state() == proto::SiteStatus::STATE_FAILED;
  });
}

const proto::OperationSite* find_operation_site(const proto::OperationRecord& record, std::string_view site) {
  const auto get_name = [](const proto::OperationSite& other) { return std::string_view(other.name()); };
  const auto entry = std::ranges::lower_bound(record.sites(), site, {}, get_name);
  return entry != record.sites().end() && entry->name() == site ? &*entry : nullptr;
}

void set_committed_command(const SiteState& site, const proto::CommandRecord& command, proto::OperationSite& result) {
  result.set_command_id(command.command_id());
  result.mutable_status()->set_added_row_count(count_rows(site, command.added_partitions()));
  result.mutable_status()->set_removed_row_count(count_rows(site, command.removed_partitions()));
}

void OperationHistory::apply_change(std::uint64_t index, const proto::OperationChange& change) {
  if (change.has_start()) return add_record(index, change.start());
  proto::OperationRecord& record = get_mutable_record(change.operation_id());
  for (const proto::OperationSite& result : change.results()) {
    get_mutable_site(record, result.name()).mutable_status()->MergeFrom(result.status());
  }
  record.set_is_cancelled(change.is_cancelled());
  record.set_finish_unix_ms(change.finish_unix_ms());
  if (has_ended(record)) running_ids_.erase(record.operation_id());
}

void OperationHistory::apply_command(const SiteState& site, const proto::CommandRecord& command) {
  proto::OperationRecord& record = get_mutable_record(command.operation_id());
  set_committed_command(site, command, get_mutable_site(record, site.name));
  first_attempt_indexes_.try_emplace(get_command_digest(record), record.base_index());
}

std::uint64_t OperationHistory::find_first_attempt_index(const proto::OperationRecord& record) const {
  for (const std::string& digest : {record.parameters_digest(), record.command_digest()}) {
    if (const auto entry = first_attempt_indexes_.find(digest); entry != first_attempt_indexes_.end())
      return entry->second;
  }
  return 0;
}

std::set<PartitionNumber> OperationHistory::list_partly_refused_partitions(std::string_view operation_id,
                                                                           const SiteState& site) const {
  std::set<PartitionNumber> numbers;
  const proto::OperationRecord* operation = find_record(operation_id);
  if (operation == nullptr) return numbers;
  // All attempts at one command.
  struct Attempts {
    std::set<PartitionNumber> partitions;
    std::set<std::string_view> refusing_sites;
  };
  std::map<std::string_view, Attempts> commands;
  for (const proto::OperationRecord& record : records_ | std::views::values) {
    if (&record == operation || record.parameters().dataset() != operation->parameters().dataset()) continue;
    const std::vector<PartitionNumber> partitions = list_ingested_partitions(record, site);
    Attempts& own = commands[get_command_digest(record)];
    own.partitions.insert_range(partitions);
    const auto is_done = [&](std::string_view name) {
      const proto::OperationSite* result = find_operation_site(record, name);
      return result != nullptr && result->status().state() == proto::SiteStatus::STATE_DONE;
    };
    for (Attempts& attempts : commands | std::views::values) {
      const auto is_shared = [&](PartitionNumber number) { return attempts.partitions.contains(number); };
      if (!attempts.refusing_sites.empty() && (&attempts == &own || std::ranges::any_of(partitions, is_shared)))
        std::erase_if(attempts.refusing_sites, is_done);
    }
    for (const proto::OperationSite& other : record.sites()) {
      if (other.status().error_code() == static_cast<std::uint32_t>(ErrorCode::kConflict) &&
          find_operation_site(*operation, other.name()) != nullptr) {
        own.refusing_sites.insert(other.name());
      }
    }
  }
  for (const Attempts& attempts : commands | std::views::values) {
    if (!attempts.refusing_sites.empty()) numbers.insert_range(attempts.partitions);
  }
  return numbers;
}

const proto::OperationRecord* OperationHistory::find_record(std::string_view operation_id) const {
  const auto entry = sequences_by_id_.find(operation_id);
  return entry == sequences_by_id_.end() ? nullptr : &records_.at(entry->second);
}

const proto::OperationRecord* OperationHistory::find_record_by_key(std::string_view idempotency_key) const {
  const auto entry = sequences_by_key_.find(idempotency_key);
  return entry == sequences_by_key_.end() ? nullptr : &records_.at(entry->second);
}

void OperationHistory::add_record(std::uint64_t index, const proto::OperationRecord& start) {
  remove_expired_records(start.submit_unix_ms());
  proto::OperationRecord& record = records_[++last_sequence_] = start;
  if (record.base_index() == 0) record.set_base_index(index);
  sequences_by_id_[record.operation_id()] = last_sequence_;
  if (!record.idempotency_key().empty()) sequences_by_key_[record.idempotency_key()] = last_sequence_;
  if (!has_ended(record)) running_ids_.insert(record.operation_id());
}

void OperationHistory::remove_expired_records(std::int64_t unix_ms) {
  const std::int64_t expiry_unix_ms = unix_ms - kOperationRetention.count();
  for (auto entry = records_.begin(); entry != records_.end() && entry->second.submit_unix_ms() < expiry_unix_ms;) {
    const proto::OperationRecord& record = entry->second;
    if (!has_ended(record) || record.finish_unix_ms() >= expiry_unix_ms) {
      ++entry;
      continue;
    }
    sequences_by_id_.erase(record.operation_id());
    if (find_record_by_key(record.idempotency_key()) == &record) sequences_by_key_.erase(record.idempotency_key());
    entry = records_.erase(entry);
  }
}

proto::OperationRecord& OperationHistory::get_mutable_record(std::string_view operation_id) {
  const auto entry = sequences_by_id_.find(operation_id);
  check_argument(entry != sequences_by_id_.end(), "operation_id={} is not in the log", operation_id);
  return records_.at(entry->second);
}

}  // namespace coreset
