#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "proto/result.pb.h"

// Compresses what a coreset row has besides its values. Decoders throw kInvalidArgument on malformed input.
namespace coreset {

// Takes under a bit for a value that repeats its predecessor, and a few bits for a small difference.
std::string compress_sequence(std::span<const std::uint32_t> values);
// Expects `count` values below `limit`.
std::vector<std::uint32_t> decompress_sequence(std::string_view bytes, std::size_t count, std::size_t limit);

// Rounds each of the non-negative `values` to 6 significant bits, so that it takes about a byte.
std::string compress_magnitudes(std::span<const double> values);
std::vector<double> decompress_magnitudes(std::string_view bytes, std::size_t count);

struct RowAttributes {
  void append_row(const RowAttributes& source, std::size_t row);
  [[nodiscard]] auto get_sort_key(std::size_t row) const { return std::tuple(labels[row], weights[row], strata[row]); }
  // Gives the order of a decoded part without its values, unless its header has version 1.
  void sort_rows();

  std::vector<std::uint32_t> labels;  // Each row's anchor.
  std::vector<double> weights;
  std::vector<std::uint32_t> strata;  // See proto::RowAttributes.

  bool operator==(const RowAttributes&) const = default;
};

proto::RowAttributes encode_attributes(const RowAttributes& attributes);
RowAttributes decode_attributes(const proto::RowAttributes& encoded, std::size_t anchor_count);

}  // namespace coreset
