#include "algorithm/sampling/reservoir_collector.h"

#include <algorithm>
#include <utility>

#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/cell_factors.h"
#include "base/bytes.h"
#include "base/message.h"
#include "base/parallel.h"
#include "base/sketch.h"
#include "codec/modulo_codec.h"
#include "kernels/distance_lanes.h"

namespace coreset {
namespace {

constexpr float kUndecodedNoiseCost = -1;
// Outliers and merged duplicates can take the other samples.
constexpr double kDistinctRowShare = 0.75;

}  // namespace

std::size_t estimate_reservoir_size_bytes(const proto::RegionSetup& setup) {
  const SamplingPlan plan(setup.job());
  double row_count = 0;
  for (const proto::SiteVersion& version : setup.versions()) row_count += static_cast<double>(version.row_count());
  const auto sample_size = static_cast<double>(plan.reservoir_row_count);
  const double rate = sample_size / std::max({sample_size, row_count, static_cast<double>(setup.job().row_count())});
  return static_cast<std::size_t>(kDistinctRowShare * rate * row_count) * plan.dimension * sizeof(float);
}

ReservoirCollector::ReservoirCollector(const proto::RegionSetup& setup, const proto::SamplingRates& rates)
    : plan_(setup.job()),
      seed_(setup.job().seed()),
      region_index_(setup.region_index()),
      cell_count_(rates.cell_rates().size() / sizeof(std::uint16_t)) {
  for (const proto::SiteVersion& version : setup.versions()) {
    max_header_counts_.push_back(std::min<std::uint64_t>(plan_.page_header_count, version.row_count()));
  }
}

void ReservoirCollector::fetch_headers(SiteChannel& sites, PrefaultedMemory& memory) {
  headers_.resize(sites.get_site_count());
  sites.fill_slots(header_slots_, [&](std::size_t site) {
    proto::SamplingRequest request;
    proto::SamplePage page;
    do {
      request.set_first_sample_index(static_cast<std::uint32_t>(headers_[site].headers.size()));
      const std::uint64_t max_reply_bytes = (max_header_counts_[site] + 1) * (sizeof(SampleHeader) + sizeof(double));
      page = parse_message<proto::SamplePage>(sites.call_site(site, request, max_reply_bytes));
      headers_[site].append_page(page, cell_count_);
    } while (headers_[site].headers.size() < page.sample_size());
    return std::string();
  });
  assembly_ = assemble_reservoir(headers_, cell_count_, RandomStream{seed_, kChooseRepresentatives, region_index_});
  headers_.clear();
  Reservoir& reservoir = assembly_.reservoir;
  points_ = Matrix(reservoir.cells.size(), plan_.dimension);
  memory.move_pages_to(std::as_writable_bytes(points_.get_mutable_view().get_values()));
}

template <typename StorePage>
void ReservoirCollector::fetch_streams(SiteChannel& sites, bool is_exact, const StorePage& store_page) {
  const std::size_t row_size_bytes =
      is_exact ? plan_.dimension * sizeof(float) : ModuloCodec::get_row_size_bytes(plan_.dimension, plan_.bit_count);
  sites.run_streams(streams_, [&](std::size_t stream_index) {
    auto& [site, pending_rows] = streams_[stream_index];
    while (!pending_rows.empty()) {
      const auto rows = std::span(pending_rows).last(std::min(plan_.page_row_count, pending_rows.size()));
      proto::SamplingRequest request;
      request.mutable_rows()->set_is_exact(is_exact);
      for (const std::uint32_t row : rows)
        request.mutable_rows()->add_sample_indexes(assembly_.reservoir.origins[row].sample_index);
      const std::string bytes = sites.call_site(site, request, rows.size() * row_size_bytes);
      check_argument(bytes.size() == rows.size() * row_size_bytes,
                     "cannot use the sampled rows of site_index={}: size_bytes={}, expected {} (row_count={})", site,
                     bytes.size(), rows.size() * row_size_bytes, rows.size());
      store_page(rows, bytes);
      pending_rows.resize(pending_rows.size() - rows.size());
    }
  });
  streams_.clear();
}

void ReservoirCollector::fetch_exact_rows(SiteChannel& sites) {
  fetch_streams(sites, /*is_exact=*/true, [&](std::span<const std::uint32_t> rows, std::string_view bytes) {
    ByteReader reader(bytes, "sampled rows");
    for (const std::uint32_t row : rows) {
      reader.read_values(points_.get_row(row));
      assembly_.reservoir.noise_costs[row] = 0;
    }
  });
}

void ReservoirCollector::fetch_coded_rows(SiteChannel& sites) {
  Reservoir& reservoir = assembly_.reservoir;
  const ModuloCodec codec(plan_.dimension, plan_.bit_count, seed_);
  std::vector<std::vector<double>> prepared_references(cell_count_);
  run_parallel(cell_count_, [&](std::size_t cell) {
    const std::size_t row = assembly_.reference_rows[cell];
    if (row < reservoir.cells.size() && reservoir.cells[row] == cell) {
      prepared_references[cell] = codec.prepare_reference(points_.get_row(row));
    }
  });
  // A page's rows are scattered over the reservoir, so each load is issued well before its use.
  fetch_streams(sites, /*is_exact=*/false, [&](std::span<const std::uint32_t> rows, std::string_view bytes) {
    Buffer<std::uint32_t> cells(rows.size());
    Buffer<std::uint32_t> keys(rows.size());
    Buffer<float> noise_costs(rows.size());
    for (std::size_t index = 0; index < rows.size(); ++index) {
      cells[index] = reservoir.cells[rows[index]];
      keys[index] = assembly_.modulo_keys[rows[index]];
    }
    const auto get_reference = [&](std::size_t index) {
      return points_.get_row(assembly_.reference_rows[cells[index]]);
    };
    const std::size_t row_size_bytes = bytes.size() / rows.size();
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::size_t next_index = std::min(index + 1, rows.size() - 1);
      prefetch_values<double>(prepared_references[cells[next_index]]);
      prefetch_values<float>(get_reference(next_index));
      prefetch_values<float>(points_.get_row(rows[next_index]));
      const std::optional<float> noise_cost =
          codec.decode_row(bytes.substr(index * row_size_bytes, row_size_bytes), keys[index], get_reference(index),
                           prepared_references[cells[index]], points_.get_row(rows[index]));
      noise_costs[index] = noise_cost.value_or(kUndecodedNoiseCost);
    }
    for (std::size_t index = 0; index < rows.size(); ++index) reservoir.noise_costs[rows[index]] = noise_costs[index];
  });
  const std::size_t failure_count = std::ranges::count(reservoir.noise_costs, kUndecodedNoiseCost);
  check_argument(
      failure_count <= plan_.max_resend_count,
      "cannot sample accurately: {} of {} sampled rows differ from their neighbors only in digits that their "
      "sketches do not resolve; remove fill values and ID columns, subtract large offsets from the columns, "
      "or use --standardize",
      failure_count, reservoir.cells.size());
}

// Only exact rows can count: the modulo code fails long before a float64 projection does. A row that was sampled twice
// stands for its own copies, which no rounding can hide.
double ReservoirCollector::estimate_sketch_rounding_cost() const {
  if (plan_.dimension <= kSketchDimension) return 0;
  const Reservoir& reservoir = assembly_.reservoir;
  double cost = 0;
  for (std::size_t row = 0; row < reservoir.cells.size(); ++row) {
    if (reservoir.noise_costs[row] > 0 || reservoir.sample_counts[row] > 1) continue;
    double squared_norm = 0;
    for (const double value : points_.get_row(row)) squared_norm += value * value;
    cost += reservoir.weights[row] * reservoir.relative_variances[row] * squared_norm;
  }
  return cost * 0x1p-106 * static_cast<double>(plan_.dimension);
}

Reservoir ReservoirCollector::collect_reservoir(SiteChannel& sites, PrefaultedMemory& memory) {
  const Reservoir& reservoir = assembly_.reservoir;
  const auto start_phase = [&](Phase phase, const std::function<bool(std::size_t)>& is_requested) {
    streams_ = plan_row_streams(reservoir.origins, plan_.page_row_count, is_requested);
    phase_ = phase;
  };
  const auto is_exact = [&](std::size_t row) {
    return plan_.is_exact || row == assembly_.reference_rows[reservoir.cells[row]] ||
           reservoir.sample_counts[row] >= kHeavySampleCount;
  };
  if (phase_ == Phase::kHeaders) {
    fetch_headers(sites, memory);
    start_phase(Phase::kExactRows, is_exact);
  }
  if (phase_ == Phase::kExactRows) {
    fetch_exact_rows(sites);
    start_phase(Phase::kCodedRows, std::not_fn(is_exact));
  }
  if (phase_ == Phase::kCodedRows) {
    if (!plan_.is_exact) fetch_coded_rows(sites);
    start_phase(Phase::kResentRows, [&](std::size_t row) { return reservoir.noise_costs[row] == kUndecodedNoiseCost; });
  }
  fetch_exact_rows(sites);
  summary_ = summarize_cell_weights(assembly_.reservoir, cell_count_);
  summary_->set_sketch_rounding_cost(estimate_sketch_rounding_cost());
  assembly_.reservoir.points = std::move(points_);
  return std::exchange(assembly_, {}).reservoir;
}

}  // namespace coreset
