#include <Eigen/Cholesky>
#include <Eigen/Core>
#include <numeric>

#include "base/parallel.h"
#include "codec/logarithmic_code.h"
#include "codec/row_coder.h"
#include "codec/row_lattice.h"
#include "codec/row_origins.h"

namespace coreset {
namespace {

// Bounds the multiply-adds for one covariance, and so the sample beyond 591 dimensions.
constexpr std::size_t kMaxProductCount = std::size_t{1} << 33;
// With n rows for each of its d dimensions, a covariance's sampling error costs about 0.36 * d / n bits a row.
constexpr std::size_t kMinRowsPerMixtureDimension = 8;
constexpr std::size_t kMixtureIterationCount = 6;
// Added to the variances, which have a mean of 1, so that float32 sums stay positive definite.
constexpr double kRidge = 2e-5;

// The lower triangle of the sum of rows' outer products.
struct Scatter {
  Eigen::MatrixXf sums;
  std::size_t row_count = 0;
};

// A model, and the bits that it saves on a row outside the sample.
struct Candidate {
  std::string model;
  double saved_bits = 0;
};

// Returns the rotated residuals, each scaled to a mean square of 1.
Matrix compute_residuals(const RowAnchors& anchors, const QuantizedRows& rows, std::span<const std::uint32_t> labels,
                         std::span<const std::size_t> row_indexes) {
  Matrix residuals(row_indexes.size(), rows.get_dimension());
  run_parallel_blocks(row_indexes.size(), 16 * kTileLaneCount, [&](std::size_t begin, std::size_t end) {
    PointTileLoader loader(anchors);
    for (std::size_t first = begin; first < end; first += kTileLaneCount) {
      PointTile& tile =
          loader.load_rows(rows, labels, row_indexes.subspan(first, std::min(kTileLaneCount, end - first)));
      TileColumn<float> factors = choose_predictors(std::array<RowPredictor, 1>{}, tile.residuals).costs;
      for (float& factor : factors) factor = factor > 0 ? 1 / std::sqrt(factor) : 0;
      for (TileColumn<float>& column : tile.residuals) {
        for (std::size_t lane = 0; lane < kTileLaneCount; ++lane) column[lane] *= factors[lane];
      }
      store_tile(tile.residuals, tile.row_count, residuals.get_row(first).data());
    }
  });
  return residuals;
}

// Returns one scatter per class, of which there are kMaxCovarianceCount.
std::vector<Scatter> compute_scatters(MatrixView residuals, std::span<const std::uint8_t> classes) {
  constexpr Eigen::Index kBatchRowCount = 256;
  const auto dimension = static_cast<Eigen::Index>(residuals.dimension);
  std::vector<Scatter> scatters(kMaxCovarianceCount);
  run_parallel(scatters.size(), [&](std::size_t class_index) {
    Scatter& scatter = scatters[class_index];
    scatter.sums.setZero(dimension, dimension);
    Eigen::MatrixXf batch(dimension, kBatchRowCount);
    for (std::size_t row = 0; row < residuals.row_count;) {
      Eigen::Index count = 0;
      for (; row < residuals.row_count && count < kBatchRowCount; ++row) {
        if (classes[row] == class_index) std::ranges::copy(residuals.get_row(row), batch.col(count++).data());
      }
      if (count > 0) scatter.sums.selfadjointView<Eigen::Lower>().rankUpdate(batch.leftCols(count));
      scatter.row_count += count;
    }
  });
  return scatters;
}

Scatter add_scatters(Scatter left, const Scatter& right) {
  left.sums += right.sums;
  left.row_count += right.row_count;
  return left;
}

// Quantizes a covariance that `planned_row_count` rows will use.
CovarianceCodes encode_covariance(const Scatter& scatter, double planned_row_count) {
  const Eigen::Index dimension = scatter.sums.rows();
  // The prior is isotropic. Its weight vanishes quickly with the row count, since it costs most on rows of low rank.
  const double row_count = static_cast<double>(scatter.row_count) + 1;
  const double shape = static_cast<double>(dimension) / row_count;
  Eigen::MatrixXd covariance = scatter.sums.cast<double>() / row_count;
  covariance.diagonal().array() += kRidge + 0.25 * shape * shape;
  const Eigen::LLT<Eigen::Ref<Eigen::MatrixXd>> cholesky(covariance);
  if (cholesky.info() != Eigen::Success) covariance.setIdentity();

  // Row i of the factor's inverse maps a residual to column i's innovation over its deviation.
  Eigen::MatrixXd inverse = Eigen::MatrixXd::Identity(dimension, dimension);
  run_parallel_blocks(dimension, 64, [&](Eigen::Index begin, Eigen::Index end) {
    const Eigen::Index size = dimension - begin;
    covariance.bottomRightCorner(size, size)
        .triangularView<Eigen::Lower>()
        .solveInPlace(inverse.block(begin, begin, size, end - begin));
  });

  const auto round_code = [](double value, double max_magnitude) {
    return static_cast<std::int32_t>(std::clamp(std::floor(value + 0.5), -max_magnitude, max_magnitude));
  };
  // A step of sqrt(12 / n) deviations minimizes the size of the coefficients plus that of n rows.
  const double precision =
      CovarianceCodes::kCodesPerOctave * estimate_log2(std::clamp(planned_row_count / 12, 1.0, 0x1p16));
  CovarianceCodes codes{.coefficient_precision = static_cast<std::uint8_t>(precision)};
  for (Eigen::Index column = 0; column < dimension; ++column) {
    const double deviation = covariance(column, column);
    codes.variances.push_back(
        round_code(2 * CovarianceCodes::kCodesPerOctave * estimate_log2(deviation), CovarianceCodes::kMaxVarianceCode));
    const double factor = -deviation / codes.get_coefficient_step(column);
    for (Eigen::Index source = 0; source < column; ++source) {
      codes.coefficients.push_back(round_code(factor * inverse(column, source), CovarianceCodes::kMaxCoefficientCode));
    }
  }
  return codes;
}

std::vector<CovarianceCodes> encode_covariances(std::span<const Scatter> scatters, double planned_row_count) {
  std::vector<CovarianceCodes> covariances(scatters.size());
  run_parallel(scatters.size(), [&](std::size_t index) {
    covariances[index] = encode_covariance(scatters[index], planned_row_count / static_cast<double>(scatters.size()));
  });
  return covariances;
}

// Sets each row's best covariance, and returns the mean bits that they save over the isotropic predictor.
double classify_rows(std::span<const CovarianceCodes> covariances, MatrixView residuals,
                     std::span<std::uint8_t> classes) {
  const std::vector<RowPredictor> predictors(covariances.begin(), covariances.end());
  std::vector<double> log_costs(residuals.row_count);
  run_parallel_blocks(residuals.row_count, kTileLaneCount, [&](std::size_t begin, std::size_t end) {
    RowTile<float> tile(residuals.dimension);
    load_tile(residuals.get_row(begin).data(), end - begin, tile);
    const PredictorChoices choices = choose_predictors(predictors, tile);
    for (std::size_t row = begin; row < end; ++row) {
      classes[row] = choices.predictors[row - begin];
      log_costs[row] = estimate_log2(std::clamp<double>(choices.costs[row - begin], kRidge, 1));
    }
  });
  const double sum = std::accumulate(log_costs.begin(), log_costs.end(), 0.0);
  return -0.5 * static_cast<double>(residuals.dimension) * sum / static_cast<double>(residuals.row_count);
}

Candidate evaluate_model(std::span<const Scatter> scatters, MatrixView held_out, double planned_row_count) {
  const std::vector<CovarianceCodes> covariances = encode_covariances(scatters, planned_row_count);
  std::vector<std::uint8_t> classes(held_out.row_count);
  const double mode_bits = estimate_log2(static_cast<double>(scatters.size() + 1));
  return {serialize_row_model(covariances), classify_rows(covariances, held_out, classes) - mode_bits};
}

// Hard expectation-maximization. The covariances of each half of the rows classify the other half, because a row
// prefers any covariance that it is part of.
class MixtureFit {
 public:
  MixtureFit(MatrixView residuals, std::vector<std::uint8_t> classes)
      : residuals_(residuals), classes_(std::move(classes)) {
    for (std::size_t half = 0; half < 2; ++half) scatters_[half] = compute_scatters(get_rows(half), get_classes(half));
  }

  void reclassify_half(std::size_t half, double planned_row_count) {
    classify_rows(encode_covariances(scatters_[1 - half], planned_row_count), get_rows(half), get_classes(half));
    scatters_[half] = compute_scatters(get_rows(half), get_classes(half));
  }

  [[nodiscard]] std::vector<Scatter> sum_halves() const {
    std::vector<Scatter> sums(kMaxCovarianceCount);
    std::ranges::transform(scatters_[0], scatters_[1], sums.begin(), add_scatters);
    return sums;
  }

  [[nodiscard]] Scatter sum_classes() const {
    return std::ranges::fold_left(scatters_[1], *std::ranges::fold_left_first(scatters_[0], add_scatters),
                                  add_scatters);
  }

 private:
  [[nodiscard]] MatrixView get_rows(std::size_t half) const {
    return residuals_.slice_rows(half * (residuals_.row_count / 2), residuals_.row_count / 2);
  }
  std::span<std::uint8_t> get_classes(std::size_t half) {
    return std::span(classes_).subspan(half * (residuals_.row_count / 2), residuals_.row_count / 2);
  }

  MatrixView residuals_;
  std::vector<std::uint8_t> classes_;
  std::array<std::vector<Scatter>, 2> scatters_;
};

// Splits the rows at the medians of three projections of their anchors, since nearby clusters have similar shapes.
std::vector<std::uint8_t> initialize_classes(const RowAnchors& anchors, std::span<const std::uint32_t> labels,
                                             std::span<const std::size_t> row_indexes) {
  const Float64Matrix projections = anchors.project_anchors(std::countr_zero(kMaxCovarianceCount));
  std::vector<std::pair<double, std::size_t>> keys(row_indexes.size());
  for (std::size_t index = 0; index < keys.size(); ++index) keys[index].second = index;
  for (std::size_t level = 0, group_count = 1; group_count < kMaxCovarianceCount; ++level, group_count *= 2) {
    for (auto& [projection, index] : keys) projection = projections.get_row(labels[row_indexes[index]])[level];
    const auto get_boundary = [&](std::size_t half) { return keys.data() + half * keys.size() / (2 * group_count); };
    for (std::size_t group = 0; group < group_count; ++group) {
      std::nth_element(get_boundary(2 * group), get_boundary(2 * group + 1), get_boundary(2 * group + 2));
    }
  }
  std::vector<std::uint8_t> classes(keys.size());
  for (std::size_t rank = 0; rank < keys.size(); ++rank) {
    classes[keys[rank].second] = static_cast<std::uint8_t>(((rank + 1) * kMaxCovarianceCount - 1) / keys.size());
  }
  return classes;
}

// Returns rows that are not exact, in random order.
std::vector<std::size_t> draw_training_rows(const QuantizedRows& sample) {
  std::vector<std::size_t> row_indexes;
  for (std::size_t row = 0; row < sample.get_row_count(); ++row) {
    if (!sample.get_precision(row).is_exact()) row_indexes.push_back(row);
  }
  RandomStream({sample.get_seed(), row_indexes.size()}).shuffle(std::span(row_indexes));
  const std::size_t product_count = 1 + sample.get_dimension() * sample.get_dimension() / 2;
  row_indexes.resize(std::min({row_indexes.size(), kMaxTrainingRowCount, kMaxProductCount / product_count}));
  return row_indexes;
}

}  // namespace

std::string train_row_model(const RowQuantizer& quantizer, const QuantizedRows& sample,
                            std::span<const std::uint32_t> labels, RowView anchors, std::uint64_t planned_row_count) {
  const std::size_t dimension = quantizer.get_dimension();
  sample.check_quantizer(dimension, quantizer.get_seed());
  const std::vector<std::size_t> row_indexes = draw_training_rows(sample);
  const std::size_t held_out_count = std::max(kTileLaneCount, row_indexes.size() / 32);
  if (get_max_covariance_count(dimension) == 0 || row_indexes.size() < held_out_count + 2 * dimension) return {};

  const RowAnchors row_anchors(quantizer, anchors);
  row_anchors.check_labels(labels, sample.get_row_count());
  const Matrix residuals = compute_residuals(row_anchors, sample, labels, row_indexes);
  const MatrixView training = residuals.get_view().slice_rows(0, row_indexes.size() - held_out_count);
  const MatrixView held_out = residuals.get_view().slice_rows(training.row_count, held_out_count);
  const auto row_count = static_cast<double>(planned_row_count);

  MixtureFit fit(training, initialize_classes(row_anchors, labels, row_indexes));
  std::vector<Candidate> candidates{{}, evaluate_model(std::array{fit.sum_classes()}, held_out, row_count)};
  if (get_max_covariance_count(dimension) > 1 &&
      training.row_count >= kMaxCovarianceCount * kMinRowsPerMixtureDimension * dimension) {
    for (std::size_t iteration = 0; iteration < kMixtureIterationCount; ++iteration) {
      fit.reclassify_half(iteration % 2, row_count);
    }
    candidates.push_back(evaluate_model(fit.sum_halves(), held_out, row_count));
  }
  return std::ranges::min_element(candidates, {},
                                  [&](const Candidate& candidate) {
                                    return 8 * static_cast<double>(candidate.model.size()) -
                                           candidate.saved_bits * row_count;
                                  })
      ->model;
}

}  // namespace coreset
