#include "codec/point_coder.h"

#include <algorithm>
#include <cmath>

#include "codec/entropy_coder.h"
#include "codec/row_lattice.h"
#include "codec/trellis_code.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/point_coder.cc"
#include <hwy/foreach_target.h>  // IWYU pragma: keep
#include <hwy/highway.h>

#include "codec/gaussian_rans-inl.h"

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

// Predicts each column's residuals from those of the earlier columns. Every sum is in ascending column order.
class ColumnPredictions {
 public:
  HWY_INLINE ColumnPredictions(const RowPredictor& predictor, const RowTile<float>& residuals)
      : predictor_(predictor), residuals_(residuals.data()) {}

  // Must be called for consecutive columns from 0, once the residuals before `column` are set.
  HWY_INLINE const TileColumn<float>& predict_column(std::size_t column) {
    const std::size_t index = column % kBlockSize;
    const float* const coefficients = predictor_.get_block(column - index);
    if (index == 0) start_block(column, coefficients);
    std::array<Floats, kVectorCount> sums;
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      sums[vector] = hn::Load(kFloatTag, &sums_[index][vector * kVectorSize]);
    }
    for (std::size_t source = column - index; source < column; ++source) {
      const Floats coefficient = hn::Set(kFloatTag, coefficients[source * kBlockSize + index]);
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        const Floats residual = hn::Load(kFloatTag, &residuals_[source][vector * kVectorSize]);
        sums[vector] = hn::MulAdd(coefficient, residual, sums[vector]);
      }
    }
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      hn::Store(sums[vector], kFloatTag, &sums_[index][vector * kVectorSize]);
    }
    return sums_[index];
  }

 private:
  static constexpr std::size_t kBlockSize = RowPredictor::kBlockSize;
  static constexpr std::size_t kGroupSize = kVectorSize / 2;  // Two accumulators a column fill half of the registers.

  // Sums the terms of the columns before `first_column`, for each column of its block.
  HWY_NOINLINE void start_block(std::size_t first_column, const float* coefficients) {
    for (std::size_t lane = 0; lane < kTileLaneCount; lane += 2 * kVectorSize) {
      for (std::size_t group = 0; group < kBlockSize; group += kGroupSize) {
        std::array<Floats, 2 * kGroupSize> sums;
#pragma GCC unroll 16
        for (std::size_t index = 0; index < 2 * kGroupSize; ++index) sums[index] = hn::Zero(kFloatTag);
        for (std::size_t source = 0; source < first_column; ++source) {
          const Floats low = hn::Load(kFloatTag, &residuals_[source][lane]);
          const Floats high = hn::Load(kFloatTag, &residuals_[source][lane + kVectorSize]);
#pragma GCC unroll 8
          for (std::size_t index = 0; index < kGroupSize; ++index) {
            const Floats coefficient = hn::Set(kFloatTag, coefficients[source * kBlockSize + group + index]);
            sums[2 * index] = hn::MulAdd(coefficient, low, sums[2 * index]);
            sums[2 * index + 1] = hn::MulAdd(coefficient, high, sums[2 * index + 1]);
          }
        }
#pragma GCC unroll 16
        for (std::size_t index = 0; index < 2 * kGroupSize; ++index) {
          hn::Store(sums[index], kFloatTag, &sums_[group + index / 2][lane + index % 2 * kVectorSize]);
        }
      }
    }
  }

  const RowPredictor& predictor_;
  const TileColumn<float>* residuals_;
  alignas(64) std::array<TileColumn<float>, kBlockSize> sums_{};
};

void sum_squared_innovations(const RowPredictor& predictor, const RowTile<float>& residuals, TileColumn<float>& costs) {
  ColumnPredictions predictions(predictor, residuals);
  std::array<Floats, kVectorCount> sums;
  for (Floats& sum : sums) sum = hn::Zero(kFloatTag);
  for (std::size_t column = 0; column < residuals.size(); ++column) {
    alignas(64) static constexpr TileColumn<float> kZeros{};
    const TileColumn<float>& prediction = predictor.is_isotropic() ? kZeros : predictions.predict_column(column);
    const Floats weight = hn::Set(kFloatTag, predictor.is_isotropic() ? 1 : 1 / predictor.variances[column]);
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      const std::size_t lane = vector * kVectorSize;
      const Floats innovation = hn::Load(kFloatTag, &residuals[column][lane]) - hn::Load(kFloatTag, &prediction[lane]);
      sums[vector] = hn::MulAdd(innovation * weight, innovation, sums[vector]);
    }
  }
  for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
    hn::StoreU(sums[vector], kFloatTag, &costs[vector * kVectorSize]);
  }
}

using TileSpreads = std::array<Spread, kVectorCount>;

HWY_INLINE void compute_spreads(const TileColumn<float>& row_variances, float column_variance, TileSpreads& spreads) {
  for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
    const Floats variance = hn::LoadU(kFloatTag, &row_variances[vector * kVectorSize]);
    spreads[vector] = compute_spread(variance * hn::Set(kFloatTag, column_variance));
  }
}

// Points of one parity are 2 apart, so the coded value is point / 2.
HWY_INLINE Floats compute_value_mean(Floats point_mean, Integers parity) {
  return (point_mean - hn::ConvertTo(kFloatTag, parity)) * hn::Set(kFloatTag, 0.5F);
}

void push_points(const RowPredictor& predictor, const TileColumn<float>& variances, PointTile& tile,
                 PointStream& stream) {
  const std::span means(tile.origins);
  const std::span points(tile.points);
  const bool is_isotropic = predictor.is_isotropic();
  ColumnPredictions predictions(predictor, tile.residuals);
  for (std::size_t column = 0; column < means.size() && !is_isotropic; ++column) {
    const TileColumn<float>& prediction = predictions.predict_column(column);
    for (std::size_t lane = 0; lane < kTileLaneCount; lane += kVectorSize) {
      hn::Store(hn::Load(kFloatTag, &means[column][lane]) + hn::Load(kFloatTag, &prediction[lane]), kFloatTag,
                &means[column][lane]);
    }
  }
  GaussianRans coder(stream, tile.row_count);
  TileSpreads spreads;
  compute_spreads(variances, 1, spreads);
  for (std::size_t column = means.size(); column-- > 0;) {
    if (!is_isotropic) compute_spreads(variances, predictor.variances[column], spreads);
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kTileLaneCount; lane += kVectorSize) {
      const Integers point = hn::Load(kIntegerTag, &points[column][lane]);
      const Floats mean = compute_value_mean(hn::Load(kFloatTag, &means[column][lane]), point & set_integers(1));
      coder.push_values(lane, hn::ShiftRight<1>(point), mean, spreads[lane / kVectorSize]);
    }
  }
  stream.word_count = coder.get_word_count();
}

void pop_points(const RowPredictor& predictor, const TileColumn<float>& variances, PointTile& tile,
                PointStream& stream) {
  const std::span origins(tile.origins);
  const std::span points(tile.points);
  const bool is_isotropic = predictor.is_isotropic();
  ColumnPredictions predictions(predictor, tile.residuals);
  GaussianRans coder(stream, tile.row_count);
  TileSpreads spreads;
  compute_spreads(variances, 1, spreads);
  // Bit i is the part of predict_parity, i columns ahead, that the decoded points determine.
  std::array<Integers, kVectorCount> syndromes;
  for (Integers& syndrome : syndromes) syndrome = hn::Zero(kIntegerTag);
  for (std::size_t column = 0; column < origins.size(); ++column) {
    const float* const prediction = is_isotropic ? nullptr : predictions.predict_column(column).data();
    if (!is_isotropic) compute_spreads(variances, predictor.variances[column], spreads);
#pragma GCC unroll 4
    for (std::size_t count = 1; count <= kVectorCount; ++count) {
      const std::size_t vector = kVectorCount - count;
      const std::size_t lane = vector * kVectorSize;
      const Floats origin = hn::Load(kFloatTag, &origins[column][lane]);
      const Floats mean = is_isotropic ? origin : origin + hn::Load(kFloatTag, prediction + lane);
      const Integers parity = syndromes[vector] & set_integers(1);
      const Integers value = coder.pop_values(lane, compute_value_mean(mean, parity), spreads[vector]);
      const Integers point = value + value + parity;
      const Integers low_terms = hn::IfThenElseZero(hn::TestBit(parity, set_integers(1)), set_integers(kHighBitTaps));
      const Integers high_terms = hn::IfThenElseZero(hn::TestBit(value, set_integers(1)), set_integers(kLowBitTaps));
      syndromes[vector] = hn::ShiftRight<1>(hn::Xor3(syndromes[vector], low_terms, high_terms));
      hn::Store(point, kIntegerTag, &points[column][lane]);
      if (!is_isotropic) hn::Store(hn::ConvertTo(kFloatTag, point) - origin, kFloatTag, &tile.residuals[column][lane]);
    }
  }
  stream.word_count = coder.get_word_count();
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(sum_squared_innovations);
HWY_EXPORT(push_points);
HWY_EXPORT(pop_points);

namespace {

using HWY_NAMESPACE::kMinRansState;

// Returns the variances of point / 2.
TileColumn<float> decode_scales(const TileColumn<std::int32_t>& scales) {
  TileColumn<float> variances;
  std::ranges::transform(scales, variances.begin(),
                         [](std::int32_t scale) { return static_cast<float>(estimate_exp2(scale / 4.0 - 2)); });
  return variances;
}

}  // namespace

void PointTile::compute_residuals() {
  for (std::size_t column = 0; column < points.size(); ++column) {
    TileColumn<float> values;
    for (std::size_t lane = 0; lane < kTileLaneCount; ++lane) {
      values[lane] = static_cast<float>(points[column][lane]) - origins[column][lane];
    }
    residuals[column] = values;
  }
}

PredictorChoices choose_predictors(std::span<const RowPredictor> predictors, const RowTile<float>& residuals) {
  PredictorChoices choices;
  choices.costs.fill(std::numeric_limits<float>::max());
  for (std::size_t predictor = 0; predictor < predictors.size(); ++predictor) {
    TileColumn<float> sums;
    HWY_DYNAMIC_DISPATCH(sum_squared_innovations)(predictors[predictor], residuals, sums);
    for (std::size_t lane = 0; lane < kTileLaneCount; ++lane) {
      const float cost = sums[lane] / static_cast<float>(residuals.size());
      if (cost < choices.costs[lane]) {
        choices.costs[lane] = cost;
        choices.predictors[lane] = static_cast<std::uint8_t>(predictor);
      }
    }
  }
  return choices;
}

PointStream::PointStream(std::size_t lane_count) : state_count(std::min(lane_count, kTileLaneCount)) {
  states.fill(kMinRansState);
}

PointStream::PointStream(std::size_t lane_count, std::size_t value_count, ByteReader& reader)
    : PointStream(lane_count) {
  reader.read_values(std::span(states).first(state_count));
  word_count = reader.read_value<std::uint32_t>();
  const std::string_view word_bytes = reader.read_bytes(word_count, sizeof(std::uint16_t));
  words.resize(word_count + kTileLaneCount);
  word_bytes.copy(reinterpret_cast<char*>(words.data()), word_bytes.size());
  const auto escape_count = reader.read_value<std::uint32_t>();
  check_argument(escape_count <= value_count, "cannot decode points: escape_count={}, expected at most {}",
                 escape_count, value_count);
  escaped_symbols = read_integers(reader, escape_count);
  low_bits = BitStack(reader);
}

void PointStream::push_tile(const RowPredictor& predictor, const TileColumn<std::int32_t>& scales, PointTile& tile) {
  const std::size_t max_word_count = word_count + (tile.points.size() + 1) * kTileLaneCount;
  if (words.size() < max_word_count) words.resize(2 * max_word_count);
  HWY_DYNAMIC_DISPATCH(push_points)(predictor, decode_scales(scales), tile, *this);
}

void PointStream::pop_tile(const RowPredictor& predictor, const TileColumn<std::int32_t>& scales, PointTile& tile) {
  HWY_DYNAMIC_DISPATCH(pop_points)(predictor, decode_scales(scales), tile, *this);
}

void PointStream::append_to(std::string& bytes) const {
  bytes.append(view_bytes(std::span(states).first(state_count)));
  append_value(bytes, static_cast<std::uint32_t>(word_count));
  bytes.append(view_bytes(std::span(words).first(word_count)));
  append_value(bytes, static_cast<std::uint32_t>(escaped_symbols.size()));
  append_integers(escaped_symbols, bytes);
  low_bits.append_to(bytes);
}

void PointStream::check_end() const {
  const bool has_initial_states = std::ranges::count(states, kMinRansState) == kTileLaneCount && low_bits.is_empty();
  check_argument(word_count == 0 && escaped_symbols.empty() && has_initial_states,
                 "cannot decode points: remaining_word_count={}, remaining_escape_count={} and has_initial_states={}, "
                 "expected 0, 0 and true",
                 word_count, escaped_symbols.size(), has_initial_states);
}

}  // namespace coreset
#endif
