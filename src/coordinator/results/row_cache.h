#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/results/stored_parts.h"

namespace coreset {

// Stored parts of one earlier coreset.
struct CachedParts {
  // Returns the concatenation of the parts' sorted rows. Throws kInvalidArgument if a part is damaged.
  [[nodiscard]] QuantizedRows decode_rows() const;

  const PartCodec* codec = nullptr;
  std::vector<proto::EncodedPart> parts;
};

// Finds the rows of one region that have crossed its link before, in the stored parts of earlier jobs and attempts. It
// stores nothing itself, so it survives what the job store survives, and forgets what that deletes. A missing or
// damaged blob is a miss. Thread-safe.
class RowCache {
 public:
  // `jobs` are in order of preference, and must outlive the cache.
  RowCache(std::span<BlobReader* const> jobs, const std::string& region, std::size_t dimension);

  // Returns the parts that overlap `range`, from the first coreset that has all of them with at most `max_row_count`
  // rows. The result refers to the cache.
  [[nodiscard]] CachedParts find_parts(const PartRange& range, std::uint64_t max_row_count) const;

 private:
  struct Source {
    BlobReader* blobs;
    int attempt;
    std::unique_ptr<const PartCodec> codec;
  };

  std::string region_;
  std::vector<Source> sources_;
};

}  // namespace coreset
