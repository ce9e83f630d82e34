#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/random.h"
#include "kernels/rotation.h"
#include "synthetic/synthetic_dataset.h"
#include "synthetic/synthetic_kernel.h"

namespace coreset {

// The planted mixture. It derives each cluster from counters, so it holds no table of centers. Thread-safe.
class SyntheticModel {
 public:
  explicit SyntheticModel(const SyntheticParameters& parameters);

  [[nodiscard]] double get_duplicate_probability() const { return parameters_.has_embeddings ? 0 : 0.03; }
  // Returns the relative frequencies of the clusters in a region.
  [[nodiscard]] std::vector<double> compute_cluster_weights(std::size_t region_index) const;
  // Returns the root mean square coordinate at which `outlier_count` outliers hold 40% of the expected cost.
  [[nodiscard]] float compute_outlier_scale(std::uint64_t outlier_count) const;

  // `noise_key` must be a hash that is unique to the row.
  [[nodiscard]] RowRecipe make_center_recipe(std::size_t cluster_index) const;
  [[nodiscard]] RowRecipe make_member_recipe(std::size_t cluster_index, std::uint64_t noise_key) const;
  [[nodiscard]] RowRecipe make_duplicate_recipe(double uniform) const;
  [[nodiscard]] static RowRecipe make_outlier_recipe(float outlier_scale, std::uint64_t noise_key);

  // Writes one row per recipe. Members of embeddings get unit length, and their centers do not.
  void expand_rows(std::span<const RowRecipe> recipes, MutableMatrixView output) const;

 private:
  // Returns a recipe whose axis_scale and noise_scale are the cluster's standard deviations.
  [[nodiscard]] RowRecipe describe_cluster(std::size_t cluster_index) const;
  [[nodiscard]] RowRecipe make_template_recipe(std::uint64_t template_index) const;

  SyntheticParameters parameters_;
  RandomStream cluster_stream_;
  RandomStream family_stream_;
  RandomStream template_stream_;
  std::uint64_t shared_family_count_;
  std::vector<float> spectrum_;    // The scale of each coordinate, padded for expand_recipes.
  BasicRotation<float> rotation_;  // Of embeddings.
};

}  // namespace coreset
