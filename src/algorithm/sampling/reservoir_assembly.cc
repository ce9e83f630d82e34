#include "algorithm/sampling/reservoir_assembly.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockCellCount = 64;

struct SampleEntry {
  SampleHeader header;
  RowOrigin origin;
};

// Sets `offsets` to the index of each cell's first entry.
Buffer<SampleEntry> group_by_cell(std::span<const SiteHeaders> sites, std::vector<std::size_t>& offsets) {
  for (const SiteHeaders& site : sites) {
    for (const SampleHeader& header : site.headers) ++offsets[header.cell + 1];
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  Buffer<SampleEntry> entries(offsets.back());
  std::vector<std::size_t> cursors = offsets;
  for (std::uint32_t site = 0; site < sites.size(); ++site) {
    for (std::uint32_t index = 0; index < sites[site].headers.size(); ++index) {
      const SampleHeader& header = sites[site].headers[index];
      entries[cursors[header.cell]++] = {header, {site, index}};
    }
  }
  return entries;
}

bool has_equal_values(const SampleEntry& left, const SampleEntry& right) {
  return left.header.value_hash == right.header.value_hash;
}

void merge_copies(std::span<const SampleEntry> copies, std::span<const SiteHeaders> sites, const RandomStream& random,
                  std::size_t row, ReservoirAssembly& assembly) {
  double weight = 0;
  double variance = 0;
  double sample_count = 0;
  for (const auto& [header, origin] : copies) {
    const double rate = decode_rate(header.rate_code);
    const double copy_weight = sites[origin.site_index].weights[origin.sample_index] / std::min(1.0, rate);
    weight += copy_weight;
    variance += copy_weight * copy_weight * std::max(0.0, 1 - rate);
    sample_count += std::max(1.0, rate);
  }
  // The lowest hash of a dither seed leaves that seed uniform, and the choice stays while other copies come and go.
  const auto [header, origin] = std::ranges::min(copies, {}, [&](const SampleEntry& copy) {
    return random.get_bits_at(std::uint64_t{copy.header.value_hash} << 16 | copy.header.dither_seed);
  });
  Reservoir& reservoir = assembly.reservoir;
  reservoir.weights[row] = weight;
  reservoir.sample_counts[row] = static_cast<float>(sample_count);
  reservoir.relative_variances[row] = static_cast<float>(variance / weight / weight);
  reservoir.noise_costs[row] = 0;
  reservoir.cells[row] = header.cell;
  reservoir.relative_keys[row] = (static_cast<float>(header.relative_key) + 0.5F) * 0x1p-16F;
  reservoir.dither_seeds[row] = header.dither_seed;
  reservoir.origins[row] = origin;
  assembly.modulo_keys[row] = get_modulo_key(header);
  assembly.sketch_costs[row] = header.cost;
}

}  // namespace

ReservoirAssembly assemble_reservoir(std::span<const SiteHeaders> sites, std::size_t cell_count,
                                     const RandomStream& random) {
  std::vector<std::size_t> offsets(cell_count + 1);
  Buffer<SampleEntry> entries = group_by_cell(sites, offsets);
  const auto get_entries = [&](std::size_t cell) {
    return std::span(entries).first(offsets[cell + 1]).subspan(offsets[cell]);
  };
  const auto for_each_cell = [&](const auto& visit_cell) {
    run_parallel_blocks(cell_count, kBlockCellCount, [&](std::size_t begin, std::size_t end) {
      for (std::size_t cell = begin; cell < end; ++cell) visit_cell(cell);
    });
  };
  std::vector<std::size_t> first_rows(cell_count + 1);
  for_each_cell([&](std::size_t cell) {
    std::ranges::stable_sort(get_entries(cell), {}, [](const SampleEntry& entry) { return entry.header.value_hash; });
    first_rows[cell + 1] = std::ranges::distance(get_entries(cell) | std::views::chunk_by(has_equal_values));
  });
  std::partial_sum(first_rows.begin(), first_rows.end(), first_rows.begin());

  ReservoirAssembly assembly;
  Reservoir& reservoir = assembly.reservoir;
  const auto resize_all = [&](auto&... tables) { (tables.resize(first_rows.back()), ...); };
  resize_all(reservoir.weights, reservoir.sample_counts, reservoir.relative_variances, reservoir.noise_costs,
             reservoir.cells, reservoir.relative_keys, reservoir.dither_seeds, reservoir.origins, assembly.modulo_keys,
             assembly.sketch_costs);
  for_each_cell([&](std::size_t cell) {
    std::size_t row = first_rows[cell];
    for (const auto copies : get_entries(cell) | std::views::chunk_by(has_equal_values))
      merge_copies(copies, sites, random, row++, assembly);
  });
  return assembly;
}

}  // namespace coreset
