#include <cmath>
#include <numeric>
#include <vector>

#include "base/hash.h"
#include "base/parallel.h"
#include "codec/direction_codec.h"
#include "codec/direction_format.h"
#include "codec/entropy_coder.h"
#include "codec/lost_signal.h"
#include "codec/trellis_quantizer.h"

namespace coreset {
namespace {

constexpr std::size_t kCalibrationValueCount = 1 << 17;
constexpr int kPenaltyRoundCount = 7;
constexpr int kMaxSearchRoundCount = 8;
// The squared error, in squared steps, that the search accepts to save one bit.
constexpr double kPenaltyPerBit = 0.4;
// A coordinate's variance is restored by amplification up to this multiple of the least-squares gain, and the rest by
// noise: amplifying rare non-zero levels further would give a heavy-tailed distribution.
constexpr double kMaxGainRatio = 1.5;
// The step is at most this multiple of the step for isotropic rows. Rows of low rank would otherwise spend the whole
// distortion on few directions, and the error on tied centers follows the noise per direction.
constexpr double kMaxStepRatio = 1.1;
constexpr double kMaxLevel = 32000;

using Symbols = Buffer<Lanes<std::int16_t>>;

// Sums over rows, for one coordinate.
struct Moments {
  double value_square = 0;
  double product = 0;
  double level_square = 0;

  // Returns the factor from level to decoded value.
  [[nodiscard]] double compute_gain() const {
    if (product <= 0) return 0;
    return std::min(std::sqrt(value_square / level_square), kMaxGainRatio * product / level_square);
  }
};

struct Statistics {
  std::vector<Moments> moments;
  std::vector<TokenHistogram> histograms;  // By 2 * class + quantizer.

  void add_statistics(const Statistics& other) {
    for (std::size_t index = 0; index < moments.size(); ++index) {
      moments[index].value_square += other.moments[index].value_square;
      moments[index].product += other.moments[index].product;
      moments[index].level_square += other.moments[index].level_square;
    }
    for (std::size_t index = 0; index < histograms.size(); ++index) {
      histograms[index].add_histogram(other.histograms[index]);
    }
  }

  [[nodiscard]] double compute_distortion() const {
    double error = 0;
    double total = 0;
    for (const Moments& coordinate : moments) {
      error += 2 * (coordinate.value_square - coordinate.compute_gain() * coordinate.product);
      total += coordinate.value_square;
    }
    return std::max(error / total, 1e-9);
  }
};

double sum_lanes(const Lanes<float>& lanes) { return std::accumulate(lanes.begin(), lanes.end(), 0.0); }

bool has_only_direct_tokens(std::span<const std::int16_t> symbols) {
  std::uint32_t bits = 0;
  for (const std::int32_t symbol : symbols) bits |= encode_zigzag(symbol >> 1);
  return bits < kDirectTokenCount;
}

void append_deltas(std::vector<std::int32_t> codes, std::string& bytes) {
  std::adjacent_difference(codes.begin(), codes.end(), codes.begin());
  append_integers(codes, bytes);
}

std::int32_t encode_amplitude(double amplitude) {
  return std::clamp(AmplitudeCode::encode_nearest(amplitude) - kAmplitudeOrigin, 0, kMaxAmplitudeCode);
}

class DirectionEncoder {
 public:
  DirectionEncoder(const DirectionSource& source, DirectionShape shape, const ReflectorBasis& basis)
      : source_(source), shape_(shape), basis_(basis) {}

  // Fits the classes, the penalties and the step on evenly spaced rows.
  void calibrate_step(const DirectionPrecision& precision) {
    const std::size_t sample_size =
        std::min(shape_.row_count, std::clamp<std::size_t>(kCalibrationValueCount / shape_.dimension, 512, 4096));
    std::vector<Tile> tiles((sample_size + kTileRowCount - 1) / kTileRowCount, Tile(shape_.dimension));
    const auto get_tile_size = [&](std::size_t tile) {
      return std::min(kTileRowCount, sample_size - tile * kTileRowCount);
    };
    run_parallel(tiles.size(), [&](std::size_t tile) {
      load_tile(tile * kTileRowCount, get_tile_size(tile), sample_size, tiles[tile]);
    });
    select_classes(tiles, sample_size);

    const double isotropic_step = 1.9 * std::sqrt(precision.relative_distortion);
    const double min_step = std::sqrt(static_cast<double>(shape_.dimension)) / kMaxLevel;
    const double max_step = std::max(kMaxStepRatio * isotropic_step, min_step);
    step_ = std::max(isotropic_step, min_step);
    std::vector<Symbols> symbols(tiles.size(), Symbols(shape_.dimension));
    const auto measure_statistics = [&] {
      return collect_statistics(tiles.size(), 2, [&](std::size_t tile, Worker& worker) {
        worker.quantize_tile(tiles[tile], get_tile_size(tile), symbols[tile]);
      });
    };
    // Returns the least ratio of a limit to its measured value.
    const auto compute_headroom = [&](const Statistics& statistics) {
      const double lost_share = sum_lost_signal(tiles, symbols, statistics, precision.noise_share) /
                                static_cast<double>(sample_size * shape_.dimension);
      return std::min(precision.relative_distortion / statistics.compute_distortion(),
                      precision.max_lost_amplitude / std::sqrt(std::max(lost_share, 1e-12)));
    };
    // Distortion grows with about the first to second power of the step, so the exponent 5/8 converges for both.
    const auto extrapolate_step = [&](double ratio) {
      return std::clamp(step_ * std::sqrt(ratio * std::sqrt(std::sqrt(ratio))), min_step, max_step);
    };
    for (int round = 0; round < kPenaltyRoundCount; ++round) {
      const Statistics statistics = measure_statistics();
      update_penalties(statistics);
      step_ = extrapolate_step(compute_headroom(statistics));
    }

    // On discrete data, distortion is not continuous in the step, so the search keeps a bracket of measured steps.
    double fine_step = 0;
    double coarse_step = 0;
    for (int round = 0; round < kMaxSearchRoundCount; ++round) {
      const double ratio = compute_headroom(measure_statistics());
      if (ratio > 0.99 && (ratio < 1.01 || step_ == max_step)) return;
      (ratio > 1 ? fine_step : coarse_step) = step_;
      step_ = fine_step > 0 && coarse_step > 0 ? (fine_step + coarse_step) / 2 : extrapolate_step(ratio);
    }
    if (fine_step > 0) step_ = fine_step;
  }

  // Repeated calls lead to a message in which every index is 0, which takes only the overhead.
  void multiply_step(double factor) {
    step_ *= factor;
    if (step_ * step_ > static_cast<double>(shape_.dimension)) std::ranges::fill(penalties_, IndexPenalties{});
  }

  [[nodiscard]] std::string encode_message() const {
    const std::size_t dimension = shape_.dimension;
    const std::size_t tile_count = (shape_.row_count + kTileRowCount - 1) / kTileRowCount;
    const std::size_t block_tile_count = get_block_row_count(dimension) / kTileRowCount;
    std::vector<Symbols> symbols((tile_count + block_tile_count - 1) / block_tile_count);
    const auto get_tile_size = [&](std::size_t tile) {
      return std::min(kTileRowCount, shape_.row_count - tile * kTileRowCount);
    };
    const Statistics statistics =
        collect_statistics(tile_count, block_tile_count, [&](std::size_t tile, Worker& worker) {
          load_tile(tile * kTileRowCount, get_tile_size(tile), shape_.row_count, worker.tile);
          Symbols& block = symbols[tile / block_tile_count];
          block.resize(block_tile_count * dimension);
          worker.quantize_tile(worker.tile, get_tile_size(tile),
                               std::span(block).subspan(tile % block_tile_count * dimension, dimension));
        });

    std::string bytes = encode_coordinates(statistics);
    std::vector<EntropyTable> tables;
    for (const TokenHistogram& histogram : statistics.histograms) tables.emplace_back(histogram).append_to(bytes);
    std::vector<std::string> streams(symbols.size());
    run_parallel_blocks(tile_count, block_tile_count, [&](std::size_t begin, std::size_t end) {
      const std::size_t row_count = std::min(shape_.row_count, end * kTileRowCount) - begin * kTileRowCount;
      streams[begin / block_tile_count] = encode_block(symbols[begin / block_tile_count], row_count, tables);
    });
    for (const std::string& stream : streams) bytes += stream;
    return bytes;
  }

 private:
  // Quantizes one block of tiles and accumulates its statistics.
  struct Worker {
    explicit Worker(const DirectionEncoder& owner)
        : encoder(owner),
          quantizer(owner.shape_.dimension),
          tile(owner.shape_.dimension),
          sums(owner.shape_.dimension, LaneMoments{}),
          histograms(2 * owner.penalties_.size()) {}

    // Lanes from `row_count` on are zero, and add nothing to the moments of the values.
    void quantize_tile(const Tile& values, std::size_t row_count, std::span<Lanes<std::int16_t>> output) {
      quantizer.quantize_tile(values, static_cast<float>(encoder.step_), encoder.classes_, encoder.penalties_, output);
      for (std::size_t coordinate = 0; coordinate < values.size(); ++coordinate) {
        std::ranges::fill(std::span(output[coordinate]).subspan(row_count), 0);
        LaneMoments& sum = sums[coordinate];
        for (std::size_t lane = 0; lane < kTileRowCount; ++lane) {
          const float value = values[coordinate][lane];
          const auto level = static_cast<float>(get_level(output[coordinate][lane]));
          sum.value_square[lane] += value * value;
          sum.product[lane] += value * level;
          sum.level_square[lane] += level * level;
        }
        TokenHistogram* const pair = &histograms[2 * static_cast<std::size_t>(encoder.classes_[coordinate])];
        for (const std::int32_t symbol : std::span(output[coordinate]).first(row_count)) {
          pair[symbol & 1].add_value(symbol >> 1);
        }
      }
    }

    struct LaneMoments {
      Lanes<float> value_square;
      Lanes<float> product;
      Lanes<float> level_square;
    };

    const DirectionEncoder& encoder;
    TrellisQuantizer quantizer;
    Tile tile;
    Buffer<LaneMoments> sums;
    std::vector<TokenHistogram> histograms;
  };

  template <typename ProcessTile>
  [[nodiscard]] Statistics collect_statistics(std::size_t tile_count, std::size_t block_size,
                                              const ProcessTile& process_tile) const {
    std::vector<Statistics> blocks((tile_count + block_size - 1) / block_size);
    run_parallel_blocks(tile_count, block_size, [&](std::size_t begin, std::size_t end) {
      Worker worker(*this);
      for (std::size_t tile = begin; tile < end; ++tile) process_tile(tile, worker);
      Statistics& block = blocks[begin / block_size];
      block.histograms = std::move(worker.histograms);
      for (const auto& sum : worker.sums) {
        block.moments.push_back({sum_lanes(sum.value_square), sum_lanes(sum.product), sum_lanes(sum.level_square)});
      }
    });
    for (const Statistics& block : std::span(blocks).subspan(1)) blocks[0].add_statistics(block);
    return std::move(blocks[0]);
  }

  [[nodiscard]] double sum_lost_signal(std::span<const Tile> tiles, std::span<const Symbols> symbols,
                                       const Statistics& statistics, double noise_share) const {
    std::vector<float> gains(shape_.dimension);
    std::ranges::transform(statistics.moments, gains.begin(), &Moments::compute_gain);
    const QuantizedCoordinates coordinates{.classes = classes_,
                                           .gains = gains,
                                           .mean_slope = static_cast<float>(1 - statistics.compute_distortion() / 2),
                                           .noise_variance = static_cast<float>(noise_share)};
    double sum = 0;
    for (std::size_t tile = 0; tile < tiles.size(); ++tile)
      sum += estimate_lost_signal(tiles[tile], symbols[tile], coordinates);
    return sum;
  }

  // Orders the indexes by coordinate, then row, so that the decoder uses two tables at a time.
  [[nodiscard]] std::string encode_block(const Symbols& symbols, std::size_t row_count,
                                         std::span<const EntropyTable> tables) const {
    EntropyEncoder encoder;
    encoder.reserve_values(row_count * shape_.dimension);
    Buffer<std::int16_t> column(row_count + kTileRowCount);
    for (std::size_t coordinate = 0; coordinate < shape_.dimension; ++coordinate) {
      for (std::size_t tile = 0; tile * kTileRowCount < row_count; ++tile) {
        std::ranges::copy(symbols[tile * shape_.dimension + coordinate], &column[tile * kTileRowCount]);
      }
      const std::span<const std::int16_t> row_symbols = std::span(column).first(row_count);
      const EntropyTable* const pair = &tables[2 * static_cast<std::size_t>(classes_[coordinate])];
      if (!has_only_direct_tokens(row_symbols)) {
        for (const std::int32_t symbol : row_symbols) encoder.write_value(symbol >> 1, pair[symbol & 1]);
        continue;
      }
      const std::span<EntropyTable::Interval> intervals = encoder.append_intervals(row_count);
      for (std::size_t row = 0; row < row_count; ++row) {
        intervals[row] = pair[row_symbols[row] & 1].get_interval(encode_zigzag(row_symbols[row] >> 1));
      }
    }
    std::string bytes;
    encoder.append_to(bytes);
    return bytes;
  }

  // Loads `row_count` rows, from index `first` on, of `sample_size` evenly spaced rows, and transforms them.
  void load_tile(std::size_t first, std::size_t row_count, std::size_t sample_size, Tile& tile) const {
    if (row_count < kTileRowCount) std::ranges::fill(tile, Lanes<float>{});
    std::vector<float> direction(tile.size());
    for (std::size_t lane = 0; lane < row_count; ++lane) {
      source_((first + lane) * shape_.row_count / sample_size, direction);
      for (std::size_t index = 0; index < direction.size(); ++index) tile[index][lane] = direction[index];
    }
    basis_.transform_tile(tile);
  }

  // Groups coordinates by half octave of variance, and numbers the groups that occur.
  void select_classes(std::span<const Tile> tiles, std::size_t sample_size) {
    std::array<std::int32_t, kMaxClassCount> class_by_group{};
    class_by_group.fill(-1);
    std::int32_t class_count = 0;
    for (std::size_t coordinate = 0; coordinate < shape_.dimension; ++coordinate) {
      Lanes<float> sums{};
      for (const Tile& tile : tiles) {
        const Lanes<float>& values = tile[coordinate];
        for (std::size_t lane = 0; lane < kTileRowCount; ++lane) sums[lane] += values[lane] * values[lane];
      }
      const double variance = std::max(sum_lanes(sums) / static_cast<double>(sample_size), 0x1p-12);
      const auto group =
          std::min<std::size_t>(static_cast<std::size_t>(2 * estimate_log2(variance) + 24.5), kMaxClassCount - 1);
      if (class_by_group[group] < 0) class_by_group[group] = class_count++;
      classes_.push_back(class_by_group[group]);
    }
    penalties_.resize(static_cast<std::size_t>(class_count));
  }

  void update_penalties(const Statistics& statistics) {
    for (std::size_t table = 0; table < statistics.histograms.size(); ++table) {
      const auto& counts = statistics.histograms[table].counts;
      const auto total = static_cast<double>(std::accumulate(counts.begin(), counts.end(), std::uint64_t{1}));
      for (std::size_t magnitude = 0; magnitude < kPenaltyCount; ++magnitude) {
        const std::uint64_t count = counts[2 * magnitude] + counts[magnitude == 0 ? 0 : 2 * magnitude - 1];
        const double probability = std::max(static_cast<double>(count + 1) / 2 / total, 1.0 / kProbabilityScale);
        penalties_[table / 2][table % 2][magnitude] = static_cast<float>(-kPenaltyPerBit * estimate_log2(probability));
      }
    }
  }

  [[nodiscard]] std::string encode_coordinates(const Statistics& statistics) const {
    std::vector<std::int32_t> gain_codes;
    std::vector<std::int32_t> noise_codes;
    for (const Moments& moments : statistics.moments) {
      const double gain = moments.compute_gain();
      const double missing = moments.value_square - gain * gain * moments.level_square;
      const bool needs_noise = missing > 0.001 * moments.value_square;
      gain_codes.push_back(encode_amplitude(gain));
      noise_codes.push_back(needs_noise ? encode_amplitude(std::sqrt(missing / static_cast<double>(shape_.row_count)))
                                        : 0);
    }
    std::string bytes;
    append_deltas(classes_, bytes);
    append_deltas(std::move(gain_codes), bytes);
    append_deltas(std::move(noise_codes), bytes);
    append_value(bytes, compute_checksum(statistics.moments));  // Seeds the noise.
    return bytes;
  }

  const DirectionSource& source_;
  DirectionShape shape_;
  const ReflectorBasis& basis_;
  std::vector<std::int32_t> classes_;
  std::vector<IndexPenalties> penalties_;  // By class.
  double step_ = 0;
};

}  // namespace

std::string encode_directions(const DirectionSource& source, DirectionShape shape, const ReflectorBasis& basis,
                              const DirectionPrecision& precision, std::size_t max_size_bytes) {
  if (shape.row_count == 0) return {};
  DirectionEncoder encoder(source, shape, basis);
  encoder.calibrate_step(precision);
  std::string bytes = encoder.encode_message();
  for (double increase = 0.04; bytes.size() > max_size_bytes; increase *= 2) {
    if (increase > 1e6) {
      throw Error(ErrorCode::kInternal, "cannot encode directions: size_bytes={}, expected at most {}", bytes.size(),
                  max_size_bytes);
    }
    encoder.multiply_step(1 + increase);
    bytes = encoder.encode_message();
  }
  return bytes;
}

double get_direction_bits_per_value(double relative_distortion) {
  const double correlation = 1 - relative_distortion / 2;
  return 0.1 - estimate_log2(1 - correlation * correlation) / 2;
}

std::size_t get_direction_overhead_size(DirectionShape shape) {
  const std::size_t block_count = shape.row_count / get_block_row_count(shape.dimension) + 1;
  const std::size_t table_count = 2 * std::min<std::size_t>(shape.dimension, kMaxClassCount);
  return 3 * kIntegersOverheadBytes + 8 + 5 * shape.dimension + 24 * table_count +
         block_count * EntropyEncoder::kOverheadBytes;
}

}  // namespace coreset
