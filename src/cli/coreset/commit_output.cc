#include "cli/coreset/commit_output.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/partition_order.h"
#include "cli/coreset/client_options.h"

namespace coreset {
namespace {

std::vector<std::string> list_names(const PartitionSummaries& partitions) {
  return {std::from_range, partitions | std::views::transform(&proto::PartitionSummary::name)};
}

// Omits the partitions that were replaced.
std::vector<std::string> list_dropped_names(const proto::CommandOutcome& outcome) {
  const std::set added_names(std::from_range, list_names(outcome.added_partitions()));
  std::vector<std::string> names = list_names(outcome.removed_partitions());
  std::erase_if(names, [&](const std::string& name) { return added_names.contains(name); });
  return names;
}

// Omits unnamed partitions.
void print_partitions(std::string_view action, std::vector<std::string> names) {
  std::erase_if(names, is_unnamed_partition);
  if (!names.empty()) fmt::print("{} partitions: {}\n", action, fmt::join(names, " "));
}

}  // namespace

void add_if_version_option(CLI::App& command, std::optional<std::uint64_t>& if_version) {
  command
      .add_option_function<std::uint64_t>(
          "--if-version", [&if_version](std::uint64_t version) { if_version = version; },
          "Refuse the command if a later version of the site has changed one of its partitions")
      ->transform(make_decimal_validator());
}

std::uint64_t sum_rows(const PartitionSummaries& partitions) {
  std::uint64_t row_count = 0;
  for (const proto::PartitionSummary& partition : partitions) row_count += partition.row_count();
  return row_count;
}

bool has_changes(const proto::CommandOutcome& outcome) {
  return !outcome.added_partitions().empty() || !outcome.removed_partitions().empty();
}

Json encode_commit(const CommitReport& report, const std::string& dataset) {
  const proto::CommandOutcome& outcome = report.outcome;
  Json document = encode_site_version(report.version);
  document.update({{"dataset", dataset},
                   {"added_partitions", list_names(outcome.added_partitions())},
                   {"dropped_partitions", list_dropped_names(outcome)},
                   {"added_row_count", sum_rows(outcome.added_partitions())},
                   {"removed_row_count", sum_rows(outcome.removed_partitions())},
                   {"similar_appends", list_names(outcome.similar_appends())},
                   {"affected_job_ids", std::vector<std::string>(std::from_range, outcome.affected_job_ids())},
                   {"pending_holders", std::vector<std::string>(std::from_range, outcome.pending_holders())}});
  return document;
}

void print_commit(const CommitReport& report, const std::string& dataset, bool is_purge) {
  const proto::CommandOutcome& outcome = report.outcome;
  fmt::print("added {} rows, removed {} rows\n", sum_rows(outcome.added_partitions()),
             sum_rows(outcome.removed_partitions()));
  print_partitions("new or changed", list_names(outcome.added_partitions()));
  print_partitions("dropped", list_dropped_names(outcome));
  if (is_purge) fmt::print("purged the earlier rows; input files are never deleted\n");
  for (const proto::PartitionSummary& purged : outcome.purged_partitions()) {
    fmt::print("purged {} rows of partition {}\n", purged.row_count(), purged.name());
  }
  if (!outcome.similar_appends().empty()) {
    fmt::print("these former appends have the same features under other IDs, and were not purged: {}\n",
               fmt::join(list_names(outcome.similar_appends()), " "));
  }
  if (!outcome.pending_holders().empty()) {
    fmt::print("these holders have yet to erase them, and do so once they are reached: {}\n",
               fmt::join(outcome.pending_holders(), " "));
  }
  if (!outcome.affected_job_ids().empty()) {
    fmt::print("these jobs may hold samples of purged rows; erasure is complete once they are deleted:\n  {}\n",
               fmt::join(outcome.affected_job_ids(), "\n  "));
  }
  fmt::print("site {}, dataset {}: version {}, {} rows of dimension {}\n", report.version.site(), dataset,
             report.version.version(), report.version.row_count(), report.version.dimension());
}

}  // namespace coreset
