// The output and an option that the commands that change a site's partitions share.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <optional>
#include <string>

#include "api/job_json.h"
#include "storage/partitions/ingest_request.h"

namespace coreset {

void add_if_version_option(CLI::App& command, std::optional<std::uint64_t>& if_version);

using PartitionSummaries = google::protobuf::RepeatedPtrField<proto::PartitionSummary>;

[[nodiscard]] std::uint64_t sum_rows(const PartitionSummaries& partitions);
[[nodiscard]] bool has_changes(const proto::CommandOutcome& outcome);

[[nodiscard]] Json encode_commit(const CommitReport& report, const std::string& dataset);

// Prints the rows that the command added and removed, what a purge has left to do, and the site's version.
void print_commit(const CommitReport& report, const std::string& dataset, bool is_purge);

}  // namespace coreset
