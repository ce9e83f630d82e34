#include "algorithm/coreset/anchor_weights.h"

#include <algorithm>
#include <span>
#include <vector>

#include "algorithm/clusters/compact_totals.h"

namespace coreset {
namespace {

constexpr int kBitCount = 7;

std::string compress_rounded(std::span<const float> values) {
  std::vector<double> rounded(values.size());
  std::ranges::transform(values, rounded.begin(), [](double value) { return round_significand(value, kBitCount); });
  return compress_totals(rounded);
}

}  // namespace

proto::EncodedAnchorWeights encode_anchor_weights(const proto::AnchorWeights& weights) {
  proto::EncodedAnchorWeights encoded;
  encoded.set_factors(compress_rounded(weights.factors()));
  encoded.set_totals(compress_rounded(weights.totals()));
  return encoded;
}

proto::AnchorWeights decode_anchor_weights(const proto::EncodedAnchorWeights& encoded, std::size_t anchor_count) {
  proto::AnchorWeights weights;
  for (const double factor : decompress_totals(encoded.factors(), anchor_count))
    weights.add_factors(static_cast<float>(factor));
  for (const double total : decompress_totals(encoded.totals(), anchor_count))
    weights.add_totals(static_cast<float>(total));
  return weights;
}

}  // namespace coreset
