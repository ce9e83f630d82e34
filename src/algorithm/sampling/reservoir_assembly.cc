#include "algorithm/sampling/reservoir_assembly.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/parallel.h"

namespace coreset {
namespace {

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

// Returns the row's sketch cost.
float merge_copies(std::span<const SampleEntry> copies, std::span<const SiteHeaders> sites, const RandomStream& random,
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
  return widen_bfloat16(header.cost);
}

}  // namespace

void SiteHeaders::append_page(const proto::SamplePage& page, std::size_t cell_count) {
  ByteReader reader(page.headers(), "sample headers");
  const auto added = reader.read_vector<SampleHeader>(page.headers().size() / sizeof(SampleHeader));
  reader.check_end();
  check_argument(headers.size() + added.size() <= page.sample_size() && (!added.empty() || page.sample_size() == 0) &&
                     (page.weights().empty() || std::cmp_equal(page.weights_size(), added.size())),
                 "cannot use a sample page at sample_index={}: header_count={}, weight_count={} and sample_size={}",
                 headers.size(), added.size(), page.weights_size(), page.sample_size());
  for (const SampleHeader& header : added) {
    check_argument(header.cell < cell_count, "cannot use a sampled row: cell={}, expected below {}", +header.cell,
                   cell_count);
  }
  for (const double weight : page.weights()) {
    check_argument(weight > 0 && std::isfinite(weight),
                   "cannot use a sampled row: weight={}, expected a positive finite value", weight);
  }
  headers.append_range(added);
  weights.append_range(page.weights());
  weights.resize(headers.size(), 1);
}

ReservoirAssembly assemble_reservoir(std::span<const SiteHeaders> sites, std::size_t cell_count,
                                     const RandomStream& random) {
  std::vector<std::size_t> offsets(cell_count + 1);
  Buffer<SampleEntry> entries = group_by_cell(sites, offsets);
  const auto get_entries = [&](std::size_t cell) {
    return std::span(entries).first(offsets[cell + 1]).subspan(offsets[cell]);
  };
  std::vector<std::size_t> first_rows(cell_count + 1);
  run_parallel(cell_count, [&](std::size_t cell) {
    std::ranges::stable_sort(get_entries(cell), {}, [](const SampleEntry& entry) { return entry.header.value_hash; });
    first_rows[cell + 1] = std::ranges::distance(get_entries(cell) | std::views::chunk_by(has_equal_values));
  });
  std::partial_sum(first_rows.begin(), first_rows.end(), first_rows.begin());

  ReservoirAssembly assembly{.reference_rows = std::vector<std::size_t>(cell_count)};
  Reservoir& reservoir = assembly.reservoir;
  const auto resize_all = [&](auto&... tables) { (tables.resize(first_rows.back()), ...); };
  resize_all(reservoir.weights, reservoir.sample_counts, reservoir.relative_variances, reservoir.noise_costs,
             reservoir.cells, reservoir.relative_keys, reservoir.dither_seeds, reservoir.origins, assembly.modulo_keys);
  run_parallel(cell_count, [&](std::size_t cell) {
    std::size_t row = first_rows[cell];
    float min_cost = 0;
    for (const auto copies : get_entries(cell) | std::views::chunk_by(has_equal_values)) {
      if (const float cost = merge_copies(copies, sites, random, row, assembly);
          row == first_rows[cell] || cost < min_cost) {
        min_cost = cost;
        assembly.reference_rows[cell] = row;
      }
      ++row;
    }
  });
  return assembly;
}

}  // namespace coreset
