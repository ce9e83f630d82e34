#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

// A row with this step_exponent is kept as float32, bit for bit.
inline constexpr std::int16_t kExactStepExponent = INT16_MIN;
// The range of all other step exponents. Steps, their inverses and 2^23 steps are normal float32 values.
inline constexpr int kMinStepExponent = -120;
inline constexpr int kMaxStepExponent = 102;

// Selects a row's lattice. The step is 2^(step_exponent + phase), where dither_seed determines the phase in [0, 1).
struct RowPrecision {
  std::uint16_t dither_seed = 0;
  std::int16_t step_exponent = kExactStepExponent;

  [[nodiscard]] bool is_exact() const { return step_exponent == kExactStepExponent; }
  bool operator==(const RowPrecision&) const = default;
};

// Throws kInvalidArgument unless step_exponent is kExactStepExponent or within its range.
void check_step_exponent(std::int64_t step_exponent);

// The output of one RowQuantizer. A row takes 14 bytes, and per value as many bits as its largest integer, at least 8.
// Const methods are thread-safe.
class QuantizedRows {
 public:
  struct RowReference {
    const QuantizedRows* source;
    std::size_t row;
  };

  // Takes the dimension and the seed of the first rows that are appended.
  QuantizedRows() = default;
  QuantizedRows(std::size_t dimension, std::uint64_t seed) : dimension_(dimension), seed_(seed) {}

  [[nodiscard]] std::size_t get_row_count() const { return record_starts_.size(); }
  [[nodiscard]] std::size_t get_dimension() const { return dimension_; }
  [[nodiscard]] std::uint64_t get_seed() const { return seed_; }
  [[nodiscard]] std::size_t get_size_bytes() const {
    return records_.size() + sizeof(std::size_t) * record_starts_.size();
  }
  [[nodiscard]] RowPrecision get_precision(std::size_t row) const;
  // Covers the quantizer's dimension and seed, the precision and the integers: equal hashes mean equal decoded rows.
  [[nodiscard]] std::uint64_t compute_hash(std::size_t row) const;

  // Both throw kInvalidArgument if `source` is from another quantizer. `source` must be another object.
  void append_row(const QuantizedRows& source, std::size_t row);
  void append_rows(const QuantizedRows& source);
  // Like append_rows for each block, but allocates once and no more than needed.
  void append_blocks(std::span<const QuantizedRows> blocks);
  // Like append_row for each row, but allocates once and overlaps the cache misses.
  void append_scattered_rows(std::span<const RowReference> rows);

  // Fixed-width integers, independent of any anchors. parse throws kInvalidArgument if `bytes` is malformed.
  [[nodiscard]] std::string serialize() const;
  static QuantizedRows parse(std::string_view bytes, std::size_t dimension);
  // Holds for any values and steps: 7 bytes a value. Rows within 2^16 steps of the origin take at most 3.
  static std::size_t get_max_serialized_size(std::size_t row_count, std::size_t dimension);

  // The codecs' access to a row. `points` is its trellis path, and `offsets` are the codes of row_lattice.h, or an
  // exact row's bits. Each has `dimension` values; an exact row has no points, and empty `offsets` mean zeros.
  void append_integers(RowPrecision precision, std::span<const std::int32_t> points,
                       std::span<const std::int32_t> offsets);
  void remove_last_row();
  [[nodiscard]] bool has_offsets(std::size_t row) const;
  void read_points(std::size_t row, std::span<std::int32_t> points) const;
  void read_offsets(std::size_t row, std::span<std::int32_t> offsets) const;

  // Throws kInvalidArgument if there are rows, and they are from a quantizer with other parameters.
  void check_quantizer(std::size_t dimension, std::uint64_t seed) const;

  bool operator==(const QuantizedRows&) const = default;

 private:
  [[nodiscard]] std::string_view get_record(std::size_t row) const;
  void adopt_quantizer(const QuantizedRows& source);

  std::size_t dimension_ = 0;
  std::uint64_t seed_ = 0;
  std::string records_;
  std::vector<std::size_t> record_starts_;
};

}  // namespace coreset
