#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/solver/coreset_sampler.h"
#include "algorithm/solver/solver.h"
#include "proto/refinement.pb.h"

// Finds changes inside blocks of neighboring clusters. Over all clusters they average out, the more so the larger k is.
//
// Each block has a cost profile, which shows weak topics, and a search, which shows structure of a higher order. The
// coreset has too few rows to exploit either: a search overfits them, and loses 0.3 to 3% on the validation rows. But
// that loss is the same on every night until the rows change, so the gain is compared with the baseline's, and not with
// 0.
namespace coreset {

struct ChosenBlock {
  std::size_t index;
  double weight;  // The share of the cost that it stands for.
};

// A systematic sample of about `share` of the blocks' `k` centers, with probabilities in proportion to their `costs`.
// Neighboring blocks have consecutive indexes, so every large group of them has its share of the sample. A block of
// probability p is in one of any 2/p samples with consecutive values of `search_index`.
std::vector<ChosenBlock> choose_blocks(std::span<const double> costs, double share, std::size_t k,
                                       std::uint32_t search_index);

// Divides `centers` into blocks, and measures each on a sample of all slices. Returns nothing if the gains are too
// noisy to show a change, as in few dimensions.
std::optional<proto::BlockBaseline> measure_block_baseline(CoresetSampler& sampler, const SolverOptions& options,
                                                           MatrixView centers);

// Returns the range that have_blocks_changed() reads.
SampleRange choose_block_range(std::uint64_t coreset_row_count, const proto::BlockBaseline& baseline);

// Returns whether the blocks' newest rows differ from `baseline`, which was measured for the same `centers`. Throws
// kInvalidArgument if it does not fit those.
bool have_blocks_changed(CoresetSampler& sampler, const SolverOptions& options, const proto::BlockBaseline& baseline,
                         MatrixView centers);

}  // namespace coreset
