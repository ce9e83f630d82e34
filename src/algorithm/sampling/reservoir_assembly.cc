#include "algorithm/sampling/reservoir_assembly.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/row_hash.h"
#include "base/bfloat16.h"
#include "base/matrix_operations.h"
#include "base/random.h"
#include "codec/modulo_codec.h"

namespace coreset {
namespace {

// The sampling variance that thinning may add, as a fraction of the reservoir's own.
constexpr double kMaxAddedVariance = 0.5;

struct SampleEntry {
  const char* payload;  // Null if the site withheld it.
  std::uint32_t site;
  std::uint32_t sample_index;
  std::uint32_t hash;
  float probability;
};

struct SampleEntries {
  Buffer<SampleEntry> entries;
  Buffer<std::uint32_t> cells;
};

SampleEntries list_entries(std::span<const SitePages> sites, std::size_t payload_size, std::size_t cell_count) {
  std::vector<std::size_t> offsets{0};
  for (const SitePages& pages : sites) {
    offsets.push_back(offsets.back());
    for (const proto::SampledRows& page : pages) offsets.back() += page.cells_size();
  }
  SampleEntries result{Buffer<SampleEntry>(offsets.back()), Buffer<std::uint32_t>(offsets.back())};
  run_parallel(sites.size(), [&](std::size_t site) {
    std::uint32_t sample_index = 0;
    for (const proto::SampledRows& page : sites[site]) {
      check_argument(page.row_hashes_size() == page.cells_size(),
                     "cannot decode sampled rows: hash_count={}, expected {}", page.row_hashes_size(),
                     page.cells_size());
      ByteReader probabilities(page.probabilities(), "sample probabilities");
      ByteReader payloads(page.payloads(), "sampled rows");
      for (int row = 0; row < page.cells_size(); ++row, ++sample_index) {
        const float probability = widen_bfloat16(probabilities.read_value<Bfloat16>());
        check_argument(page.cells(row) < cell_count && std::isnormal(probability),
                       "cannot decode sample_index={}: cell={}, probability={}", sample_index, page.cells(row),
                       probability);
        result.cells[offsets[site] + sample_index] = page.cells(row);
        result.entries[offsets[site] + sample_index] = {
            probability > 0 ? payloads.read_bytes(payload_size).data() : nullptr, static_cast<std::uint32_t>(site),
            sample_index, page.row_hashes(row), std::abs(probability)};
      }
      payloads.check_end();
    }
  });
  return result;
}

template <typename T>
void remove_elements(std::vector<T>& values, const std::vector<std::size_t>& kept_indexes) {
  for (std::size_t index = 0; index < kept_indexes.size(); ++index) values[index] = values[kept_indexes[index]];
  values.resize(kept_indexes.size());
}

// Keeps about `fraction` of each cell's `light_rows`, and at least one. Marks the others with weight 0.
void thin_rows(Reservoir& reservoir, std::span<const std::size_t> light_rows, double fraction, RandomStream random) {
  while (!light_rows.empty()) {
    const std::uint32_t cell = reservoir.cells[light_rows.front()];
    const auto row_count = static_cast<std::size_t>(
        std::ranges::find_if(light_rows, [&](std::size_t row) { return reservoir.cells[row] != cell; }) -
        light_rows.begin());
    const double probability = std::max(fraction, 1 / static_cast<double>(row_count));
    double accumulator = random.draw_uniform();
    for (const std::size_t row : light_rows.first(row_count)) {
      accumulator += probability;
      const double factor = accumulator >= 1 ? 1 / probability : 0;
      accumulator -= std::floor(accumulator);
      reservoir.weights[row] *= factor;
      reservoir.sample_counts[row] *= static_cast<float>(factor);
    }
    light_rows = light_rows.subspan(row_count);
  }
}

// `sources` has an entry for each row that is still missing, and null otherwise.
ReservoirAssembly list_missing_rows(Reservoir reservoir, std::vector<const SampleEntry*> sources,
                                    std::size_t site_count, std::size_t sample_size, std::uint64_t seed) {
  std::vector<std::size_t> light_rows;
  for (std::size_t row = 0; row < sources.size(); ++row) {
    if (sources[row] != nullptr && reservoir.sample_counts[row] < kHeavyRowScore) light_rows.push_back(row);
  }
  const double allowed_count =
      kResendFraction * static_cast<double>(sample_size) +
      kMinResendBytes / static_cast<double>(reservoir.points.get_dimension() * sizeof(float) + 4);
  const double fraction = allowed_count / static_cast<double>(light_rows.size() + 1);
  if (fraction < 1) {
    const double failed_share = static_cast<double>(light_rows.size()) / static_cast<double>(sample_size);
    check_argument(
        failed_share * (1 / fraction - 1) <= kMaxAddedVariance,
        "cannot sample accurately: {} of {} sampled rows differ from their neighbors only in digits that their "
        "sketches do not resolve; remove fill values and ID columns, subtract large offsets from the columns, or use "
        "--standardize",
        light_rows.size(), sample_size);
    thin_rows(reservoir, light_rows, fraction, RandomStream{seed, kThinResends});
    std::vector<std::size_t> kept_rows;
    for (std::size_t row = 0; row < sources.size(); ++row) {
      if (reservoir.weights[row] > 0) kept_rows.push_back(row);
    }
    reservoir.points = gather_rows(reservoir.points, kept_rows);
    remove_elements(reservoir.weights, kept_rows);
    remove_elements(reservoir.sample_counts, kept_rows);
    remove_elements(reservoir.noise_costs, kept_rows);
    remove_elements(reservoir.cells, kept_rows);
    remove_elements(reservoir.relative_variances, kept_rows);
    remove_elements(reservoir.relative_keys, kept_rows);
    remove_elements(reservoir.dither_seeds, kept_rows);
    remove_elements(reservoir.origins, kept_rows);
    remove_elements(sources, kept_rows);
  }
  ReservoirAssembly assembly{std::move(reservoir), std::vector<std::vector<MissingRow>>(site_count)};
  for (std::size_t row = 0; row < sources.size(); ++row) {
    if (sources[row] != nullptr) assembly.missing_rows[sources[row]->site].push_back({sources[row]->sample_index, row});
  }
  return assembly;
}

}  // namespace

ReservoirAssembly assemble_reservoir(const JobPlan& plan, std::span<const SitePages> sites, MatrixView references,
                                     std::size_t cell_count, std::uint64_t seed) {
  const std::size_t payload_size = plan.get_sample_payload_size_bytes();
  const auto [entries, cells] = list_entries(sites, payload_size, cell_count);
  const auto get_hash = [&entries](std::size_t index) { return entries[index].hash; };

  ClusterRows groups = group_rows_by_label(cells, cell_count);
  std::vector<std::size_t> first_rows(cell_count + 1);
  run_parallel(cell_count, [&](std::size_t cell) {
    const std::span<std::size_t> group = groups.get_mutable_items(cell);
    std::vector<std::uint64_t> keys(group.size());
    std::ranges::transform(group, keys.begin(),
                           [&](std::size_t index) { return std::uint64_t{get_hash(index)} << 32 | index; });
    std::ranges::sort(keys);
    for (std::size_t rank = 0; rank < keys.size(); ++rank) {
      group[rank] = static_cast<std::uint32_t>(keys[rank]);
      first_rows[cell + 1] += rank == 0 || keys[rank] >> 32 != keys[rank - 1] >> 32 ? 1 : 0;
    }
  });
  std::partial_sum(first_rows.begin(), first_rows.end(), first_rows.begin());

  const std::size_t row_count = first_rows.back();
  Reservoir reservoir{
      Matrix(row_count, plan.dimension), std::vector<double>(row_count),        std::vector<float>(row_count),
      std::vector<float>(row_count),     std::vector<float>(row_count),         std::vector<std::uint32_t>(row_count),
      std::vector<float>(row_count),     std::vector<std::uint16_t>(row_count), std::vector<RowOrigin>(row_count)};
  std::vector<const SampleEntry*> missing_sources(row_count);
  const ModuloCodec codec(plan.dimension, plan.reservoir_bit_count, seed);
  run_parallel(cell_count, [&](std::size_t cell) {
    std::span<const std::size_t> group = groups.get_items(cell);
    if (group.empty()) return;
    const std::span<const float> reference =
        plan.is_reservoir_exact ? std::span<const float>() : references.get_row(cell);
    const std::vector<double> prepared = reference.empty() ? std::vector<double>() : codec.prepare_reference(reference);
    const std::uint32_t reference_hash = compute_row_hash(reference);
    for (std::size_t row = first_rows[cell]; !group.empty(); ++row) {
      const SampleEntry& entry = entries[group.front()];
      reservoir.cells[row] = static_cast<std::uint32_t>(cell);
      RandomStream random{seed, kSampleReservoir, entry.hash};
      reservoir.relative_keys[row] = static_cast<float>(random.draw_index(1 << 24)) * 0x1p-24F;
      reservoir.dither_seeds[row] = static_cast<std::uint16_t>(random.draw_bits());
      reservoir.origins[row] = {entry.site, entry.sample_index};
      double variance = 0;
      for (; !group.empty() && get_hash(group.front()) == entry.hash; group = group.subspan(1)) {
        const float probability = entries[group.front()].probability;
        reservoir.weights[row] += 1 / std::min(1.0, double{probability});
        reservoir.sample_counts[row] += std::max(1.0F, probability);
        variance += std::max(0.0, 1.0 - probability) / probability / probability;
      }
      reservoir.relative_variances[row] =
          static_cast<float>(variance / reservoir.weights[row] / reservoir.weights[row]);
      if (!group.empty()) __builtin_prefetch(entries[group.front()].payload);
      const std::span<float> point = reservoir.points.get_row(row);
      std::optional<float> noise_cost;
      if (!reference.empty() && entry.hash == reference_hash) {
        std::ranges::copy(reference, point.begin());
        noise_cost = 0;
      } else if (entry.payload != nullptr && plan.is_reservoir_exact) {
        std::memcpy(point.data(), entry.payload, payload_size);
        noise_cost = 0;
      } else if (entry.payload != nullptr && reservoir.sample_counts[row] < kHeavyRowScore) {
        const std::uint32_t dither_key = entry.hash ^ sites[entry.site].front().dither_salt();
        noise_cost = codec.decode_row({entry.payload, payload_size}, dither_key, reference, prepared, point);
      }
      reservoir.noise_costs[row] = noise_cost.value_or(0);
      if (!noise_cost) missing_sources[row] = &entry;
    }
  });
  return list_missing_rows(std::move(reservoir), std::move(missing_sources), sites.size(), entries.size(), seed);
}

}  // namespace coreset
