#include "synthetic/synthetic_source.h"

#include <array>
#include <map>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/guarded.h"
#include "base/value_type.h"
#include "synthetic/synthetic_model.h"

namespace coreset {
namespace {

enum StreamId : std::uint8_t { kNoise = 16, kChoices, kSiteFactors, kChanges };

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

// Returns make_table(), or the table of `key` that is still in use. A site's daily partitions share theirs, which takes
// 1 MiB at k = 65,536.
std::shared_ptr<const AliasTable> share_table(const std::string& key, const std::function<AliasTable()>& make_table) {
  static Guarded<std::map<std::string, std::weak_ptr<const AliasTable>>> shared_tables;
  if (auto table = (*shared_tables.lock())[key].lock()) return table;
  auto table = std::make_shared<const AliasTable>(make_table());
  const auto tables = shared_tables.lock();
  std::erase_if(*tables, [](const auto& entry) { return entry.second.expired(); });
  if (auto earlier_table = (*tables)[key].lock()) return earlier_table;
  (*tables)[key] = table;
  return table;
}

void round_to_float16(std::span<float> values) {
  std::array<char, 4096> bytes;
  for (const std::span<float> block : values | std::views::chunk(bytes.size() / 2)) {
    narrow_values(ValueType::kFloat16, block, bytes.data());
    widen_values(ValueType::kFloat16, bytes.data(), block);
  }
}

// Rows whose recipes a subclass derives from their indexes.
class RecipeSource : public RowSource {
 public:
  RecipeSource(const SyntheticParameters& parameters, std::uint64_t row_count, bool is_float16)
      : model_(parameters), row_count_(row_count), dimension_(parameters.dimension), is_float16_(is_float16) {}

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
      model_.expand_rows({recipes.data(), count}, output.slice_rows(first, count));
      if (is_float16_) round_to_float16(output.slice_rows(first, count).get_values());
    }
  }

 protected:
  [[nodiscard]] virtual RowRecipe make_recipe(std::uint64_t row_index) const = 0;
  [[nodiscard]] const SyntheticModel& get_model() const { return model_; }

 private:
  SyntheticModel model_;
  std::uint64_t row_count_;
  std::size_t dimension_;
  bool is_float16_;
};

class CenterSource final : public RecipeSource {
 public:
  explicit CenterSource(const SyntheticParameters& parameters)
      : RecipeSource(parameters, parameters.k, /*is_float16=*/false) {}

 private:
  [[nodiscard]] RowRecipe make_recipe(std::uint64_t row_index) const override {
    return get_model().make_center_recipe(row_index);
  }
};

// Returns the first row index of the days D with D mod kWindowDayCount = `day_index`.
std::uint64_t get_day_start(const SyntheticSite& site, std::uint32_t day_index) {
  return site.row_count * day_index / kWindowDayCount;
}

// The rows [begin, end) of a site's window.
class SiteSource final : public RecipeSource {
 public:
  SiteSource(const SyntheticParameters& parameters, std::size_t site_index, const SyntheticSite& site,
             std::uint64_t begin, std::uint64_t end)
      : RecipeSource(parameters, end - begin, parameters.is_float16),
        site_(site),
        begin_(begin),
        window_start_(get_day_start(site, parameters.first_day % kWindowDayCount)),
        first_global_index_(parameters.first_day / kWindowDayCount * parameters.row_count + site.first_row),
        total_row_count_(parameters.row_count),
        original_streams_{{parameters.seed, kNoise}, {parameters.seed, kChoices}},
        revised_streams_{{parameters.seed, kNoise, parameters.revision},
                         {parameters.seed, kChoices, parameters.revision}},
        change_stream_{parameters.seed, kChanges, parameters.revision},
        changed_share_(parameters.revision == 0 ? 0 : parameters.changed_share),
        clusters_(share_table(format_site_description(parameters, site_index, /*day=*/0),
                              [&] { return AliasTable(compute_site_weights(parameters.seed, site_index)); })),
        outlier_scale_(site.outlier_count > 0 ? get_model().compute_outlier_scale(site.outlier_count) : 0) {}

 private:
  struct RowStreams {
    RandomStream noise;
    RandomStream choices;
  };

  // Each site has its own mixture: the region's, with each cluster scaled by 0.25 to 1.75.
  [[nodiscard]] std::vector<double> compute_site_weights(std::uint64_t seed, std::size_t site_index) const {
    std::vector<double> weights = get_model().compute_cluster_weights(site_.region_index);
    RandomStream factors{seed, kSiteFactors, site_index};
    for (double& weight : weights) weight *= 0.25 + 1.5 * factors.draw_uniform();
    return weights;
  }

  [[nodiscard]] RowRecipe make_recipe(std::uint64_t row_index) const override {
    row_index += begin_;
    const std::uint64_t global_index =
        first_global_index_ + row_index + (row_index < window_start_ ? total_row_count_ : 0);
    const bool is_changed = changed_share_ > 0 && change_stream_.get_uniform_at(global_index) < changed_share_;
    const RowStreams& streams = is_changed ? revised_streams_ : original_streams_;
    // get_bits_at is a bijection, so no two rows share their noise.
    const std::uint64_t noise_key = streams.noise.get_bits_at(global_index);
    if (site_.outlier_count > 0 && row_index % site_.outlier_stride == 0 &&
        row_index / site_.outlier_stride < site_.outlier_count) {
      return SyntheticModel::make_outlier_recipe(outlier_scale_, noise_key);
    }
    const double uniform = streams.choices.get_uniform_at(2 * global_index);
    if (uniform < get_model().get_duplicate_probability()) {
      return get_model().make_duplicate_recipe(uniform / get_model().get_duplicate_probability());
    }
    const std::uint32_t cluster_index = clusters_->draw_index(streams.choices.get_bits_at(2 * global_index + 1));
    return get_model().make_member_recipe(cluster_index, noise_key);
  }

  SyntheticSite site_;
  std::uint64_t begin_;
  std::uint64_t window_start_;  // The rows before it are from the next cycle of kWindowDayCount days.
  std::uint64_t first_global_index_;
  std::uint64_t total_row_count_;
  RowStreams original_streams_;
  RowStreams revised_streams_;
  RandomStream change_stream_;
  double changed_share_;
  std::shared_ptr<const AliasTable> clusters_;
  float outlier_scale_;
};

}  // namespace

std::unique_ptr<RowSource> open_synthetic_source(std::string_view description) {
  return open_synthetic_site(parse_synthetic_parameters(description), parse_site_index(description),
                             parse_site_day(description));
}

std::unique_ptr<RowSource> open_synthetic_site(const SyntheticParameters& parameters, std::size_t site_index,
                                               std::optional<std::uint32_t> day) {
  SyntheticParameters window = parameters;
  window.first_day = day.value_or(parameters.first_day);
  const std::vector<SyntheticSite> sites = plan_synthetic_sites(window);
  check_argument(site_index < sites.size(), "cannot generate site_index={}: site_count={}", site_index, sites.size());
  const SyntheticSite& site = sites[site_index];
  const std::uint32_t day_index = day.value_or(0) % kWindowDayCount;
  return std::make_unique<SiteSource>(window, site_index, site, get_day_start(site, day_index),
                                      get_day_start(site, day ? day_index + 1 : kWindowDayCount));
}

std::unique_ptr<RowSource> open_planted_centers(const SyntheticParameters& parameters) {
  return std::make_unique<CenterSource>(parameters);
}

}  // namespace coreset
