#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/value_type.h"
#include "sample_index/column_moments.h"

// A segment's sample index. All values are little-endian. The store adds checksums.
//
//   summary   SummaryHeader
//             inliers' moments, then outliers': float64 weight, and unless it is 0, d means and d scatters
//             float32 per block of prefix records: a lower bound of its first priority
//   body      records of the outliers in row order, then of the prefix: the inliers of lowest priority, ascending
//             row table: a priority code per row, unless rows are short; then, for each row whose occurrence number is
//             not 0, two varints: the difference from the previous such row's index, and that number
//   record    RecordHeader, d values of the summary's record_type
namespace coreset {

// Version 3 has narrow records. An index with float32 records has this version.
inline constexpr std::uint16_t kIndexFormatVersion = 2;
inline constexpr std::uint16_t kNarrowIndexFormatVersion = 3;

// A row's score is weight * (constant + distance * a + z_score * z), where a is its squared distance to the inliers'
// mean and z its largest squared z-score. Each term has the same sum, and the scores sum to the segment's row count.
struct ScoreFactors {
  double constant = 0;
  double distance = 0;
  double z_score = 0;
};

struct SummaryHeader {
  std::uint16_t format_version = kIndexFormatVersion;
  ValueType record_type = ValueType::kFloat32;
  std::uint8_t padding = 0;
  std::uint32_t dimension = 0;
  std::uint64_t partition_key = 0;
  std::uint64_t first_row = 0;
  std::uint32_t row_count = 0;
  std::uint32_t outlier_count = 0;
  std::uint32_t prefix_count = 0;
  std::uint32_t zero_vector_count = 0;
  std::uint32_t first_zero_vector_index = 0;
  std::uint32_t row_table_size_bytes = 0;
  double nonzero_weight = 0;  // Of the rows that are not zero vectors.
  double priority_limit = 0;  // The prefix has every inlier of lower priority. May be infinite.
  ScoreFactors score_factors;
};
static_assert(sizeof(SummaryHeader) == 88);

struct SegmentSummary {
  SummaryHeader header;
  ColumnMoments inliers;
  ColumnMoments outliers;
  std::vector<float> block_priorities;
};

struct RecordHeader {
  std::uint64_t identity;
  double weight;
  float score;  // Infinite for an outlier.
  std::uint32_t row_index;
};
static_assert(sizeof(RecordHeader) == 24);

constexpr std::size_t get_record_size_bytes(std::size_t dimension, ValueType type = ValueType::kFloat32) {
  return sizeof(RecordHeader) + dimension * get_value_size_bytes(type);
}

constexpr std::size_t get_record_size_bytes(const SummaryHeader& header) {
  return get_record_size_bytes(header.dimension, header.record_type);
}

constexpr std::uint16_t get_index_format_version(ValueType record_type) {
  return record_type == ValueType::kFloat32 ? kIndexFormatVersion : kNarrowIndexFormatVersion;
}

constexpr std::size_t get_block_record_count(std::size_t dimension) {
  return 1 + 8192 / get_record_size_bytes(dimension);
}

// Codes for shorter rows would take the prefix's bytes, and save no disk read.
constexpr std::size_t get_priority_code_count(const SummaryHeader& header) {
  return header.dimension >= 16 ? header.row_count : 0;
}

// Uniform on [0, 1).
constexpr double get_identity_uniform(std::uint64_t identity) {
  return static_cast<double>(static_cast<std::int64_t>(identity >> 11)) * 0x1p-53;
}

// The rows whose priority is below a threshold are a sample with probabilities min(1, threshold * score).
constexpr double compute_priority(std::uint64_t identity, float score) {
  return score > 0 ? get_identity_uniform(identity) / score : std::numeric_limits<double>::infinity();
}

// Monotonic, with 16 codes per power of two from 2^-10.
constexpr std::uint8_t encode_priority(double priority) {
  const std::int64_t code = (std::bit_cast<std::int64_t>(priority) - std::bit_cast<std::int64_t>(0x1p-10)) >> 48;
  return static_cast<std::uint8_t>(std::clamp<std::int64_t>(code, 0, 255));
}

[[nodiscard]] std::string encode_summary(const SegmentSummary& summary);
// Throws kInvalidArgument if `bytes` is malformed or has another version.
[[nodiscard]] SegmentSummary decode_summary(std::string_view bytes);

void append_occurrences(std::string& row_table, std::span<const std::uint32_t> occurrences);
[[nodiscard]] Buffer<std::uint32_t> decode_occurrences(std::string_view bytes, std::size_t row_count);

}  // namespace coreset
