#include "synthetic/synthetic_export.h"

#include <bit>
#include <numeric>

#include "base/bytes.h"
#include "base/object_uri.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/value_type.h"
#include "formats/npy.h"
#include "formats/output_file.h"
#include "synthetic/synthetic_source.h"

namespace coreset {
namespace {

class FilteredSource final : public RowSource {
 public:
  FilteredSource(const SyntheticParameters& parameters, const RowFilter& filter)
      : filter_(filter), dimension_(parameters.dimension), sites_(plan_synthetic_sites(parameters)) {
    for (const SyntheticSite& site : sites_) {
      const std::uint64_t count = (filter.includes_outliers ? site.outlier_count : 0) +
                                  (filter.includes_inliers ? site.row_count - site.outlier_count : 0);
      const bool is_selected = filter.region_index.value_or(site.region_index) == site.region_index;
      first_rows_.push_back(first_rows_.back() + (is_selected ? count : 0));
    }
    sources_.resize(sites_.size());
    run_parallel(sites_.size(), [&](std::size_t site) {
      if (first_rows_[site] < first_rows_[site + 1]) sources_[site] = open_synthetic_site(parameters, site);
    });
  }

  [[nodiscard]] std::uint64_t get_row_count() const override { return first_rows_.back(); }
  [[nodiscard]] std::size_t get_dimension() const override { return dimension_; }

  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const override {
    for (std::size_t index = 0; index < row_indexes.size(); ++index) {
      const std::uint64_t row = row_indexes[index];
      check_argument(row < get_row_count(), "cannot generate row_index={}: row_count={}", row, get_row_count());
      const auto site = static_cast<std::size_t>(std::ranges::upper_bound(first_rows_, row) - first_rows_.begin()) - 1;
      const std::uint64_t site_row = find_site_row(sites_[site], row - first_rows_[site]);
      sources_[site]->read_rows({&site_row, 1}, output.slice_rows(index, 1));
    }
  }

 private:
  // Converts an index among the site's selected rows to an index among all its rows.
  [[nodiscard]] std::uint64_t find_site_row(const SyntheticSite& site, std::uint64_t index) const {
    if (!filter_.includes_inliers) return index * site.outlier_stride;
    if (filter_.includes_outliers || site.outlier_count == 0) return index;
    return index + std::min(site.outlier_count, index / (site.outlier_stride - 1) + 1);
  }

  RowFilter filter_;
  std::size_t dimension_;
  std::vector<SyntheticSite> sites_;
  std::vector<std::uint64_t> first_rows_ = {0};  // One per site, then the total.
  std::vector<std::unique_ptr<RowSource>> sources_;
};

class ShuffledSource final : public RowSource {
 public:
  ShuffledSource(std::unique_ptr<RowSource> source, std::uint64_t seed)
      : source_(std::move(source)), random_{seed}, half_width_((std::bit_width(source_->get_row_count()) + 1) / 2) {}

  [[nodiscard]] std::uint64_t get_row_count() const override { return source_->get_row_count(); }
  [[nodiscard]] std::size_t get_dimension() const override { return source_->get_dimension(); }

  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const override {
    const std::uint64_t row_count = get_row_count();
    std::vector<std::uint64_t> source_indexes(row_indexes.begin(), row_indexes.end());
    for (std::uint64_t& index : source_indexes) {
      check_argument(index < row_count, "cannot generate row_index={}: row_count={}", index, row_count);
      // Cycle walking restricts the permutation to [0, row_count).
      index = permute_index(index);
      while (index >= row_count) index = permute_index(index);
    }
    source_->read_rows(source_indexes, output);
  }

 private:
  // A Feistel network on 2 * half_width_ bits.
  [[nodiscard]] std::uint64_t permute_index(std::uint64_t index) const {
    constexpr std::uint64_t kRoundCount = 6;
    const std::uint64_t mask = (std::uint64_t{1} << half_width_) - 1;
    for (std::uint64_t round = 0; round < kRoundCount; ++round) {
      const std::uint64_t low = index & mask;
      index = (low << half_width_) | (((index >> half_width_) ^ random_.get_bits_at(low * kRoundCount + round)) & mask);
    }
    return index;
  }

  std::unique_ptr<RowSource> source_;
  RandomStream random_;
  int half_width_;
};

void write_text(const std::filesystem::path& path, std::string_view text) {
  OutputFile file(path);
  file.append_bytes(text);
  file.commit(OutputFile::Durability::kUnsynced);
}

void prepare_directory(const std::filesystem::path& directory, double required_size_bytes) {
  check_output_is_local(directory);
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  check_argument(!error, "cannot create output_directory={}: {}", directory.string(), error.message());
  check_argument(std::filesystem::is_empty(directory), "cannot generate data: output_directory={} is not empty",
                 directory.string());
  const auto available_size_bytes = static_cast<double>(std::filesystem::space(directory).available);
  if (required_size_bytes > available_size_bytes) {
    throw Error(ErrorCode::kResourceExhausted,
                "cannot generate data: the rows take {:.1f} GB, but output_directory={} has {:.1f} GB available; pass "
                "--on-read or fewer --rows",
                required_size_bytes / 1e9, directory.string(), available_size_bytes / 1e9);
  }
}

}  // namespace

void write_synthetic_dataset(const SyntheticParameters& parameters, const std::filesystem::path& output_directory,
                             const SyntheticLayout& layout) {
  check_argument(layout.day_count <= kWindowDayCount, "cannot generate data: day_count={}, expected at most {}",
                 layout.day_count, kWindowDayCount);
  const std::vector<SyntheticSite> sites = plan_synthetic_sites(parameters);
  const auto is_selected = [&](std::size_t site) {
    return layout.site_indexes.empty() || std::ranges::contains(layout.site_indexes, site);
  };
  std::uint64_t row_count = 0;
  for (std::size_t site = 0; site < sites.size(); ++site) row_count += is_selected(site) ? sites[site].row_count : 0;
  if (layout.day_count > 0) row_count = row_count * layout.day_count / kWindowDayCount;
  const double value_count = static_cast<double>(row_count) * static_cast<double>(parameters.dimension);
  prepare_directory(output_directory, layout.is_generated_on_read ? 0 : value_count * (parameters.is_float16 ? 2 : 4));

  const auto write_rows = [&](std::size_t site, std::optional<std::uint32_t> day) {
    auto directory = output_directory / format_region_name(sites[site].region_index) / format_site_name(site);
    if (day) directory /= format_day_name(*day);
    std::filesystem::create_directories(directory);
    if (layout.is_generated_on_read) {
      write_text(directory / fmt::format("rows{}", kRowSourceExtension),
                 format_site_description(parameters, site, day));
    } else {
      const std::unique_ptr<RowSource> source = open_synthetic_site(parameters, site, day);
      export_rows(*source, 0, source->get_row_count(), directory / "rows.npy", parameters.is_float16);
    }
  };
  run_parallel(sites.size(), [&](std::size_t site) {
    if (!is_selected(site)) return;
    if (layout.day_count == 0) write_rows(site, std::nullopt);
    for (std::uint32_t age = 1; age <= layout.day_count; ++age)
      write_rows(site, parameters.first_day + kWindowDayCount - age);
  });
  write_text(output_directory / kDatasetDescriptionName, format_dataset_description(parameters));
}

std::unique_ptr<RowSource> open_synthetic_rows(const SyntheticParameters& parameters, const RowFilter& filter) {
  return std::make_unique<FilteredSource>(parameters, filter);
}

std::unique_ptr<RowSource> shuffle_rows(std::unique_ptr<RowSource> source, std::uint64_t seed) {
  return std::make_unique<ShuffledSource>(std::move(source), seed);
}

void export_rows(const RowSource& source, std::uint64_t first_row, std::uint64_t row_count,
                 const std::filesystem::path& path, bool is_float16) {
  constexpr std::size_t kTaskValueCount = std::size_t{1} << 16;
  constexpr std::size_t kTasksPerBatch = 64;
  const std::size_t task_row_count = std::max<std::size_t>(1, kTaskValueCount / source.get_dimension());
  OutputFile file(path);
  file.append_bytes(make_npy_header(is_float16 ? "<f2" : "<f4", {row_count, source.get_dimension()}));
  const ValueType type = is_float16 ? ValueType::kFloat16 : ValueType::kFloat32;
  BasicMatrix<char> batch(0, source.get_dimension() * get_value_size_bytes(type));
  for (std::uint64_t offset = 0; offset < row_count; offset += batch.get_row_count()) {
    batch.resize_rows(std::min(kTasksPerBatch * task_row_count, row_count - offset));
    run_parallel_blocks(batch.get_row_count(), task_row_count, [&](std::size_t begin, std::size_t end) {
      std::vector<std::uint64_t> row_indexes(end - begin);
      std::ranges::iota(row_indexes, first_row + offset + begin);
      Matrix rows(end - begin, source.get_dimension());
      source.read_rows(row_indexes, rows.get_mutable_view());
      narrow_values(type, rows.get_view().get_values(), batch.get_row(begin).data());
    });
    file.append_bytes(view_bytes(batch.get_view().get_values()));
  }
  file.commit(OutputFile::Durability::kUnsynced);
}

}  // namespace coreset
