#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "formats/row_reader.h"
#include "storage/partitions/version_registry.h"

namespace coreset {

// One input file or stream.
struct IngestInput {
  std::string name;
  // In the store's FileSystem. Empty for a stream.
  std::filesystem::path path;
  // Called at most once, when the ingest reaches this input. A reader with a flat layout is read through the store's
  // FileSystem instead. Null for generated rows.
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
  // Leaves in place the files whose rows can be read by index. Other inputs are copied regardless.
  bool should_register = false;
  // Erases all earlier contents of the named partitions, or of all partitions with `should_replace`, even if pinned.
  bool should_purge = false;
  // Allows replacing the rows of the site or of a partition by none.
  bool allows_empty_replacement = false;
  // Keeps a partition unread if its files' names and status and the options are those of its last ingest.
  bool skips_unchanged_files = false;
  // Identifies the ingest for retries. If empty, its content does.
  std::string key;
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

struct CommitReport {
  // The store's newest version, which the job store has recorded.
  proto::SiteVersion version;
  std::vector<std::string> dropped_partitions;
  // After a purge, the stored jobs that may hold samples of purged rows.
  std::vector<std::string> affected_job_ids;
};

struct IngestReport : CommitReport {
  // In row order, with their valid rows.
  std::vector<IngestedFile> files;
  std::uint64_t input_row_count = 0;
  // The partitions that were added or replaced.
  std::vector<std::string> added_partitions;
  // Their rows and those of partitions whose files moved, and how many of all these were left in registered files.
  std::uint64_t added_row_count = 0;
  std::uint64_t registered_row_count = 0;
  std::uint64_t skipped_row_count = 0;
  // Names one skipped row and why it is invalid.
  std::string skipped_row_description;
  // The name of each coordinate, or of the column that holds all of them, if any input of the version had one.
  std::vector<std::string> feature_names;
  std::string vector_column;
  // Set if nothing was committed because this earlier version has the same key or content.
  std::optional<std::uint64_t> duplicate_version;
  // Whether a key would have added the rows again.
  bool is_repeated_append = false;
};

}  // namespace coreset
