#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace coreset {

// Everything about lossy residual rows except their directions. The vectors have one entry per row.
struct RowAttributes {
  std::vector<std::uint32_t> anchor_indexes;
  std::vector<double> weights;        // Positive and finite.
  std::vector<double> squared_norms;  // 0, or a normal float64.
};

// Rounds squared norms to 5 significant bits and weights to 6, both without bias. A row of norm 0 keeps its exact
// weight.
void append_attributes(const RowAttributes& attributes, std::string& bytes);

// Throws kInvalidArgument if the bytes are malformed. Allocates `row_count` entries, which the caller must have
// bounded.
RowAttributes read_attributes(ByteReader& reader, std::size_t row_count, std::size_t anchor_count);

// For any data, append_attributes writes at most get_attributes_overhead_size() plus these bits per row.
std::size_t get_max_attribute_bits(std::size_t anchor_count);
std::size_t get_attributes_overhead_size();

}  // namespace coreset
