#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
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
  std::vector<std::uint32_t> labels;  // Each row's anchor.
  std::vector<double> weights;

  bool operator==(const RowAttributes&) const = default;
};

proto::RowAttributes encode_attributes(const RowAttributes& attributes);
RowAttributes decode_attributes(const proto::RowAttributes& encoded, std::size_t anchor_count);

}  // namespace coreset
