#include "algorithm/coreset/row_attributes.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <ranges>

#include "base/error.h"
#include "base/message.h"

namespace coreset {
namespace {

constexpr int kCompressionLevel = 1;
constexpr std::size_t kMaxSequenceLength = 1 << 26;
// A magnitude's code is its float64 bits without these.
constexpr int kDiscardedBitCount = 47;
constexpr std::uint32_t kMaxMagnitudeCode =
    std::bit_cast<std::uint64_t>(std::numeric_limits<double>::max()) >> kDiscardedBitCount;

}  // namespace

std::string compress_sequence(std::span<const std::uint32_t> values) {
  proto::Sequence sequence;
  for (std::uint32_t previous = 0; const std::uint32_t value : values)
    sequence.add_differences(static_cast<std::int32_t>(value - std::exchange(previous, value)));
  const std::string input = sequence.SerializeAsString();
  std::string output(ZSTD_compressBound(input.size()), 0);
  const std::size_t size = ZSTD_compress(output.data(), output.size(), input.data(), input.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) throw Error(ErrorCode::kInternal, "cannot compress: {}", ZSTD_getErrorName(size));
  output.resize(size);
  return output;
}

std::vector<std::uint32_t> decompress_sequence(std::string_view bytes, std::size_t count, std::size_t limit) {
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  check_argument(count <= kMaxSequenceLength && size <= 5 * count + 8,
                 "cannot decompress a sequence of count={}: the frame has size_bytes={}", count, size);
  std::string output(size, 0);
  check_argument(ZSTD_decompress(output.data(), output.size(), bytes.data(), bytes.size()) == size,
                 "cannot decompress a sequence of count={}: size_bytes={} are malformed", count, bytes.size());
  const auto sequence = parse_message<proto::Sequence>(output);
  check_argument(std::cmp_equal(sequence.differences_size(), count), "cannot use a sequence: count={}, expected {}",
                 sequence.differences_size(), count);
  std::vector<std::uint32_t> values;
  values.reserve(count);
  for (std::uint32_t value = 0; const std::int32_t difference : sequence.differences()) {
    values.push_back(value += difference);
    check_argument(value < limit, "cannot use a sequence: value={}, expected below {}", value, limit);
  }
  return values;
}

std::string compress_magnitudes(std::span<const double> values) {
  std::vector<std::uint32_t> codes(values.size());
  std::ranges::transform(values, codes.begin(), [](double value) {
    const std::uint64_t half_steps = std::bit_cast<std::uint64_t>(std::abs(value)) >> (kDiscardedBitCount - 1);
    return std::min(static_cast<std::uint32_t>((half_steps + 1) / 2), kMaxMagnitudeCode);
  });
  return compress_sequence(codes);
}

std::vector<double> decompress_magnitudes(std::string_view bytes, std::size_t count) {
  const std::vector<std::uint32_t> codes = decompress_sequence(bytes, count, kMaxMagnitudeCode + 1);
  std::vector<double> values(count);
  std::ranges::transform(codes, values.begin(),
                         [](std::uint64_t code) { return std::bit_cast<double>(code << kDiscardedBitCount); });
  return values;
}

void RowAttributes::append_row(const RowAttributes& source, std::size_t row) {
  labels.push_back(source.labels[row]);
  weights.push_back(source.weights[row]);
  strata.push_back(source.strata[row]);
}

void RowAttributes::sort_rows() {
  const auto rows = std::views::zip(labels, weights, strata);
  if (!std::ranges::is_sorted(rows)) std::ranges::sort(rows);
}

proto::RowAttributes encode_attributes(const RowAttributes& attributes) {
  std::vector<double> weights = attributes.weights;
  std::ranges::sort(weights);
  weights.erase(std::ranges::unique(weights).begin(), weights.end());
  std::vector<std::uint32_t> weight_indexes;
  weight_indexes.reserve(attributes.weights.size());
  for (const double weight : attributes.weights)
    weight_indexes.push_back(std::ranges::lower_bound(weights, weight) - weights.begin());

  proto::RowAttributes encoded;
  encoded.set_row_count(attributes.labels.size());
  encoded.set_labels(compress_sequence(attributes.labels));
  encoded.set_weight_indexes(compress_sequence(weight_indexes));
  encoded.mutable_weights()->Assign(weights.begin(), weights.end());
  encoded.set_strata(compress_sequence(attributes.strata));
  return encoded;
}

RowAttributes decode_attributes(const proto::RowAttributes& encoded, std::size_t anchor_count) {
  RowAttributes attributes{.labels = decompress_sequence(encoded.labels(), encoded.row_count(), anchor_count)};
  for (const std::uint32_t index :
       decompress_sequence(encoded.weight_indexes(), encoded.row_count(), encoded.weights_size()))
    attributes.weights.push_back(encoded.weights(static_cast<int>(index)));
  check_argument(std::ranges::none_of(encoded.weights(), [](double weight) { return std::isnan(weight); }),
                 "cannot decode row attributes: a weight is NaN");
  attributes.strata = encoded.strata().empty() ? std::vector<std::uint32_t>(encoded.row_count())
                                               : decompress_sequence(encoded.strata(), encoded.row_count(), UINT32_MAX);
  return attributes;
}

}  // namespace coreset
