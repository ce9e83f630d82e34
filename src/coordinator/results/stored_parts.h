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
inline constexpr std::uint32_t kResultFormatVersion = 3;
// A job selects a larger coreset if the estimated error of the previous one exceeds ε.
inline constexpr int kMaxAttemptCount = 3;

// The row cache finds other jobs' blobs by these keys. A job that is not done keeps them too.
std::string get_header_key(int attempt, const std::string& region);
std::string get_part_key(int attempt, const std::string& region, std::size_t part_index);

// Throws kDataLoss, naming `fields`, unless `do_agree`. A checksum does not show that a blob was written correctly.
void check_stored_fields(bool do_agree, std::string_view fields);

// These throw kDataLoss if `key` is missing.
std::string load_required_blob(BlobReader& blobs, const std::string& key);
std::unique_ptr<const PartCodec> load_codec(BlobReader& blobs, const std::string& key, std::size_t dimension);
PartRows load_part(BlobReader& blobs, const std::string& key, const PartCodec& codec);

// Returns the header of `region` that a job inherits from `source`: its last one, or for its rerun its first. Returns
// nothing if that is missing or damaged, or has no plan.
std::optional<proto::RegionHeader> load_plan_header(const SourceJob& source, bool is_rerun, const std::string& region);

// The rows of one part that belong to a sample of the coreset.
struct SampledPart {
  const PartCodec* codec = nullptr;
  QuantizedRows rows;
  std::vector<double> weights;
  std::vector<std::size_t> row_indexes;  // In the part.
  std::vector<std::uint32_t> ordinary_labels;
};

// Returns all rows of a priority part. Of another, returns the rows in `range` with their weights divided by its width.
SampledPart sample_part(const PartCodec& codec, const PartRows& part, std::span<const double> weights, PartRange range);

// Returns the rows of `parts`, with each anchor's ordinary rows rescaled to their weight in the coreset. Then follows
// each anchor for which the sample has too few rows, with the missing weight. So every sample has every cluster's
// weight, however small. `visit_row` gets only the rows of `parts`, with their indexes in the result.
WeightedPoints assemble_sample(std::span<const SampledPart> parts, std::size_t dimension,
                               const UnroundedRowVisitor& visit_row = {});

}  // namespace coreset
