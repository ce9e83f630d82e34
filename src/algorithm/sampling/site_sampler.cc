#include "algorithm/sampling/site_sampler.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/measurement.h"
#include "algorithm/sampling/region_totals.h"
#include "algorithm/seeding/seeding.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "base/task_context.h"
#include "base/value_scale.h"
#include "codec/modulo_codec.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 256;
// The modulo code's step follows this share of the row's cost plus its cell's mean cost. A finer step would make too
// many rows fail to decode against their reference, which is another row of the cell.
constexpr double kReferenceCostFactor = 0.3;

struct RowSelection {
  std::uint32_t rate_code;
  double relative_key;  // Below 1 if the row is sampled.
};

RowSelection select_row(const IndexSample& rows, const RateTable& rates, const IndexSample::Row& row,
                        std::uint32_t cell, float cost) {
  const std::uint32_t rate_code =
      encode_rate(rates.compute_rate(cell, cost, row.weight, row.share, row.is_outlier), rows.get_probability(row));
  return {rate_code, rows.get_key(row) / std::min(1.0, decode_rate(rate_code))};
}

// Counts a row at the first doubling of the rates that samples it.
void count_sample(double relative_key, proto::DepthCheck& check) {
  const int doubling_count = relative_key < 1 ? 0 : std::ilogb(relative_key) + 1;
  if (doubling_count > kMaxRateDoublingCount) return;
  auto& increments = *check.mutable_sample_size_increments();
  if (increments.size() <= doubling_count) increments.resize(doubling_count + 1, 0);
  ++increments[doubling_count];
}

void clear_negative_zeros(std::span<float> values) {
  for (float& value : values) value += 0.0F;
}

MutableMatrixView view_as_matrix(std::span<float> row) { return {row.data(), 1, row.size()}; }

}  // namespace

SiteSampler::SiteSampler(const SegmentSource& source, const proto::JobSetup& setup, ScratchAllocator allocate_scratch)
    : plan_(setup),
      seed_(setup.seed()),
      value_scale_(compute_value_scale(setup.max_magnitude())),
      allocate_scratch_(std::move(allocate_scratch)),
      reader_(source, setup.dimension()),
      seeds_(value_scale_ * value_scale_),
      assignment_(value_scale_ * value_scale_) {}

IndexSample& SiteSampler::get_rows() {
  if (!rows_) throw Error(ErrorCode::kInvalidArgument, "cannot sample: the log has no index plan");
  return *rows_;
}

const RateTable& SiteSampler::get_rates() const {
  if (!rates_) throw Error(ErrorCode::kInvalidArgument, "cannot sample: the log does not end with sampling rates");
  return *rates_;
}

void SiteSampler::apply_entry(const proto::SamplingEntry& entry) {
  rates_.reset();
  sample_.reset();
  if (entry.has_index_plan()) {
    rows_.emplace(reader_, entry.index_plan(), seed_, allocate_scratch_);
  } else if (entry.has_depth()) {
    get_rows().increase_depth(entry.depth());
  } else if (entry.has_rates()) {
    rates_.emplace(entry.rates(), seeds_.get_size());
  } else if (entry.has_first_seed()) {
    seeds_ = SeedList(value_scale_ * value_scale_);
    assignment_ = CellAssignment(value_scale_ * value_scale_);
    for (IndexSample::Chunk& chunk : get_rows().get_chunks()) chunk.cells.seed_count = 0;
    seeds_.append_seeds(entry.first_seed());
  } else {
    seeds_.append_seeds(entry.seeds());
  }
}

template <typename ComputePart>
auto SiteSampler::map_chunks(const ComputePart& compute_part) {
  check_argument(seeds_.get_size() > 0, "cannot sample: seed_count=0, expected at least 1");
  assignment_.add_seeds(std::span(seeds_.get_sketches()).subspan(assignment_.get_seed_count()));
  const std::span<IndexSample::Chunk> chunks = get_rows().get_chunks();
  std::vector<decltype(compute_part(chunks.front()))> parts(chunks.size());
  run_parallel(chunks.size(), [&](std::size_t index) {
    assignment_.update_rows(chunks[index].cells);
    parts[index] = compute_part(chunks[index]);
  });
  return parts;
}

proto::SiteCandidates SiteSampler::draw_seeds(const proto::DrawRequest& request) {
  const IndexSample& rows = get_rows();
  const auto draw_from_chunk = [&](const IndexSample::Chunk& chunk) {
    const auto get_row = [&](std::size_t row) {
      return std::pair(chunk.rows[row].identity, rows.get_sample_weight(chunk.rows[row]));
    };
    return draw_candidates(chunk.cells, get_row, seeds_, request.draw_rate(),
                           RandomStream{seed_, kDrawCandidates, request.round()});
  };
  proto::SiteCandidates reply;
  double cost = 0;
  for (const proto::SiteCandidates& part : map_chunks(draw_from_chunk)) {
    reply.MergeFrom(part);
    cost += part.fresh_cost();
  }
  reply.set_fresh_cost(cost);
  return reply;
}

proto::CellCounts SiteSampler::count_cells() {
  const IndexSample& rows = get_rows();
  CellCountSums sums(seeds_.get_size());
  for (const IndexSample::Chunk* chunk : map_chunks([](const IndexSample::Chunk& updated) { return &updated; })) {
    report_progress();
    for (std::size_t index = 0; index < chunk->rows.size(); ++index) {
      const IndexSample::Row& row = chunk->rows[index];
      if (rates_ && rates_->is_saturated(chunk->cells.cells[index], row.weight)) continue;
      const double weight = rows.get_sample_weight(row);
      sums.weights[chunk->cells.cells[index]] += weight;
      sums.costs[chunk->cells.cells[index]] += weight * chunk->cells.costs[index];
      (row.is_outlier ? sums.outlier_share : sums.inlier_share) += row.share / rows.get_probability(row);
    }
    sums.index_row_count += chunk->rows.size();
  }
  sums.zero_vector_count = rows.get_zero_vector_count();
  sums.read_size_bytes = rows.get_read_size_bytes();
  return sums.encode_counts();
}

// A row of rate r adds r to the variance if it is sampled at that rate, and r²/π if its index probability π is lower.
// The cells' equal share is left out. It protects a cell that is far from all others, and such a cell has high scores.
proto::DepthCheck SiteSampler::check_depth() {
  const IndexSample& rows = get_rows();
  const RateTable& rates = get_rates();
  proto::DepthCheck reply;
  reply.mutable_variances()->resize(kCheckedDepthCount, 0);
  const auto check_chunk = [&](const IndexSample::Chunk& chunk) {
    proto::DepthCheck part = reply;
    for (const auto& [row, cell, cost] : std::views::zip(chunk.rows, chunk.cells.cells, chunk.cells.costs)) {
      if (row.weight != 1) part.set_has_weights(true);
      count_sample(select_row(rows, rates, row, cell, cost).relative_key, part);
      const double rate = rates.compute_cost_rate(cell, cost, row.weight);
      double probability = rows.get_probability(row);
      for (double& variance : *part.mutable_variances()) {
        if (probability >= std::min(1.0, rate)) break;
        variance += rate * (rate / decode_rate(encode_rate(probability, probability)) - 1) / rows.get_probability(row);
        probability *= 2;
      }
    }
    return part;
  };
  for (const proto::DepthCheck& part : map_chunks(check_chunk)) merge_depth_check(reply, part);
  return reply;
}

// Fresh memory costs more than generating a row again, or than reading a contiguous range of records again.
void SiteSampler::keep_stored_rows(Sample& sample) const {
  const std::vector<SegmentSummary>& summaries = reader_.get_summaries();
  const auto is_outlier = [&](RowLocation location) {
    return location.is_record != 0 && location.index < summaries[location.segment_index].header.outlier_count;
  };
  std::int64_t outlier_count = 0;
  for (const SegmentSummary& summary : summaries) outlier_count += summary.header.outlier_count;
  const bool has_most_outliers = 2 * std::ranges::count_if(sample.locations, is_outlier) > outlier_count;
  const bool is_generated = reader_.get_source().is_generated();
  const auto is_kept = [&](RowLocation location) {
    return is_outlier(location) ? !has_most_outliers : location.is_record != 0 || !is_generated;
  };
  const std::vector locations(std::from_range, sample.locations | std::views::filter(is_kept));
  sample.values.resize(sample.locations.size());
  if (locations.empty()) return;
  const std::size_t size_bytes = locations.size() * plan_.dimension * sizeof(float);
  sample.memory = allocate_scratch_(size_bytes, size_bytes);
  const MutableMatrixView rows{reinterpret_cast<float*>(sample.memory.get()), locations.size(), plan_.dimension};
  reader_.read_rows(locations, [&](std::size_t row, std::span<float> values) {
    std::ranges::copy(values, rows.get_row(row).begin());
  });
  for (std::size_t index = 0, row = 0; index < sample.values.size(); ++index) {
    if (is_kept(sample.locations[index])) sample.values[index] = rows.get_row(row++).data();
  }
}

void SiteSampler::visit_stored_rows(const Sample& sample, std::span<const std::uint32_t> sample_indexes,
                                    const IndexReader::RowVisitor& visit_row) const {
  std::vector<std::size_t> read_indexes;
  std::vector<RowLocation> locations;
  for (std::size_t index = 0; index < sample_indexes.size(); ++index) {
    if (sample.values[sample_indexes[index]] != nullptr) continue;
    read_indexes.push_back(index);
    locations.push_back(sample.locations[sample_indexes[index]]);
  }
  reader_.read_rows(locations, [&](std::size_t row, std::span<float> values) { visit_row(read_indexes[row], values); });
  run_parallel_blocks(sample_indexes.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Buffer<float> values(plan_.dimension);
    for (std::size_t index = begin; index < end; ++index) {
      if (sample.values[sample_indexes[index]] == nullptr) continue;
      std::copy_n(sample.values[sample_indexes[index]], values.size(), values.begin());
      visit_row(index, values);
    }
  });
}

// Only normalization makes different rows equal. Float32 values that standardization merges must stay distinct, or the
// job would report a cost of 0.
void SiteSampler::hash_values(Sample& sample) {
  const ColumnTransform& transform = get_rows().get_transform();
  const auto hash_row = [](std::span<float> values) {
    clear_negative_zeros(values);
    return compute_checksum(values);
  };
  const std::vector indexes(std::from_range, std::views::iota(0U, static_cast<std::uint32_t>(sample.headers.size())));
  visit_stored_rows(sample, indexes, [&](std::size_t index, std::span<float> values) {
    const std::span<const double> origin = reader_.get_origin(sample.locations[index].segment_index);
    std::uint64_t hash = 0;
    if (!transform.is_cosine && !transform.is_identity()) {
      Buffer<float> source_values(values.begin(), values.end());
      ColumnTransform().round_row(source_values, origin);
      hash = hash_row(source_values);
    }
    transform.round_row(values, origin);
    sample.headers[index].value_hash = static_cast<std::uint32_t>(hash + hash_row(values));
  });
}

const SiteSampler::Sample& SiteSampler::get_sample() {
  if (sample_) return *sample_;
  const IndexSample& rows = get_rows();
  const RateTable& rates = get_rates();
  const RandomStream dither_random{seed_, kDitherRows};
  const auto select_rows = [&](const IndexSample::Chunk& chunk) {
    std::vector<std::pair<const IndexSample::Row*, SampleHeader>> selected;
    for (const auto& [row, cell, cost] : std::views::zip(chunk.rows, chunk.cells.cells, chunk.cells.costs)) {
      const auto [rate_code, relative_key] = select_row(rows, rates, row, cell, cost);
      if (relative_key >= 1) continue;
      selected.emplace_back(
          &row, SampleHeader{.cell = cell,
                             .rate_code = rate_code,
                             .relative_key = static_cast<std::uint16_t>(relative_key * 0x1p16),
                             .dither_seed = static_cast<std::uint16_t>(dither_random.get_bits_at(row.identity)),
                             .cost = round_to_bfloat16(cost)});
    }
    return selected;
  };
  Sample sample;
  for (const auto& [row, header] : map_chunks(select_rows) | std::views::join) {
    sample.headers.push_back(header);
    sample.weights.push_back(row->weight);
    sample.locations.push_back(row->location);
  }
  keep_stored_rows(sample);
  hash_values(sample);
  return sample_.emplace(std::move(sample));
}

const SampleHeader& SiteSampler::get_header(std::uint32_t sample_index) {
  const std::vector<SampleHeader>& headers = get_sample().headers;
  check_argument(sample_index < headers.size(), "cannot read sample_index={}, expected below {}", sample_index,
                 headers.size());
  return headers[sample_index];
}

void SiteSampler::visit_sampled_rows(std::span<const std::uint32_t> sample_indexes,
                                     const IndexReader::RowVisitor& visit_row) {
  if (!sample_indexes.empty()) std::ignore = get_header(std::ranges::max(sample_indexes));
  const ColumnTransform& transform = get_rows().get_transform();
  const Sample& sample = get_sample();
  visit_stored_rows(sample, sample_indexes, [&](std::size_t index, std::span<float> values) {
    transform.round_row(values, reader_.get_origin(sample.locations[sample_indexes[index]].segment_index));
    scale_values(view_as_matrix(values), value_scale_);
    clear_negative_zeros(values);
    visit_row(index, values);
  });
}

Matrix SiteSampler::read_sampled_rows(std::span<const std::uint32_t> sample_indexes) {
  Matrix rows(sample_indexes.size(), plan_.dimension);
  visit_sampled_rows(sample_indexes, [&](std::size_t index, std::span<float> values) {
    std::ranges::copy(values, rows.get_row(index).begin());
  });
  return rows;
}

proto::SamplePage SiteSampler::read_page(std::uint32_t first_sample_index) {
  const Sample& sample = get_sample();
  const auto page_view = std::views::drop(first_sample_index) | std::views::take(plan_.page_header_count);
  proto::SamplePage page;
  page.set_sample_size(static_cast<std::uint32_t>(sample.headers.size()));
  page.set_headers(view_bytes(std::span(sample.headers) | page_view));
  const auto weights = std::span(sample.weights) | page_view;
  if (std::ranges::any_of(weights, [](double weight) { return weight != 1; })) {
    page.mutable_weights()->Assign(weights.begin(), weights.end());
  }
  return page;
}

std::string SiteSampler::encode_rows(std::span<const std::uint32_t> sample_indexes) {
  const ModuloCodec codec(plan_.dimension, plan_.bit_count, seed_);
  const std::size_t row_size_bytes = ModuloCodec::get_row_size_bytes(plan_.dimension, plan_.bit_count);
  std::string bytes(sample_indexes.size() * row_size_bytes, 0);
  visit_sampled_rows(sample_indexes, [&](std::size_t index, std::span<float> values) {
    const SampleHeader& header = get_header(sample_indexes[index]);
    const double cost = kReferenceCostFactor * (widen_bfloat16(header.cost) + get_rates().get_mean_cost(header.cell));
    codec.encode_row(values, cost, get_modulo_key(header),
                     std::span(bytes).subspan(index * row_size_bytes, row_size_bytes));
  });
  return bytes;
}

std::string SiteSampler::handle_request(const proto::SamplingRequest& request) {
  if (request.has_measure()) return measure_segments(reader_).SerializeAsString();
  if (request.has_draw()) return draw_seeds(request.draw()).SerializeAsString();
  if (request.has_count()) return count_cells().SerializeAsString();
  if (request.has_check_depth()) return check_depth().SerializeAsString();
  if (request.has_first_sample_index()) return read_page(request.first_sample_index()).SerializeAsString();
  check_argument(request.has_rows(), "cannot sample: operation={} is not for a site",
                 std::to_underlying(request.operation_case()));
  if (!request.rows().is_exact()) return encode_rows(request.rows().sample_indexes());
  return std::string(view_bytes(read_sampled_rows(request.rows().sample_indexes()).get_view().get_values()));
}

}  // namespace coreset
