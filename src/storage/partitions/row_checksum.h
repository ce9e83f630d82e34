// The checksums that ingest stores and that reads verify. None depends on how the rows are divided into batches.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/hash.h"
#include "base/random.h"
#include "formats/row_reader.h"

namespace coreset {

// Returns the largest absolute value, which is infinity or NaN if any value is.
inline float find_max_magnitude(std::span<const float> values) {
  // Without the sign, bit patterns are ordered like magnitudes, with infinity and NaN last.
  const auto get_bits = [](float value) { return std::bit_cast<std::uint32_t>(value) & 0x7fffffffU; };
  std::array<std::uint32_t, 32> lanes{};  // Several vectors, so that their latencies overlap.
  for (; values.size() >= lanes.size(); values = values.subspan(lanes.size())) {
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) lanes[lane] = std::max(lanes[lane], get_bits(values[lane]));
  }
  std::uint32_t max_bits = std::ranges::max(lanes);
  for (const float value : values) max_bits = std::max(max_bits, get_bits(value));
  return std::bit_cast<float>(max_bits);
}

// A sum of these terms depends on the order of the items, but not on the order of summation.
inline std::uint64_t compute_checksum_term(std::uint64_t item_checksum, std::uint64_t item_index) {
  return mix_bits(item_checksum + item_index * 0x9e3779b97f4a7c15);
}

// `row_checksums[i]` is compute_checksum of row `first_index + i`.
inline std::uint64_t sum_row_terms(std::span<const std::uint64_t> row_checksums, std::uint64_t first_index) {
  std::uint64_t sum = 0;
  for (const std::uint64_t checksum : row_checksums) sum += compute_checksum_term(checksum, first_index++);
  return sum;
}

inline std::uint64_t sum_row_terms(MatrixView rows, std::uint64_t first_index) {
  std::uint64_t sum = 0;
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    sum += compute_checksum_term(compute_checksum(rows.get_row(row)), first_index + row);
  }
  return sum;
}

// Covers the IDs and the weights.
inline std::uint64_t sum_attribute_terms(const RowBatch& batch, std::uint64_t first_index) {
  std::uint64_t sum = 0;
  for (std::uint64_t index = first_index; const std::string& id : batch.ids) {
    sum += compute_checksum_term(compute_checksum(id), index++);
  }
  for (std::uint64_t index = first_index; const double weight : batch.weights) {
    sum += compute_checksum_term(mix_bits(std::bit_cast<std::uint64_t>(weight)), index++);
  }
  return sum;
}

// Returns Extent::content_checksum. Both sums count rows from the extent's first.
inline std::uint64_t compute_content_checksum(std::uint64_t row_term_sum, std::uint64_t attribute_term_sum) {
  return row_term_sum + mix_bits(attribute_term_sum);
}

// Returns a hash of a row's source values: `row_checksum`, that of their float32 roundings, unless one of the rounding
// `errors` is not 0.
inline std::uint64_t compute_source_hash(std::uint64_t row_checksum, std::span<const double> errors) {
  const bool is_exact = std::ranges::all_of(errors, [](double error) { return error == 0; });
  return is_exact ? row_checksum : compute_checksum(errors, row_checksum);
}

// Returns `123` for `000123` and `123.0`, which a conversion of a file may turn into each other.
inline std::string_view trim_id_zeros(std::string_view id) {
  const std::size_t last = id.find_last_not_of('0');
  if (last != std::string_view::npos && id[last] == '.') id = id.substr(0, last);
  return id.substr(std::min(id.find_first_not_of('0'), id.size()));
}

// Wrapping sums over rows, which therefore depend neither on their order nor on their division into files.
struct RowSetHash {
  // Of each row's source values, ID and weight together.
  std::array<std::uint64_t, 2> lanes{};
  // The first lane without IDs and weights.
  std::uint64_t feature_lane = 0;
  // The first lane for the rows' float32 roundings.
  std::uint64_t float32_lane = 0;
  // Of each row's trim_id_zeros.
  std::uint64_t id_lane = 0;

  // `batch` has the row's ID and weight at index `row`, if there are any.
  void add_row(std::uint64_t source_hash, std::uint64_t float32_hash, const RowBatch& batch, std::size_t row) {
    const auto add_attributes = [&](std::uint64_t hash) {
      if (!batch.ids.empty()) hash = compute_checksum(batch.ids[row], hash);
      return batch.weights.empty() ? hash : compute_checksum(std::span(&batch.weights[row], 1), hash);
    };
    const std::uint64_t row_hash = add_attributes(source_hash);
    feature_lane += source_hash;
    if (!batch.ids.empty()) id_lane += compute_checksum(trim_id_zeros(batch.ids[row]));
    lanes[0] += row_hash;
    lanes[1] += mix_bits(row_hash);
    float32_lane += float32_hash == source_hash ? row_hash : add_attributes(float32_hash);
  }
};

// A segment is divided into blocks of at least 256 bytes. Each has the low bits of sum_row_terms(block, 0).
using BlockChecksum = std::uint32_t;

inline std::size_t get_block_row_count(std::size_t dimension) { return (64 + dimension - 1) / dimension; }

}  // namespace coreset
