#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "coordinator/results/stored_parts.h"

namespace coreset {

// Finds the rows of one region that have crossed its link before, in the stored parts of earlier jobs and attempts. It
// stores nothing itself, so it survives what the job store survives, and forgets what that deletes. A missing or
// damaged blob is a miss. Thread-safe.
class RowCache {
  struct Source;

 public:
  // A part that the job needs.
  struct Query {
    std::string slice_digest;
    PartRange range;
  };

  // Stored parts of one earlier coreset. It refers to the cache.
  struct CachedParts {
    // Returns the concatenation of the parts' sorted rows. Throws Error if a blob is damaged. Parallel.
    [[nodiscard]] QuantizedRows decode_rows() const;

    const Source* source = nullptr;
    std::vector<proto::EncodedPart> parts;
  };

  // The job has slices with `slice_digests`.
  RowCache(std::string region, std::size_t dimension, std::set<std::string> slice_digests)
      : region_(std::move(region)), dimension_(dimension), slice_digests_(std::move(slice_digests)) {}

  // Appends the job's first `attempt_count` coresets to the order of preference. `blobs` must outlive the cache.
  // Not thread-safe.
  void add_job(BlobReader& blobs, int attempt_count);
  // Likewise for one coreset. Returns whether the job has it.
  bool add_attempt(BlobReader& blobs, int attempt);

  // Returns the parts that may share rows with those of `queries`, from the first coreset that has all of them with at
  // most `max_row_count` rows. The rows of a slice that it lacks may be in any slice that this job lacks.
  [[nodiscard]] CachedParts find_parts(std::span<const Query> queries, std::uint64_t max_row_count) const;

 private:
  struct Source {
    BlobReader& blobs;
    RegionKeys keys;
    std::size_t dimension;
    mutable Guarded<std::unique_ptr<const PartCodec>> codec;  // Loaded on first use.
  };

  [[nodiscard]] std::vector<std::string> list_part_keys(const RegionKeys& keys, std::span<const Query> queries) const;

  std::string region_;
  std::size_t dimension_;
  std::set<std::string> slice_digests_;
  std::deque<Source> sources_;
};

}  // namespace coreset
