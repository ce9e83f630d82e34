#include "site/site_job.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/row_hash.h"
#include "algorithm/seeding/seeding.h"
#include "base/matrix_operations.h"
#include "base/value_scale.h"
#include "codec/modulo_codec.h"
#include "codec/seed_codec.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kReadBlockRowCount = 512;
// A cost below this multiple of a rounding cost says little about the distance.
constexpr double kMinResolvedRatio = 9;

// Returns the squared distance of one typical float32 spacing in every coordinate, by the mean exponent.
double compute_resolution_cost(std::span<const float> row) {
  int exponent_sum = 0;
  int value_count = 0;
  for (const float value : row) {
    if (value == 0) continue;
    exponent_sum += std::ilogb(value);
    ++value_count;
  }
  return std::ldexp(static_cast<double>(row.size()), 2 * (exponent_sum / std::max(value_count, 1) - 23));
}

// Returns the cost that sets the quantizer's step. A cost that is mostly the sketch's rounding error says only that the
// distance is small, and noise cannot be subtracted from rows a few float32 values apart. Both get a lossless step.
double limit_reference_cost(double cost, double rounding_cost, std::span<const float> row) {
  // A step of 0.39 spacings. One that divides the spacing would concentrate the error in a few coordinates.
  constexpr double kLosslessFactor = 0.61;
  // The noise is isotropic, so it blurs a cell of low rank even after its cost is subtracted. A finer step than this
  // would make too many rows fail to decode.
  constexpr double kLossyFactor = 0.6;
  if (cost >= kMinResolvedRatio * rounding_cost) return kLossyFactor * cost;
  const double resolution_cost = compute_resolution_cost(row);
  return cost < std::max(rounding_cost, kMinResolvedRatio * resolution_cost)
             ? std::min(cost, kLosslessFactor * resolution_cost)
             : kLossyFactor * cost;
}

}  // namespace

SiteJob::SiteJob(SegmentStore& store, const proto::SiteRequest& request, const JobRows& rows, const JobLog& log)
    : store_(store),
      setup_(request.setup()),
      plan_(setup_),
      site_key_(compute_checksum(request.version().site())),
      value_scale_(compute_value_scale(setup_.max_magnitude())),
      rows_(rows),
      log_(log) {
  if (setup_.has_transform()) seed_counts_.push_back(0);
}

void SiteJob::apply_seeds(std::size_t log_size) {
  while (seed_counts_.size() <= log_size) {
    seeds_.resize(seed_counts_.back());
    decode_seeds(log_.get_entry(seed_counts_.size() - 1), seeds_);
    seed_counts_.push_back(seeds_.size());
  }
  const std::size_t seed_count = seed_counts_[log_size];
  if (assignment_ && assignment_->get_seed_count() == seed_count) return;
  cells_.reset();
  sample_.reset();
  if (!assignment_ || assignment_->get_seed_count() > seed_count) {
    if (!scratch_) scratch_ = store_.allocate_scratch(CellAssignment::get_state_size_bytes(rows_.get_row_count()));
    assignment_ =
        std::make_unique<CellAssignment>(rows_.get_sketches(), scratch_->get_bytes(), value_scale_ * value_scale_);
  }
  const std::size_t applied_count = assignment_->get_seed_count();
  assignment_->add_seeds(std::span(seeds_).subspan(applied_count, seed_count - applied_count));
}

const SiteCells& SiteJob::get_cells() {
  if (!cells_) cells_ = count_cells(*assignment_);
  return *cells_;
}

Matrix SiteJob::read_sorted_rows(std::span<const std::uint64_t> row_indexes) const {
  Matrix rows(row_indexes.size(), plan_.dimension);
  rows_.read_rows(row_indexes, rows.get_mutable_view());
  scale_values(rows.get_mutable_view(), value_scale_);
  // Turns -0 into 0, so that equal rows have equal hashes.
  for (float& value : rows.get_mutable_view().get_values()) value += 0.0F;
  return rows;
}

Matrix SiteJob::read_rows(std::span<const std::uint64_t> row_indexes) const {
  std::vector<std::size_t> order(row_indexes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return row_indexes[index]; });
  std::vector<std::uint64_t> sorted_indexes(order.size());
  std::vector<std::size_t> ranks(order.size());
  for (std::size_t rank = 0; rank < order.size(); ++rank) {
    sorted_indexes[rank] = row_indexes[order[rank]];
    ranks[order[rank]] = rank;
  }
  return gather_rows(read_sorted_rows(sorted_indexes), ranks);
}

std::string SiteJob::read_references(const proto::ReferenceRequest& request) {
  const SiteCells& cells = get_cells();
  std::vector<std::uint64_t> row_indexes;
  for (const std::uint32_t cell : request.cells()) {
    check_argument(cell < cells.nearest_positions.size(), "cannot read a reference: cell={}, expected below {}", cell,
                   cells.nearest_positions.size());
    row_indexes.push_back(assignment_->get_row_index(cells.nearest_positions[cell]));
  }
  return std::string(view_bytes(read_rows(row_indexes).get_view().get_values()));
}

double SiteJob::estimate_unresolved_cost(std::span<const SampledRow> sample, MatrixView rows) const {
  // Below this ratio the sketch resolves the row's values nearly as well as float32 does.
  constexpr double kMinRoundingRatio = 0x1p12;
  std::vector<std::size_t> suspects;
  std::vector<std::uint64_t> reference_indexes;
  for (std::size_t index = 0; index < sample.size(); ++index) {
    const std::uint64_t position = sample[index].position;
    const double rounding_cost = assignment_->get_rounding_cost(position);
    if (assignment_->get_costs()[position] >= kMinResolvedRatio * rounding_cost ||
        rounding_cost < kMinRoundingRatio * compute_resolution_cost(rows.get_row(index)))
      continue;
    suspects.push_back(index);
    reference_indexes.push_back(
        assignment_->get_row_index(cells_->nearest_positions[assignment_->get_cells()[position]]));
  }
  if (suspects.empty()) return 0;

  const Matrix references = read_rows(reference_indexes);
  double cost = 0;
  for (std::size_t rank = 0; rank < suspects.size(); ++rank) {
    const SampledRow& suspect = sample[suspects[rank]];
    const std::span<const float> row = rows.get_row(suspects[rank]);
    const double rounding_cost = assignment_->get_rounding_cost(suspect.position);
    if (std::ranges::equal(row, references.get_row(rank)) ||
        compute_squared_distance(row, references.get_row(rank)) > rounding_cost / 4)
      continue;
    // An unsampled row may be anywhere within the rounding error. A sampled one only diverts seeds and samples.
    const double probability = widen_bfloat16(suspect.probability);
    cost += probability < 1 ? rounding_cost / probability : assignment_->get_costs()[suspect.position];
  }
  return cost;
}

proto::SampledRows SiteJob::encode_page(std::span<const SampledRow> page) const {
  proto::SampledRows reply;
  reply.set_dither_salt(static_cast<std::uint32_t>(site_key_));
  std::vector<std::uint32_t> hashes(page.size());
  std::vector<Bfloat16> probabilities(page.size());
  std::vector<std::string> payloads((page.size() + kReadBlockRowCount - 1) / kReadBlockRowCount);
  std::vector<double> unresolved_costs(payloads.size());
  const ModuloCodec codec(plan_.dimension, plan_.reservoir_bit_count, setup_.seed());
  const std::size_t encoded_size = plan_.get_sample_payload_size_bytes();

  run_parallel_blocks(page.size(), kReadBlockRowCount, [&](std::size_t begin, std::size_t end) {
    std::vector<std::uint64_t> row_indexes(end - begin);
    std::ranges::transform(page.subspan(begin, end - begin), row_indexes.begin(), &SampledRow::row_index);
    const Matrix rows = read_sorted_rows(row_indexes);
    unresolved_costs[begin / kReadBlockRowCount] = estimate_unresolved_cost(page.subspan(begin, end - begin), rows);
    std::string& payload = payloads[begin / kReadBlockRowCount];
    for (std::size_t index = begin; index < end; ++index) {
      const std::span<const float> row = rows.get_row(index - begin);
      hashes[index] = compute_row_hash(row);
      probabilities[index] = page[index].probability;
      if (plan_.is_reservoir_exact) {
        payload += view_bytes(row);
        continue;
      }
      // The reference is another row of the cell, so the distance to it follows both the row's and the cell's cost.
      const std::uint64_t position = page[index].position;
      const double cost = assignment_->get_costs()[position];
      const double reference_cost =
          limit_reference_cost((cost + rates_[assignment_->get_cells()[position]].mean_cost) / 2,
                               assignment_->get_rounding_cost(position), row);
      const float probability = widen_bfloat16(page[index].probability);
      if (cost == 0 || probability >= kHeavyRowScore) {
        probabilities[index] = round_to_bfloat16(-probability);
        continue;
      }
      payload.resize(payload.size() + encoded_size);
      codec.encode_row(row, reference_cost, hashes[index] ^ reply.dither_salt(), std::span(payload).last(encoded_size));
    }
  });

  for (const SampledRow& row : page) reply.add_cells(assignment_->get_cells()[row.position]);
  reply.mutable_row_hashes()->Assign(hashes.begin(), hashes.end());
  reply.set_unresolved_cost(std::accumulate(unresolved_costs.begin(), unresolved_costs.end(), 0.0));
  reply.set_probabilities(view_bytes(probabilities));
  reply.mutable_payloads()->reserve(payloads.empty() ? 0 : payloads.size() * payloads.front().size());
  for (const std::string& payload : payloads) *reply.mutable_payloads() += payload;
  return reply;
}

std::string SiteJob::read_sample(const proto::SampleRequest& request) {
  if (!sample_) {
    std::ignore = get_cells();
    rates_ = decode_rates(request.rates(), assignment_->get_seed_count());
    sample_ = sample_site(*assignment_, rates_, RandomStream{setup_.seed(), kSampleReservoir, site_key_});
  }
  const std::span<const SampledRow> sample = *sample_;
  if (request.exact_sample_indexes_size() > 0) {
    std::vector<std::uint64_t> row_indexes;
    for (const std::uint64_t index : request.exact_sample_indexes()) {
      check_argument(index < sample.size(), "cannot resend sample_index={}, expected below {}", index, sample.size());
      row_indexes.push_back(sample[index].row_index);
    }
    return std::string(view_bytes(read_rows(row_indexes).get_view().get_values()));
  }
  const std::uint64_t first = request.first_sample_index();
  check_argument(first <= sample.size(), "cannot read first_sample_index={}, expected at most {}", first,
                 sample.size());
  proto::SampledRows reply =
      encode_page(sample.subspan(first, std::min(plan_.sample_page_row_count, sample.size() - first)));
  reply.set_sample_size(sample.size());
  return reply.SerializeAsString();
}

Matrix SiteJob::read_sampled_rows(const proto::SiteRequest& request, std::span<const std::uint32_t> sample_indexes) {
  std::vector<std::uint64_t> row_indexes;
  for (const std::uint32_t index : sample_indexes) {
    check_argument(sample_ && index < sample_->size(), "job_id={} has no sample_index={}", request.job_id(), index);
    row_indexes.push_back((*sample_)[index].row_index);
  }
  return read_rows(row_indexes);
}

proto::SiteReply SiteJob::handle_request(const proto::SiteRequest& request) {
  proto::SiteReply reply;
  apply_seeds(get_prefix_size(request.log()));
  check_argument(request.has_draw() || assignment_->get_seed_count() > 0, "cannot serve job_id={}: seed_count=0",
                 request.job_id());
  if (request.has_draw()) {
    const proto::DrawRequest& draw = request.draw();
    check_argument(draw.draws_size() == 1 && draw.draws(0).draw_count() <= plan_.seeding.candidate_count,
                   "cannot draw: expected one entry with draw_count at most {}", plan_.seeding.candidate_count);
    reply.set_payload(
        draw_candidates(*assignment_, rows_.get_row_count(), draw.draws(0), setup_.seed(), draw.round(), site_key_)
            .SerializeAsString());
  } else if (request.has_count()) {
    reply.set_payload(get_cells().counts.SerializeAsString());
  } else if (request.has_reference()) {
    reply.set_payload(read_references(request.reference()));
  } else {
    check_argument(request.has_sample(), "cannot serve job_id={}: the request has no operation", request.job_id());
    reply.set_payload(read_sample(request.sample()));
  }
  return reply;
}

}  // namespace coreset
