#include "algorithm/reservoir/compact_rows.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "algorithm/reservoir/residual_codes.h"
#include "base/guarded.h"
#include "base/matrix_operations.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockValueCount = 1 << 15;
// Codes that need no anchor decode from a fifth of the memory. They are used if they add at most this share of noise.
constexpr float kMaxUnanchoredNoiseShare = 1.0F / 16;

// The row is origin + scale * codes, or without codes the origin itself.
struct RowReference {
  const std::int8_t* codes;
  const RowView* origins;  // Null for an origin of zeros.
  std::uint32_t origin_index;
  float scale;
};

using Owners = std::vector<std::shared_ptr<const void>>;

struct EncodedValues {
  std::shared_ptr<std::int8_t> codes;
  // Per block.
  std::vector<Matrix> float32_rows;
  std::vector<RowView> float32_views;
};

// A sample has thousands of parts. In shared slabs, their codes get huge pages, follow the memory limit, and return to
// the operating system.
std::shared_ptr<std::int8_t> allocate_codes(std::size_t size_bytes) {
  constexpr std::size_t kSlabSizeBytes = 32 << 20;
  constexpr std::size_t kAlignment = 64;
  struct OpenSlab {
    std::weak_ptr<Buffer<std::int8_t>> slab;
    std::size_t used_bytes = 0;
  };
  static Guarded<OpenSlab> open_slab;
  if (size_bytes == 0) return nullptr;
  const auto open = open_slab.lock();
  std::shared_ptr<Buffer<std::int8_t>> slab = open->slab.lock();
  if (!slab || open->used_bytes + size_bytes > slab->size()) {
    slab = std::make_shared<Buffer<std::int8_t>>(std::max(size_bytes, kSlabSizeBytes));
    *open = {slab};
  }
  const std::size_t offset = open->used_bytes;
  open->used_bytes += (size_bytes + kAlignment - 1) / kAlignment * kAlignment;
  return {slab, slab->data() + offset};
}

}  // namespace

struct CompactRows::State final : RowDecoder {
  State(std::size_t count, std::size_t dimension) : row_count(count), zeros(dimension, 0) {}

  [[nodiscard]] RowReference get_reference(std::size_t index) const {
    return source ? RowReference{nullptr, source.get(), static_cast<std::uint32_t>(index), 0} : references[index];
  }

  void decode_row(std::size_t index, std::span<float> output) const override {
    const auto [codes, origins, origin_index, scale] = get_reference(index);
    if (origins != nullptr) origins->copy_row(origin_index, output);
    if (codes != nullptr) decode_residual(codes, scale, origins != nullptr ? output.data() : zeros.data(), output);
    scale_values<float>({output.data(), 1, output.size()}, factor);
  }

  void prefetch_row(std::size_t index, std::size_t later_index) const override {
    if (!source) {
      // A reference may span two cache lines.
      __builtin_prefetch(&references[later_index]);
      __builtin_prefetch(&references[later_index].scale);
    }
    const auto [codes, origins, origin_index, scale] = get_reference(index);
    if (codes != nullptr) prefetch_values<std::int8_t>({codes, zeros.size()});
    if (origins != nullptr) origins->prefetch_row(std::array{origin_index}, 0);
  }

  std::size_t row_count;
  Buffer<float> zeros;
  // Only one of the two is set.
  std::shared_ptr<const RowView> source;
  Buffer<RowReference> references;
  double factor = 1;
  std::shared_ptr<const Owners> owners;  // Shared, since a sample has thousands.
};

CompactRows::CompactRows(Matrix rows) {
  const auto owner = std::make_shared<const Matrix>(std::move(rows));
  *this = CompactRows(*owner, owner);
}

CompactRows::CompactRows(RowView rows, std::shared_ptr<const void> owner) {
  auto state = std::make_shared<State>(rows.row_count, rows.dimension);
  state->source = std::make_shared<RowView>(rows);
  state->owners = std::make_shared<Owners>(Owners{std::move(owner), state->source});
  state_ = std::move(state);
}

CompactRows CompactRows::encode_rows(const BlockReader& read_block, std::span<const float> noise_costs,
                                     std::span<const std::uint32_t> labels, const CompactRows& anchors) {
  const std::size_t dimension = anchors.get_dimension();
  const std::size_t block_row_count = (kBlockValueCount / dimension / 32 + 1) * 32;
  const std::size_t block_count = labels.size() / block_row_count + 1;
  const bool has_noise = std::ranges::any_of(noise_costs, [](float cost) { return cost > 0; });
  const auto values =
      std::make_shared<EncodedValues>(allocate_codes(has_noise ? labels.size() * dimension : 0),
                                      std::vector<Matrix>(block_count), std::vector<RowView>(block_count));
  const auto anchor_view = std::make_shared<const RowView>(anchors.get_view());
  auto state = std::make_shared<State>(labels.size(), dimension);
  state->references.resize(labels.size());
  state->owners = std::make_shared<Owners>(Owners{values, anchors.state_, anchor_view});
  run_parallel_blocks(labels.size(), block_row_count, [&](std::size_t begin, std::size_t end) {
    Matrix block(end - begin, dimension);
    read_block(begin, block.get_mutable_view());
    Matrix buffer = anchor_view->make_buffer();
    std::vector<float> decoded(dimension);
    const auto try_origins = [&](std::size_t row, const RowView* origins, float max_error) {
      if (max_error <= 0) return false;
      const std::span<const float> origin = origins != nullptr ? origins->read_row(labels[row], buffer) : state->zeros;
      std::int8_t* codes = values->codes.get() + row * dimension;
      const float scale = encode_residual(block.get_row(row - begin), origin, codes);
      decode_residual(codes, scale, origin.data(), decoded);
      state->references[row] = {codes, origins, labels[row], scale};
      return compute_squared_distance(block.get_row(row - begin), decoded) < max_error;
    };
    RowView& float32_view = values->float32_views[begin / block_row_count];
    std::vector<std::uint32_t> float32_indexes;
    for (std::size_t row = begin; row < end; ++row) {
      if (try_origins(row, nullptr, kMaxUnanchoredNoiseShare * noise_costs[row]) ||
          try_origins(row, anchor_view.get(), noise_costs[row]))
        continue;
      state->references[row] = {nullptr, &float32_view, static_cast<std::uint32_t>(float32_indexes.size()), 0};
      float32_indexes.push_back(row - begin);
    }
    float32_view = values->float32_rows[begin / block_row_count] = gather_rows(block, float32_indexes);
  });
  return CompactRows(std::move(state));
}

CompactRows CompactRows::concatenate_rows(std::span<const CompactRows> parts, std::size_t dimension) {
  auto state = std::make_shared<State>(0, dimension);
  std::vector<std::size_t> first_rows;
  Owners owners;
  for (const CompactRows& part : parts) {
    first_rows.push_back(std::exchange(state->row_count, state->row_count + part.get_row_count()));
    owners.push_back(part.state_->owners);
  }
  state->owners = std::make_shared<Owners>(std::move(owners));
  state->references.resize(state->row_count);
  run_parallel(parts.size(), [&](std::size_t index) {
    const State& part = *parts[index].state_;
    for (std::size_t row = 0; row < part.row_count; ++row)
      state->references[first_rows[index] + row] = part.get_reference(row);
  });
  return CompactRows(std::move(state));
}

CompactRows CompactRows::select_rows(std::span<const std::size_t> indexes) const {
  auto state = std::make_shared<State>(indexes.size(), get_dimension());
  state->references.reserve(indexes.size());
  for (const std::size_t index : indexes) state->references.push_back(state_->get_reference(index));
  state->factor = state_->factor;
  state->owners = state_->owners;
  return CompactRows(std::move(state));
}

CompactRows CompactRows::scale_rows(double factor) const {
  if (factor == 1) return *this;
  auto state = std::make_shared<State>(*state_);
  state->factor *= factor;
  return CompactRows(std::move(state));
}

RowView CompactRows::get_view() const {
  if (state_->source && state_->factor == 1) return *state_->source;
  return {*state_, state_->row_count, state_->zeros.size()};
}

}  // namespace coreset
