#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "algorithm/coreset/coreset_part.h"
#include "algorithm/coreset/coreset_plan.h"
#include "coordinator/relay_client/job_context.h"

namespace coreset {

// The blob that describes a done job's coreset: a proto::StoredCoreset, or in version 1 a proto::StoredResult.
inline constexpr const char* kResultKey = "result";
inline constexpr std::uint32_t kResultFormatVersion = 4;
// A job selects a larger coreset if the estimated error of the previous one exceeds ε.
inline constexpr int kMaxAttemptCount = 3;
// The coreset of an inherited plan precedes those attempts, so a job that abandons the plan still has all of them.
inline constexpr int kInheritedAttempt = -1;
// The rows of the first slices, which a new plan sends while the relays fetch the others. Only the row cache reads
// them.
inline constexpr int kProvisionalAttempt = -2;

// The blob with the proto::PartIndex of a region. A job that is not done keeps it too, for the row cache.
std::string get_index_key(int attempt, const std::string& region);

// The keys of one region's header and parts in one attempt of a job. Jobs with the same header have the same blobs
// under the keys of their common slices, up to the division into reused and new rows.
class RegionKeys {
 public:
  RegionKeys(std::string region, proto::PartIndex index) : region_(std::move(region)), index_(std::move(index)) {}

  // Returns nothing if the job has stored no header in that attempt. The rows of a header of version 1 are one slice.
  static std::optional<RegionKeys> load_keys(BlobReader& blobs, int attempt, const std::string& region);

  [[nodiscard]] const proto::PartIndex& get_index() const { return index_; }
  [[nodiscard]] std::string get_header_key() const;
  [[nodiscard]] std::string get_part_key(std::size_t slice, std::size_t part_index) const;

 private:
  std::string region_;
  proto::PartIndex index_;
  std::optional<int> version1_attempt_;
};

// Returns a codec that holds the anchors only once.
std::unique_ptr<const PartCodec> make_codec(proto::RegionHeader header);

// Throws kDataLoss if `key` is missing.
std::unique_ptr<const PartCodec> load_codec(BlobReader& blobs, const std::string& key, std::size_t dimension);

// Returns the header of the last coreset of `source` in `region`, or nothing if it is missing or damaged, or has no
// plan.
std::optional<proto::RegionHeader> load_plan_header(const SourceJob& source, const std::string& region);

}  // namespace coreset
