#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "formats/row_reader.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

// One input file or stream.
struct IngestInput {
  std::string name;
  // In the store's FileSystem. Empty for a stream.
  std::filesystem::path path;
  // Called at most once, when the ingest reaches this input, or for an object shortly before. A reader with a flat
  // layout is read through the store's FileSystem instead. Null for generated rows.
  std::function<std::unique_ptr<RowReader>()> open_reader;
  // The description of a RowSource, if `open_reader` is null.
  std::string generator;
};

struct PartitionInput {
  std::string name;
  std::vector<IngestInput> inputs;
  // Set if `name` comes from this directory's name. Rows that were read from elsewhere are then replaced only with
  // should_replace or should_purge, since another export may reuse the name for other rows.
  std::filesystem::path directory;
};

struct IngestOptions {
  std::string dataset = "default";
  // Drops every partition that the request does not name.
  bool should_replace = false;
  // The request's one partition is appended to the site's partition of that name, instead of replacing it.
  bool should_append = false;
  // Leaves in place the files whose rows can be read by index. Other inputs are copied regardless.
  bool should_register = false;
  // Erases all earlier contents of the named partitions, or of all partitions with `should_replace`, even if pinned.
  bool should_purge = false;
  // Allows replacing the rows of the site or of a partition by none.
  bool allows_empty_replacement = false;
  // Keeps a partition unread if its files' names and status and the options are those of its last ingest.
  bool skips_unchanged_files = false;
  // Set if the partitions are one snapshot of this table, and replace its earlier one.
  std::optional<proto::TableIngest> table;
  // With `table`: rows from elsewhere are replaced too, instead of refusing the ingest.
  bool replaces_other_rows = false;
  // Identifies the ingest for retries. If empty, its content does.
  std::string key;
  // Refuses the ingest if a later version of the site has changed one of its partitions.
  std::optional<std::uint64_t> if_version;
  // See proto::Command.
  std::optional<std::uint64_t> listing_index;
  // Set if the ingest is an attempt at that operation; see proto::Command.
  std::string operation_id;
  // Fails with kDeadlineExceeded if another writer holds the lock for this long without changing a file.
  Milliseconds writer_stall_timeout = Milliseconds::max();
  // The options with which the inputs open their readers.
  ReaderOptions reader;
  std::stop_token stop_token;
  // Called concurrently with the rows processed so far and their total, which is 0 while it is unknown.
  std::function<void(std::uint64_t row_count, std::uint64_t total_row_count)> report_progress;
};

// At most one of `inputs` and `partitions` has elements.
struct IngestRequest {
  IngestOptions options;
  // Become one unnamed partition.
  std::vector<IngestInput> inputs;
  // Each adds the partition of its name, or replaces it.
  std::vector<PartitionInput> partitions;
};

struct IngestedFile {
  std::string name;
  std::uint64_t row_count = 0;
  // Whether the rows' indexes in the file are known.
  bool has_row_indexes = true;

  bool operator==(const IngestedFile&) const = default;
};

struct DropRequest {
  std::string dataset = "default";
  std::vector<std::string> names;
  // Erases all contents that the names have had, even if pinned.
  bool should_purge = false;
  // See IngestOptions for these two.
  std::string key;
  std::optional<std::uint64_t> if_version;
  std::stop_token stop_token;
};

struct CommitReport {
  // The site's version after the command. If a reply was lost, all but its number may include later commits.
  proto::SiteVersion version;
  // What the command added to the site and removed from it.
  proto::CommandOutcome outcome;
};

struct IngestReport : CommitReport {
  bool is_append = false;
  // Whether the site's columns have other names than before.
  bool renames_columns = false;
  // In row order, with their valid rows.
  std::vector<IngestedFile> files;
  std::uint64_t input_row_count = 0;
  // The rows that this holder has stored anew, which include copies of the site's current partitions, and how many of
  // them were left in registered files.
  std::uint64_t stored_row_count = 0;
  std::uint64_t registered_row_count = 0;
  std::uint64_t skipped_row_count = 0;
  // Names one skipped row and why it is invalid.
  std::string skipped_row_description;
};

}  // namespace coreset
