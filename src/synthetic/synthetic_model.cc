#include "synthetic/synthetic_model.h"

#include <array>
#include <cmath>
#include <numeric>

#include "codec/logarithmic_code.h"
#include "kernels/distance_lanes.h"

namespace coreset {
namespace {

enum StreamId : std::uint8_t { kClusters = 1, kFamilies, kTemplates };

constexpr double kOutlierCostShare = 0.4;
constexpr float kOverlappingShare = 0.4F;
constexpr std::uint64_t kClustersPerSharedFamily = 8;  // Times kOverlappingShare: 3.2 members on average.
constexpr std::size_t kRegionalClusterPeriod = 4;
constexpr std::uint64_t kTemplateCount = 1024;
constexpr std::size_t kEmbeddingClustersPerCenter = 2;
constexpr float kEmbeddingCenterScale = 0.7F;  // The noise has 1.
constexpr double kEmbeddingVarianceExponent = -0.8;
// E[r^2] for the radial factor r = 0.75 + u^4 of make_member_recipe, with u uniform on [0, 1].
constexpr double kMeanSquaredRadialFactor = 0.75 * 0.75 + 1.5 / 5 + 1.0 / 9;

// Returns the 12-bit field `field_index` (0 to 4) of `bits`, as a value that is uniform on (0, 1).
float extract_uniform(std::uint64_t bits, int field_index) {
  return (static_cast<float>((bits >> (12 * field_index)) & 0xfff) + 0.5F) * 0x1p-12F;
}

bool is_regional_cluster(std::size_t cluster_index) {
  return cluster_index % kRegionalClusterPeriod == kRegionalClusterPeriod - 1;
}

// The expected squared distance from the center, per coordinate.
double compute_variance(const RowRecipe& recipe) {
  return kMeanSquaredCoordinateScale * recipe.noise_scale * recipe.noise_scale +
         double{recipe.axis_scale} * recipe.axis_scale;
}

void normalize_row(std::span<float> row) {
  const float sum = sum_terms(row.size(), [&](std::size_t index, std::size_t count, __m256 sums) {
    const __m256 values = load_lanes(&row[index], count);
    return _mm256_fmadd_ps(values, values, sums);
  });
  const float factor = sum > 0 ? 1 / std::sqrt(sum) : 0;
  for (float& value : row) value *= factor;
}

}  // namespace

SyntheticModel::SyntheticModel(const SyntheticParameters& parameters)
    : parameters_(parameters),
      cluster_stream_{parameters.seed, kClusters},
      family_stream_{parameters.seed, kFamilies},
      template_stream_{parameters.seed, kTemplates},
      shared_family_count_(std::max<std::uint64_t>(1, parameters.k / kClustersPerSharedFamily)),
      spectrum_(parameters.dimension + kSpectrumPadding),
      rotation_(parameters.dimension, parameters.seed) {
  const auto dimension = static_cast<double>(parameters.dimension);
  const auto get_variance = [&](std::size_t column) {
    const auto position = static_cast<double>(column);
    return parameters.has_embeddings ? estimate_exp2(kEmbeddingVarianceExponent * estimate_log2(position + 1))
                                     : 1 / (1 + 3 * position / dimension);
  };
  // Embeddings have an expected squared norm of 1.
  const double scaled_total =
      parameters.has_embeddings ? 1 / (1.0 + kEmbeddingCenterScale * kEmbeddingCenterScale) : dimension;
  double total_variance = 0;
  for (std::size_t column = 0; column < parameters.dimension; ++column) total_variance += get_variance(column);
  for (std::size_t column = 0; column < parameters.dimension; ++column) {
    spectrum_[column] = static_cast<float>(std::sqrt(get_variance(column) * scaled_total / total_variance));
  }
}

std::vector<double> SyntheticModel::compute_cluster_weights(std::size_t region_index) const {
  const std::size_t region_count = parameters_.region_shares.size();
  std::vector<double> weights(parameters_.k * (parameters_.has_embeddings ? kEmbeddingClustersPerCenter : 1));
  for (std::size_t cluster = 0; cluster < weights.size(); ++cluster) {
    weights[cluster] = 1 / static_cast<double>(cluster + 1);
    if (!parameters_.has_embeddings && is_regional_cluster(cluster)) {
      const bool is_present = cluster / kRegionalClusterPeriod % region_count == region_index;
      weights[cluster] *= is_present ? static_cast<double>(region_count) : 0;
    }
  }
  return weights;
}

float SyntheticModel::compute_outlier_scale(std::uint64_t outlier_count) const {
  const std::vector<double>& shares = parameters_.region_shares;
  double member_variance = 0;
  for (std::size_t region = 0; region < shares.size(); ++region) {
    const std::vector<double> weights = compute_cluster_weights(region);
    const double share = shares[region] / std::accumulate(shares.begin(), shares.end(), 0.0) /
                         std::accumulate(weights.begin(), weights.end(), 0.0);
    for (std::size_t cluster = 0; cluster < weights.size(); ++cluster) {
      member_variance += share * weights[cluster] * compute_variance(describe_cluster(cluster));
    }
  }
  double duplicate_variance = 0;
  constexpr int kQuantileCount = 1024;
  for (int quantile = 0; quantile < kQuantileCount; ++quantile) {
    duplicate_variance += compute_variance(make_duplicate_recipe((quantile + 0.5) / kQuantileCount)) / kQuantileCount;
  }
  const double inlier_cost = static_cast<double>(parameters_.row_count - outlier_count) *
                             ((1 - get_duplicate_probability()) * kMeanSquaredRadialFactor * member_variance +
                              get_duplicate_probability() * duplicate_variance);
  const double outlier_cost = inlier_cost * kOutlierCostShare / (1 - kOutlierCostShare);
  return static_cast<float>(std::sqrt(outlier_cost / static_cast<double>(outlier_count)));
}

RowRecipe SyntheticModel::describe_cluster(std::size_t cluster_index) const {
  const std::uint64_t cluster = cluster_stream_.get_bits_at(cluster_index);
  if (parameters_.has_embeddings)
    return {.family_key = cluster, .family_scale = kEmbeddingCenterScale, .noise_scale = 1};
  // Overlapping clusters share a family center and lie within about one radius of it. Others are a family of one.
  const bool is_overlapping = extract_uniform(cluster, 0) < kOverlappingShare;
  const std::uint64_t shared_family = ((mix_bits(cluster) >> 32) * shared_family_count_) >> 32;
  // An array instead of a branch, which would be mispredicted.
  const std::array family_indexes{shared_family_count_ + cluster_index, shared_family};
  const std::uint64_t family = family_stream_.get_bits_at(family_indexes[static_cast<std::size_t>(is_overlapping)]);
  const float family_radius = 0.6F + extract_uniform(family, 0);
  const float radius = family_radius * (0.85F + 0.3F * extract_uniform(cluster, 1));
  const float offset = extract_uniform(cluster, 2);
  return {.family_key = family,
          .cluster_key = cluster,
          .family_scale = 1 + 1.5F * extract_uniform(family, 1),
          .offset_scale = family_radius * (0.1F + 0.9F * offset * offset),
          .axis_scale = radius * 0.5F * extract_uniform(cluster, 3),
          .noise_scale = radius};
}

RowRecipe SyntheticModel::make_center_recipe(std::size_t cluster_index) const {
  RowRecipe recipe = describe_cluster(cluster_index);
  recipe.axis_scale = recipe.noise_scale = 0;
  return recipe;
}

RowRecipe SyntheticModel::make_member_recipe(std::size_t cluster_index, std::uint64_t noise_key) const {
  RowRecipe recipe = describe_cluster(cluster_index);
  recipe.noise_key = noise_key;
  if (parameters_.has_embeddings) return recipe;
  const float uniform = extract_uniform(noise_key, 0);
  const float radial_factor = 0.75F + (uniform * uniform) * (uniform * uniform);
  const float uniform_sum = extract_uniform(noise_key, 1) + extract_uniform(noise_key, 2) +  //
                            extract_uniform(noise_key, 3);
  recipe.noise_scale *= radial_factor;
  recipe.axis_scale *= radial_factor * (2 * uniform_sum - 3);  // Mean 0, variance 1.
  return recipe;
}

RowRecipe SyntheticModel::make_template_recipe(std::uint64_t template_index) const {
  std::size_t cluster_index = template_stream_.get_bits_at(2 * template_index) % parameters_.k;
  if (is_regional_cluster(cluster_index)) --cluster_index;  // Duplicates occur in every region.
  return make_member_recipe(cluster_index, template_stream_.get_bits_at(2 * template_index + 1));
}

RowRecipe SyntheticModel::make_duplicate_recipe(double uniform) const {
  // The first template receives 18% of the duplicates.
  return make_template_recipe(static_cast<std::uint64_t>(kTemplateCount * (uniform * uniform) * (uniform * uniform)));
}

RowRecipe SyntheticModel::make_outlier_recipe(float outlier_scale, std::uint64_t noise_key) {
  // The squared distance varies by a factor of 9, with mean 1.
  const float distance = std::sqrt(0.2F + 1.6F * extract_uniform(noise_key, 0));
  return {.family_key = noise_key, .family_scale = outlier_scale * distance};
}

void SyntheticModel::expand_rows(std::span<const RowRecipe> recipes, MutableMatrixView output) const {
  expand_recipes(recipes, spectrum_.data(), /*has_cluster_terms=*/!parameters_.has_embeddings, output);
  if (!parameters_.has_embeddings) return;
  for (std::size_t index = 0; index < recipes.size(); ++index) {
    if (recipes[index].noise_scale != 0) normalize_row(output.get_row(index));
  }
  for (std::size_t index = 0; index < recipes.size(); ++index) rotation_.rotate(output.get_row(index));
}

}  // namespace coreset
