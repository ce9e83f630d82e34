#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "formats/row_reader.h"
#include "proto/job.pb.h"

namespace coreset {

// One input file.
struct IngestInput {
  std::string name;
  // Called once, when the ingest reaches this input. A reader with a flat layout is read through the store's
  // FileSystem instead. Null for generated rows.
  std::function<std::unique_ptr<RowReader>()> open_reader;
  // The description of a RowSource, if `open_reader` is null.
  std::string generator;
};

struct IngestOptions {
  std::string dataset = "default";
  // Replaces the dataset's rows at this site instead of appending to them.
  bool should_replace = false;
  // Leaves flat float32 files in place. Other inputs are copied regardless.
  bool should_register = false;
  // Identifies the ingest for retries. If empty, its content does.
  std::string key;
  // The default is the dataset's seed at this site, or 0 for a new dataset.
  std::optional<std::uint64_t> projection_seed;
  std::stop_token stop_token;
  // Called concurrently with the rows processed so far and their total, which is 0 while it is unknown.
  std::function<void(std::uint64_t row_count, std::uint64_t total_row_count)> report_progress;
};

struct IngestRequest {
  IngestOptions options;
  std::vector<IngestInput> inputs;
};

struct IngestReport {
  // The site's newest version, which the job store has recorded.
  proto::SiteVersion version;
  // The valid rows of the inputs, and how many of them were left in registered files.
  std::uint64_t input_row_count = 0;
  std::uint64_t registered_row_count = 0;
  std::uint64_t skipped_row_count = 0;
  // Names one skipped row and why it is invalid.
  std::string skipped_row_description;
  // The name of each coordinate, if any input of the version had names.
  std::vector<std::string> feature_names;
  // Set if nothing was added because this earlier version has the same key or content.
  std::optional<std::uint64_t> duplicate_version;
};

// The job store's record of one dataset at one site. Every method is idempotent.
class VersionRegistry {
 public:
  virtual ~VersionRegistry() = default;

  [[nodiscard]] virtual std::optional<proto::SiteVersion> get_recorded_version() = 0;
  // Throws if another site uses different values for the dataset. Called just before a version is committed.
  // `feature_name_checksum` is 0 for unnamed columns, which match any.
  virtual void reserve_dimension(std::uint32_t dimension, std::uint64_t projection_seed,
                                 std::uint64_t feature_name_checksum) = 0;
  virtual void record_version(const proto::SiteVersion& version) = 0;
  // Like record_version, but also replaces a later or unrelated record.
  virtual void accept_version(const proto::SiteVersion& version) = 0;
};

}  // namespace coreset
