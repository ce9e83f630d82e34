#include "algorithm/sampling/site_sampler.h"

#include <algorithm>
#include <boost/scope/scope_fail.hpp>
#include <cmath>
#include <ranges>
#include <utility>

#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/measurement.h"
#include "algorithm/sampling/region_totals.h"
#include "algorithm/sampling/row_selection.h"
#include "algorithm/seeding/seeding.h"
#include "base/bytes.h"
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

// A row of rate r adds r to the variance if it is sampled at that rate, and r²/π if its index probability π is lower.
// `cost_rate` leaves out the cells' equal share. That protects a cell that is far from all others, and such a cell has
// high scores. Requires `probability` below `cost_rate` and 1.
double compute_added_variance(double cost_rate, double probability) {
  return cost_rate * (cost_rate / decode_rate(encode_rate(probability, probability)) - 1);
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

SiteSampler::SiteSampler(const SegmentSource& source, const proto::JobSetup& setup, ScratchAllocator allocate_scratch,
                         SeedCache& seed_cache, std::string job_id)
    : plan_(setup),
      seed_(setup.seed()),
      value_scale_(compute_value_scale(setup.max_magnitude())),
      allocate_scratch_(std::move(allocate_scratch)),
      reader_(source, setup.dimension()),
      seed_cache_(seed_cache),
      job_id_(std::move(job_id)) {
  const std::vector<SnapshotSegment>& segments = source.list_segments();
  for (std::uint32_t segment = 0; segment <= segments.size(); ++segment) {
    if (segment == segments.size() || segments[segment].first_partition_row == 0) first_segments_.push_back(segment);
  }
}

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
  sample_ = {};
  if (entry.has_index_plan()) {
    rows_.emplace(reader_, entry.index_plan(), seed_, allocate_scratch_);
  } else if (entry.has_depth()) {
    get_rows().increase_depth(entry.depth());
  } else if (entry.has_rates()) {
    rates_.emplace(entry.rates(), update_tables().seeds.get_size());
    seed_cache_.store_tables(tables_, job_id_);
    mutable_tables_ = nullptr;
  } else if (entry.has_first_seed()) {
    clear_cells();
    encoded_seeds_ = entry.first_seed();
  } else {
    encoded_seeds_ += entry.seeds();
  }
}

void SiteSampler::clear_cells() {
  tables_ = nullptr;
  mutable_tables_ = nullptr;
  if (!rows_) return;
  for (IndexSample::Chunk& chunk : rows_->get_chunks()) chunk.cells.seed_count = 0;
}

const SeedTables& SiteSampler::update_tables() {
  const double cost_scale = value_scale_ * value_scale_;
  // Rows that have cells must keep their tables, since other tables may have added the seeds in other batches.
  if (!tables_) tables_ = seed_cache_.find_tables(encoded_seeds_, cost_scale);
  if (tables_ && tables_->encoded_seeds.size() == encoded_seeds_.size()) return *tables_;
  if (mutable_tables_ == nullptr) {
    const auto copy = std::make_shared<SeedTables>(tables_ ? *tables_ : SeedTables(cost_scale));
    mutable_tables_ = copy.get();
    tables_ = copy;
  }
  const boost::scope::scope_fail discard_tables([this] { clear_cells(); });
  mutable_tables_->extend_seeds(encoded_seeds_);
  return *tables_;
}

std::span<const IndexSample::Chunk> SiteSampler::update_chunks(std::span<const std::uint32_t> segments) {
  const SeedTables& tables = update_tables();
  check_argument(tables.seeds.get_size() > 0, "cannot sample: seed_count=0, expected at least 1");
  get_rows().read_segments(segments);
  const std::span<IndexSample::Chunk> chunks = get_rows().get_chunks();
  run_parallel(chunks.size(), [&](std::size_t index) { tables.assignment.update_rows(chunks[index].cells); });
  return chunks;
}

template <typename ComputePart>
auto SiteSampler::map_chunks(const ComputePart& compute_part) {
  const auto chunks = update_chunks(std::vector(std::from_range, std::views::iota(0U, first_segments_.back())));
  std::vector<decltype(compute_part(chunks.front()))> parts(chunks.size());
  run_parallel(chunks.size(), [&](std::size_t index) { parts[index] = compute_part(chunks[index]); });
  return parts;
}

proto::SiteCandidates SiteSampler::draw_seeds(const proto::DrawRequest& request) {
  const IndexSample& rows = get_rows();
  const auto draw_from_chunk = [&](const IndexSample::Chunk& chunk) {
    const auto get_row = [&](std::size_t row) {
      return std::pair(chunk.rows[row].identity, rows.get_sample_weight(chunk.rows[row]));
    };
    return draw_candidates(chunk.cells, get_row, tables_->seeds, request.draw_rate(),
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
  CellCountSums sums(update_tables().seeds.get_size());
  for (const IndexSample::Chunk* chunk : map_chunks([](const IndexSample::Chunk& updated) { return &updated; })) {
    report_progress();
    for (std::size_t index = 0; index < chunk->rows.size(); ++index) {
      const IndexSample::Row& row = chunk->rows[index];
      if (rates_ && rates_->is_saturated(chunk->cells.cells[index], row.weight)) continue;
      const double weight = rows.get_sample_weight(row);
      sums.weights[chunk->cells.cells[index]] += weight;
      sums.costs[chunk->cells.cells[index]] += weight * chunk->cells.costs[index];
      if (!row.is_outlier) sums.inlier_share += row.share / rows.get_probability(row);
    }
    sums.index_row_count += chunk->rows.size();
  }
  for (std::size_t segment = 0; segment < first_segments_.back(); ++segment)
    sums.zero_vector_count += rows.get_zero_vector_count(segment);
  sums.read_size_bytes = rows.get_read_size_bytes();
  return sums.encode_counts();
}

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
        variance += compute_added_variance(rate, probability) / rows.get_probability(row);
        probability *= 2;
      }
    }
    return part;
  };
  for (const proto::DepthCheck& part : map_chunks(check_chunk)) merge_depth_check(reply, part);
  return reply;
}

std::vector<const SiteSampler::SliceSample*> SiteSampler::select_slices(const proto::SampledRowList& slices) {
  std::vector<PartitionRuns> new_slices;
  std::vector<std::vector<std::uint32_t>> slice_segments;
  for (const proto::SampledRows& slice : slices.slices()) {
    PartitionRuns runs(std::from_range, slice.index_runs());
    if (sample_.slices.contains(runs) || std::ranges::contains(new_slices, runs)) continue;
    std::vector<std::uint32_t>& segments = slice_segments.emplace_back();
    for (const std::uint32_t partition : decode_partition_runs(runs, first_segments_.size())) {
      check_argument(partition < first_segments_.size(), "cannot sample partition_index={}, expected 1 to {}",
                     partition, first_segments_.size() - 1);
      segments.append_range(std::views::iota(first_segments_[partition - 1], first_segments_[partition]));
    }
    new_slices.push_back(std::move(runs));
  }
  if (!new_slices.empty()) {
    const RateTable& rates = get_rates();
    std::vector segments(std::from_range, slice_segments | std::views::join);
    std::ranges::sort(segments);
    check_argument(std::ranges::adjacent_find(segments) == segments.end(), "cannot sample slices that overlap");
    const auto chunks = update_chunks(segments);
    std::vector<SliceSelection> selections(new_slices.size());
    run_parallel(selections.size(), [&](std::size_t index) {
      selections[index] = select_slice(get_rows(), chunks, rates, slice_segments[index], seed_);
    });
    for (auto [runs, selection] : std::views::zip(new_slices, selections)) {
      sample_.slices[runs] = {static_cast<std::uint32_t>(sample_.headers.size()), std::move(selection.totals)};
      for (const auto& [row, header] : selection.rows) {
        sample_.headers.push_back(header);
        sample_.weights.push_back(row->weight);
        sample_.locations.push_back(row->location);
      }
    }
  }
  std::vector<const SliceSample*> samples;
  for (const proto::SampledRows& slice : slices.slices())
    samples.push_back(&sample_.slices.at({std::from_range, slice.index_runs()}));
  return samples;
}

proto::SampleTotalsReply SiteSampler::list_totals(const proto::SampledRowList& slices) {
  proto::SampleTotalsReply reply;
  for (std::size_t entry_count = 0; const SliceSample* slice : select_slices(slices)) {
    if (entry_count >= plan_.page_cell_count) break;
    *reply.add_slices() = slice->totals;
    entry_count += slice->totals.cell_increments_size();
  }
  reply.set_read_size_bytes(get_rows().get_read_size_bytes());
  return reply;
}

// Fresh memory costs more than generating a row again, or than reading a contiguous range of records again.
void SiteSampler::keep_stored_rows() {
  const std::vector<SegmentSummary>& summaries = reader_.get_summaries();
  const auto is_outlier = [&](RowLocation location) {
    return location.is_record != 0 && location.index < summaries[location.segment_index].header.outlier_count;
  };
  const auto new_locations = std::span(sample_.locations).subspan(sample_.loaded_row_count);
  std::int64_t outlier_count = 0;
  for (const SegmentSummary& summary : summaries) outlier_count += summary.header.outlier_count;
  const bool has_most_outliers = 2 * std::ranges::count_if(new_locations, is_outlier) > outlier_count;
  const bool is_generated = reader_.get_source().is_generated();
  const auto is_kept = [&](RowLocation location) {
    return is_outlier(location) ? !has_most_outliers : location.is_record != 0 || !is_generated;
  };
  const std::vector locations(std::from_range, new_locations | std::views::filter(is_kept));
  sample_.values.resize(sample_.locations.size());
  if (locations.empty()) return;
  const std::size_t row_size_bytes = plan_.dimension * sizeof(float);
  const std::shared_ptr<char> memory = allocate_scratch_(
      locations.size() * row_size_bytes, (sample_.loaded_row_count + locations.size()) * row_size_bytes);
  const MutableMatrixView rows{reinterpret_cast<float*>(memory.get()), locations.size(), plan_.dimension};
  reader_.read_rows(locations, [&](std::size_t row, std::span<float> values) {
    std::ranges::copy(values, rows.get_row(row).begin());
  });
  sample_.memory.push_back(memory);
  for (std::size_t index = sample_.loaded_row_count, row = 0; index < sample_.values.size(); ++index) {
    if (is_kept(sample_.locations[index])) sample_.values[index] = rows.get_row(row++).data();
  }
}

void SiteSampler::visit_stored_rows(std::span<const std::uint32_t> indexes,
                                    const IndexReader::RowVisitor& visit_row) const {
  std::vector<std::size_t> read_indexes;
  std::vector<RowLocation> locations;
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    if (sample_.values[indexes[index]] != nullptr) continue;
    read_indexes.push_back(index);
    locations.push_back(sample_.locations[indexes[index]]);
  }
  reader_.read_rows(locations, [&](std::size_t row, std::span<float> values) { visit_row(read_indexes[row], values); });
  run_parallel_blocks(indexes.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Buffer<float> values(plan_.dimension);
    for (std::size_t index = begin; index < end; ++index) {
      if (sample_.values[indexes[index]] == nullptr) continue;
      std::copy_n(sample_.values[indexes[index]], values.size(), values.begin());
      visit_row(index, values);
    }
  });
}

// Only normalization makes different rows equal. Float32 values that standardization merges must stay distinct, or the
// job would report a cost of 0.
void SiteSampler::hash_values() {
  const ColumnTransform& transform = get_rows().get_transform();
  const auto hash_row = [](std::span<float> values) {
    clear_negative_zeros(values);
    return compute_checksum(values);
  };
  const std::vector indexes(
      std::from_range, std::views::iota(sample_.loaded_row_count, static_cast<std::uint32_t>(sample_.headers.size())));
  visit_stored_rows(indexes, [&](std::size_t index, std::span<float> values) {
    const std::span<const double> origin = reader_.get_origin(sample_.locations[indexes[index]].segment_index);
    std::uint64_t hash = 0;
    if (!transform.is_cosine && !transform.is_identity()) {
      Buffer<float> source_values(values.begin(), values.end());
      ColumnTransform().round_row(source_values, origin);
      hash = hash_row(source_values);
    }
    transform.round_row(values, origin);
    sample_.headers[indexes[index]].value_hash = static_cast<std::uint32_t>(hash + hash_row(values));
  });
}

std::vector<std::uint32_t> SiteSampler::load_rows(const proto::SampledRowList& rows) {
  std::vector<std::uint32_t> indexes;
  for (const auto [slice, named] : std::views::zip(select_slices(rows), rows.slices())) {
    std::uint64_t end = std::uint64_t{named.range_start()} + named.range_size();
    for (const std::uint64_t index : named.sample_indexes()) end = std::max(end, index + 1);
    check_argument(end <= slice->totals.sample_size(), "cannot read sample_index={}, expected below {}", end - 1,
                   slice->totals.sample_size());
    for (const std::uint32_t index : named.sample_indexes()) indexes.push_back(slice->first_row + index);
    const std::uint32_t first = slice->first_row + named.range_start();
    indexes.append_range(std::views::iota(first, first + named.range_size()));
  }
  if (sample_.loaded_row_count < sample_.headers.size()) {
    keep_stored_rows();
    hash_values();
    sample_.loaded_row_count = static_cast<std::uint32_t>(sample_.headers.size());
  }
  return indexes;
}

void SiteSampler::visit_sampled_rows(std::span<const std::uint32_t> indexes, const IndexReader::RowVisitor& visit_row) {
  const ColumnTransform& transform = get_rows().get_transform();
  visit_stored_rows(indexes, [&](std::size_t index, std::span<float> values) {
    transform.round_row(values, reader_.get_origin(sample_.locations[indexes[index]].segment_index));
    scale_values(view_as_matrix(values), value_scale_);
    clear_negative_zeros(values);
    visit_row(index, values);
  });
}

Matrix SiteSampler::read_sampled_rows(const proto::SampledRowList& rows) {
  const std::vector<std::uint32_t> indexes = load_rows(rows);
  Matrix points(indexes.size(), plan_.dimension);
  visit_sampled_rows(indexes, [&](std::size_t index, std::span<float> values) {
    std::ranges::copy(values, points.get_row(index).begin());
  });
  return points;
}

proto::SamplePage SiteSampler::list_headers(const proto::SampledRowList& rows) {
  proto::SamplePage page;
  for (const std::uint32_t index : load_rows(rows)) {
    append_value(*page.mutable_headers(), sample_.headers[index]);
    page.add_weights(sample_.weights[index]);
  }
  if (std::ranges::all_of(page.weights(), [](double weight) { return weight == 1; })) page.clear_weights();
  return page;
}

std::string SiteSampler::encode_rows(const proto::SampledRowList& rows) {
  const std::vector<std::uint32_t> indexes = load_rows(rows);
  const ModuloCodec codec(plan_.dimension, plan_.bit_count, seed_);
  const std::size_t row_size_bytes = ModuloCodec::get_row_size_bytes(plan_.dimension, plan_.bit_count);
  std::string bytes(indexes.size() * row_size_bytes, 0);
  visit_sampled_rows(indexes, [&](std::size_t index, std::span<float> values) {
    const SampleHeader& header = sample_.headers[indexes[index]];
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
  if (request.has_totals()) return list_totals(request.totals()).SerializeAsString();
  if (request.has_headers()) return list_headers(request.headers()).SerializeAsString();
  if (request.has_coded_rows()) return encode_rows(request.coded_rows());
  check_argument(request.has_exact_rows(), "cannot sample: operation={} is not for a site",
                 std::to_underlying(request.operation_case()));
  return std::string(view_bytes(read_sampled_rows(request.exact_rows()).get_view().get_values()));
}

}  // namespace coreset
