#include <algorithm>
#include <bit>
#include <vector>

#include "base/parallel.h"
#include "base/random.h"
#include "codec/entropy_coder.h"
#include "codec/logarithmic_code.h"
#include "migration/version1/direction_decoder.h"

namespace coreset::version1 {
namespace {

// Coordinates of one class share a pair of entropy tables, one per quantizer.
constexpr std::int32_t kMaxClassCount = 48;

// Gains and noise amplitudes are sent relative to this code. Code 0 means zero.
using AmplitudeCode = LogarithmicCode<7>;
constexpr std::int32_t kAmplitudeOrigin = AmplitudeCode::encode_nearest(0x1p-24);
constexpr std::int32_t kMaxAmplitudeCode = AmplitudeCode::encode_nearest(0x1p16) - kAmplitudeOrigin;

// Each block of rows is one entropy-coded stream.
constexpr std::size_t get_block_row_count(std::size_t dimension) {
  return std::max<std::size_t>(8192 / dimension, 4) * kTileRowCount;
}

// The parities of a row's earlier indexes select one of two quantizers. In units of the step, quantizer 0 has the even
// levels, and quantizer 1 has the odd levels and zero.
constexpr std::uint32_t kTrellisStateCount = 64;
constexpr std::uint32_t kParityTaps = 0103;
constexpr std::uint32_t kQuantizerTaps = 0024;

// Unlike std::popcount, this vectorizes.
template <std::uint32_t kTaps>
constexpr std::uint32_t get_tap_parity(std::uint32_t bits) {
  if constexpr (kTaps == 0) {
    return 0;
  } else {
    return ((bits >> std::countr_zero(kTaps)) & 1) ^ get_tap_parity<kTaps&(kTaps - 1)>(bits);
  }
}

// A row starts in state 0. The next state is 2 * state + input bit, modulo the state count.
constexpr std::uint32_t get_quantizer(std::uint32_t state) { return get_tap_parity<kQuantizerTaps>(2 * state); }
constexpr std::uint32_t get_index_parity(std::uint32_t state, std::uint32_t input_bit) {
  return get_tap_parity<kParityTaps>(2 * state + input_bit);
}
constexpr std::uint32_t get_next_state(std::uint32_t state, std::int32_t index) {
  return (2 * state + (get_index_parity(state, 0) ^ (static_cast<std::uint32_t>(index) & 1))) % kTrellisStateCount;
}

// A symbol is 2 * index + quantizer.
constexpr std::int32_t get_level(std::int32_t symbol) {
  const std::int32_t doubled_index = symbol & ~1;
  return doubled_index - (symbol & 1) * ((doubled_index > 0 ? 1 : 0) - (doubled_index < 0 ? 1 : 0));
}

// Returns the running sums of `count` deltas, each of which must be in [0, max_value].
std::vector<std::int32_t> read_coordinate_codes(ByteReader& reader, std::size_t count, std::int32_t max_value) {
  std::vector<std::int32_t> codes = read_integers(reader, count);
  std::int64_t sum = 0;
  for (std::int32_t& code : codes) {
    sum += code;
    check_argument(sum >= 0 && sum <= max_value, "cannot decode residual rows: coordinate_code={}, expected 0 to {}",
                   sum, max_value);
    code = static_cast<std::int32_t>(sum);
  }
  return codes;
}

std::vector<float> read_amplitudes(ByteReader& reader, std::size_t count) {
  std::vector<float> amplitudes;
  for (const std::int32_t code : read_coordinate_codes(reader, count, kMaxAmplitudeCode)) {
    amplitudes.push_back(code == 0 ? 0 : static_cast<float>(AmplitudeCode::decode_value(code + kAmplitudeOrigin)));
  }
  return amplitudes;
}

struct DirectionHeader {
  DirectionHeader(ByteReader& reader, std::size_t dimension)
      : classes(read_coordinate_codes(reader, dimension, kMaxClassCount - 1)),
        gains(read_amplitudes(reader, dimension)),
        noise_amplitudes(read_amplitudes(reader, dimension)),
        noise_seed(reader.read_value<std::uint64_t>()) {
    const std::int32_t table_count = 2 * (std::ranges::max(classes) + 1);
    for (std::int32_t index = 0; index < table_count; ++index) tables.emplace_back(reader);
  }

  std::vector<std::int32_t> classes;
  std::vector<float> gains;
  std::vector<float> noise_amplitudes;
  std::uint64_t noise_seed;
  std::vector<EntropyTable> tables;
};

// Returns the levels of a block, by coordinate, then row; `stride` is the row count rounded up to whole tiles.
[[gnu::noinline]] Buffer<std::int16_t> read_levels(const DirectionHeader& header, std::size_t row_count,
                                                   std::size_t stride, EntropyDecoder decoder) {
  Buffer<std::int16_t> levels(header.classes.size() * stride);
  Buffer<std::uint32_t> states(stride, 0);
  Buffer<std::uint32_t> quantizers(stride, 0);
  Buffer<std::int16_t> indexes(stride, 0);
  for (std::size_t coordinate = 0; coordinate < header.classes.size(); ++coordinate) {
    const EntropyTable* const tables = &header.tables[2 * static_cast<std::size_t>(header.classes[coordinate])];
    for (std::size_t row = 0; row < row_count; ++row) {
      indexes[row] = static_cast<std::int16_t>(decoder.read_value(tables[quantizers[row]]));
    }
    for (std::size_t row = 0; row < stride; ++row) {
      const std::int32_t symbol = 2 * indexes[row] + static_cast<std::int32_t>(quantizers[row]);
      levels[coordinate * stride + row] = static_cast<std::int16_t>(get_level(symbol));
      states[row] = get_next_state(states[row], indexes[row]);
      quantizers[row] = get_quantizer(states[row]);
    }
  }
  decoder.check_end();
  return levels;
}

void fill_tile(const DirectionHeader& header, const std::int16_t* levels, std::size_t stride, RandomStream& random,
               Tile& tile) {
  for (std::size_t coordinate = 0; coordinate < tile.size(); ++coordinate, levels += stride) {
    const float gain = header.gains[coordinate];
    const float amplitude = header.noise_amplitudes[coordinate];
    const auto signs = static_cast<std::uint32_t>(amplitude > 0 ? random.draw_bits() : 0);
#pragma GCC unroll 1
    for (std::uint32_t lane = 0; lane < kTileRowCount; ++lane) {
      const auto noise = std::bit_cast<float>(std::bit_cast<std::uint32_t>(amplitude) | (signs >> lane << 31));
      tile[coordinate][lane] = gain * static_cast<float>(levels[lane]) + noise;
    }
  }
}

}  // namespace

void decode_directions(ByteReader& reader, DirectionShape shape, const ReflectorBasis& basis,
                       const DirectionSink& sink) {
  if (shape.row_count == 0) return;
  const DirectionHeader header(reader, shape.dimension);
  const std::size_t block_size = get_block_row_count(shape.dimension);
  std::vector<EntropyDecoder> decoders;
  for (std::size_t first = 0; first < shape.row_count; first += block_size) decoders.emplace_back(reader);
  run_parallel_blocks(shape.row_count, block_size, [&](std::size_t begin, std::size_t end) {
    const std::size_t stride = (end - begin + kTileRowCount - 1) / kTileRowCount * kTileRowCount;
    const Buffer<std::int16_t> levels = read_levels(header, end - begin, stride, decoders[begin / block_size]);
    RandomStream random({header.noise_seed, begin});
    Tile tile(shape.dimension);
    Buffer<float> direction(shape.dimension);
    for (std::size_t first = begin; first < end; first += kTileRowCount) {
      const std::size_t row_count = std::min(kTileRowCount, end - first);
      fill_tile(header, &levels[first - begin], stride, random, tile);
      basis.restore_tile(tile);
      for (std::size_t lane = 0; lane < row_count; ++lane) {
        for (std::size_t index = 0; index < direction.size(); ++index) direction[index] = tile[index][lane];
        // A row whose levels are all zero has lost its direction, but must keep its norm.
        if (std::ranges::all_of(direction, [](float value) { return value == 0; })) {
          for (float& value : direction) value = (random.draw_bits() & 1) != 0 ? 1 : -1;
        }
        sink(first + lane, direction);
      }
    }
  });
}

}  // namespace coreset::version1
