#include "codec/low_bit_codec.h"

#include "base/bytes.h"
#include "codec/bit_packing.h"
#include "codec/row_lattice.h"
#include "codec/tile_quantizer.h"
#include "codec/trellis_code.h"
#include "kernels/distance_lanes.h"

namespace coreset {
namespace {

// An estimate that needs more bits often has other offsets than its row.
constexpr std::uint8_t kMaxBitCount = 10;
constexpr double kMaxZScore = 4.75;

// Writes the nearest points to `means` that have `low_bits`. kTrellisMemory columns of zeros precede `points`.
void restore_points(const RowTile<float>& means, const RowTile<std::int32_t>& low_bits, TileColumn<std::int32_t> masks,
                    TileColumn<std::int32_t>* points) {
  for (std::size_t column = 0; column < means.size(); ++column, ++points) {
    TileColumn<std::int32_t> result;
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kTileLaneCount; ++lane) {
      const std::int32_t parity = predict_parity([&](int lag) { return points[-lag][lane]; });
      const auto mean = static_cast<std::int32_t>(std::floor(means[column][lane]));
      const std::int32_t lowest = ((mean - parity) >> 1) - (masks[lane] >> 1);
      result[lane] = 2 * (lowest + ((low_bits[column][lane] - lowest) & masks[lane])) + parity;
    }
    *points = result;
  }
}

}  // namespace

std::optional<std::uint8_t> choose_low_bit_count(const RowQuantizer& quantizer, RowPrecision precision,
                                                 double estimate_noise_cost) {
  if (precision.is_exact()) return std::nullopt;
  const double noise_cost = estimate_noise_cost + quantizer.get_noise_cost(precision);
  const double radius = kMaxZScore * std::sqrt(noise_cost / static_cast<double>(quantizer.get_dimension()));
  const double step_count = radius / compute_step(precision);
  if (!(step_count < 1 << kMaxBitCount)) return std::nullopt;
  return std::bit_width(static_cast<std::uint32_t>(step_count));
}

std::size_t get_low_bits_size(std::size_t dimension, std::span<const std::uint8_t> bit_counts) {
  std::size_t size_bytes = 0;
  for (const std::uint8_t bit_count : bit_counts) {
    check_argument(bit_count >= 1 && bit_count <= kMaxBitCount, "cannot code low bits: bit_count={}, expected 1 to {}",
                   bit_count, kMaxBitCount);
    size_bytes += sizeof(std::uint32_t) + get_packed_size(dimension, bit_count);
  }
  return size_bytes;
}

std::string encode_low_bits(const QuantizedRows& rows, std::span<const std::uint8_t> bit_counts) {
  check_argument(bit_counts.size() == rows.get_row_count(), "cannot encode low bits: {} bit counts for row_count={}",
                 bit_counts.size(), rows.get_row_count());
  std::string bytes;
  bytes.reserve(get_low_bits_size(rows.get_dimension(), bit_counts));
  std::vector<std::int32_t> points(rows.get_dimension());
  for (std::size_t row = 0; row < bit_counts.size(); ++row) {
    append_value(bytes, static_cast<std::uint32_t>(rows.compute_hash(row)));
    rows.read_points(row, points);
    for (std::int32_t& point : points) point >>= 1;
    append_packed(points, bit_counts[row], bytes);
  }
  return bytes;
}

std::vector<bool> decode_low_bits(const RowQuantizer& quantizer, std::string_view bytes,
                                  std::span<const float* const> estimates, std::span<const RowPrecision> precisions,
                                  std::span<const std::uint8_t> bit_counts, QuantizedRows& rows) {
  const std::size_t dimension = quantizer.get_dimension();
  const std::size_t expected_size = get_low_bits_size(dimension, bit_counts);
  check_argument(bytes.size() == expected_size, "cannot decode low bits: size_bytes={}, expected {}", bytes.size(),
                 expected_size);
  ByteReader reader(bytes, "low bits");
  TileQuantizer tile_quantizer(quantizer);
  BasicMatrix<std::int32_t> integers(kTileLaneCount, dimension);
  RowTile<std::int32_t> tile(dimension);
  RowTile<std::int32_t> padded_points(kTrellisMemory + dimension, TileColumn<std::int32_t>{});
  std::vector<bool> is_restored(estimates.size());
  for (std::size_t first = 0; first < estimates.size(); first += kTileLaneCount) {
    const std::size_t count = std::min(kTileLaneCount, estimates.size() - first);
    TileColumn<std::uint32_t> hashes{};
    TileColumn<std::int32_t> masks{};
    for (std::size_t lane = 0; lane < count; ++lane) {
      prefetch_values(std::span(estimates[first + lane], dimension));
      const int bit_count = bit_counts[first + lane];
      masks[lane] = (1 << bit_count) - 1;
      hashes[lane] = reader.read_value<std::uint32_t>();
      read_packed(reader.read_bytes(get_packed_size(dimension, bit_count)).begin(), bit_count, integers.get_row(lane));
    }
    load_tile(integers.get_row(0).data(), count, tile);
    restore_points(tile_quantizer.compute_inputs(estimates.subspan(first, count), precisions.subspan(first, count)),
                   tile, masks, &padded_points[kTrellisMemory]);
    std::ranges::copy(std::span(padded_points).last(dimension), tile.begin());
    store_tile(tile, count, integers.get_row(0).data());
    for (std::size_t lane = 0; lane < count; ++lane) {
      if (compute_packed_width(integers.get_row(lane)) > kMaxPointWidth) continue;
      rows.append_integers(precisions[first + lane], integers.get_row(lane), tile_quantizer.get_offsets(lane));
      is_restored[first + lane] =
          static_cast<std::uint32_t>(rows.compute_hash(rows.get_row_count() - 1)) == hashes[lane];
      if (!is_restored[first + lane]) rows.remove_last_row();
    }
  }
  return is_restored;
}

}  // namespace coreset
