#include "testbed/synthetic_source.h"

#include <array>
#include <numeric>

#include "base/error.h"
#include "testbed/synthetic_model.h"

namespace coreset {
namespace {

enum StreamId : std::uint8_t { kNoise = 16, kChoices, kSiteFactors };

// Walker's alias method: draws from a discrete distribution with one table lookup.
class AliasTable {
 public:
  explicit AliasTable(std::vector<double> weights) : entries_(weights.size()) {
    const double scale = static_cast<double>(weights.size()) / std::accumulate(weights.begin(), weights.end(), 0.0);
    std::vector<std::uint32_t> underfull;
    std::vector<std::uint32_t> overfull;
    for (std::uint32_t index = 0; index < weights.size(); ++index) {
      weights[index] *= scale;
      entries_[index].alias = index;
      (weights[index] < 1 ? underfull : overfull).push_back(index);
    }
    while (!underfull.empty() && !overfull.empty()) {
      const std::uint32_t index = underfull.back();
      const std::uint32_t donor = overfull.back();
      underfull.pop_back();
      entries_[index] = {static_cast<std::uint32_t>(weights[index] * 0x1p32), donor};
      weights[donor] -= 1 - weights[index];
      if (weights[donor] < 1) {
        overfull.pop_back();
        underfull.push_back(donor);
      }
    }
  }

  [[nodiscard]] std::uint32_t draw_index(std::uint64_t bits) const {
    const auto index = static_cast<std::uint32_t>(((bits >> 32) * entries_.size()) >> 32);
    const Entry entry = entries_[index];
    // A mask instead of a branch, which would be mispredicted on every other row.
    const std::uint32_t mask = -static_cast<std::uint32_t>(static_cast<std::uint32_t>(bits) < entry.threshold);
    return entry.alias ^ ((entry.alias ^ index) & mask);
  }

 private:
  struct Entry {
    std::uint32_t threshold = 0;
    std::uint32_t alias = 0;
  };
  std::vector<Entry> entries_;
};

// Rows whose recipes a subclass derives from their indexes.
class RecipeSource : public RowSource {
 public:
  RecipeSource(const SyntheticParameters& parameters, std::uint64_t row_count)
      : model_(parameters), row_count_(row_count), dimension_(parameters.dimension) {}

  [[nodiscard]] std::uint64_t get_row_count() const final { return row_count_; }
  [[nodiscard]] std::size_t get_dimension() const final { return dimension_; }

  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const final {
    check_argument(output.row_count == row_indexes.size() && output.dimension == dimension_,
                   "cannot generate rows: output shape=({}, {}), expected ({}, {})", output.row_count, output.dimension,
                   row_indexes.size(), dimension_);
    std::array<RowRecipe, 32> recipes;
    for (std::size_t first = 0; first < row_indexes.size(); first += recipes.size()) {
      const std::size_t count = std::min(recipes.size(), row_indexes.size() - first);
      for (std::size_t index = 0; index < count; ++index) {
        const std::uint64_t row_index = row_indexes[first + index];
        check_argument(row_index < row_count_, "cannot generate row_index={}: row_count={}", row_index, row_count_);
        recipes[index] = make_recipe(row_index);
      }
      expand_recipes({recipes.data(), count}, model_.get_spectrum(), output.slice_rows(first, count));
    }
  }

 protected:
  [[nodiscard]] virtual RowRecipe make_recipe(std::uint64_t row_index) const = 0;
  [[nodiscard]] const SyntheticModel& get_model() const { return model_; }

 private:
  SyntheticModel model_;
  std::uint64_t row_count_;
  std::size_t dimension_;
};

class CenterSource final : public RecipeSource {
 public:
  explicit CenterSource(const SyntheticParameters& parameters) : RecipeSource(parameters, parameters.k) {}

 private:
  [[nodiscard]] RowRecipe make_recipe(std::uint64_t row_index) const override {
    return get_model().make_center_recipe(row_index);
  }
};

class SiteSource final : public RecipeSource {
 public:
  SiteSource(const SyntheticParameters& parameters, std::size_t site_index, const SyntheticSite& site)
      : RecipeSource(parameters, site.row_count),
        site_(site),
        noise_stream_{parameters.seed, kNoise},
        choice_stream_{parameters.seed, kChoices},
        clusters_(compute_site_weights(parameters.seed, site_index)),
        outlier_scale_(site.outlier_count > 0 ? get_model().compute_outlier_scale(site.outlier_count) : 0) {}

 private:
  // Each site has its own mixture: the region's, with each cluster scaled by 0.25 to 1.75.
  [[nodiscard]] std::vector<double> compute_site_weights(std::uint64_t seed, std::size_t site_index) const {
    std::vector<double> weights = get_model().compute_cluster_weights(site_.region_index);
    RandomStream factors{seed, kSiteFactors, site_index};
    for (double& weight : weights) weight *= 0.25 + 1.5 * factors.draw_uniform();
    return weights;
  }

  [[nodiscard]] RowRecipe make_recipe(std::uint64_t row_index) const override {
    const std::uint64_t global_index = site_.first_row + row_index;
    // get_bits_at is a bijection, so no two rows share their noise.
    const std::uint64_t noise_key = noise_stream_.get_bits_at(global_index);
    if (site_.outlier_count > 0 && row_index % site_.outlier_stride == 0 &&
        row_index / site_.outlier_stride < site_.outlier_count) {
      return SyntheticModel::make_outlier_recipe(outlier_scale_, noise_key);
    }
    const double uniform = choice_stream_.get_uniform_at(2 * global_index);
    if (uniform < SyntheticModel::kDuplicateProbability) {
      return get_model().make_duplicate_recipe(uniform / SyntheticModel::kDuplicateProbability);
    }
    const std::uint32_t cluster_index = clusters_.draw_index(choice_stream_.get_bits_at(2 * global_index + 1));
    return get_model().make_member_recipe(cluster_index, noise_key);
  }

  SyntheticSite site_;
  RandomStream noise_stream_;
  RandomStream choice_stream_;
  AliasTable clusters_;
  float outlier_scale_;
};

}  // namespace

std::unique_ptr<RowSource> open_synthetic_source(std::string_view description) {
  return open_synthetic_site(parse_synthetic_parameters(description), parse_site_index(description));
}

std::unique_ptr<RowSource> open_synthetic_site(const SyntheticParameters& parameters, std::size_t site_index) {
  const std::vector<SyntheticSite> sites = plan_synthetic_sites(parameters);
  check_argument(site_index < sites.size(), "cannot generate site_index={}: site_count={}", site_index, sites.size());
  return std::make_unique<SiteSource>(parameters, site_index, sites[site_index]);
}

std::unique_ptr<RowSource> open_planted_centers(const SyntheticParameters& parameters) {
  return std::make_unique<CenterSource>(parameters);
}

}  // namespace coreset
