#include "algorithm/clusters/compact_totals.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "base/error.h"
#include "base/random.h"

namespace coreset {
namespace {

constexpr int kCompressionLevel = 1;
constexpr std::size_t kPlaneCount = sizeof(double);
// Of a Zstandard frame that stores its input, besides 3 bytes per 128 KiB.
constexpr std::size_t kFrameOverheadBytes = 16;

// `dither` is uniform, and its high bits are the threshold for rounding up.
double round_with_dither(double value, int bit_count, std::uint64_t dither) {
  const int discarded_count = std::numeric_limits<double>::digits - 1 - bit_count;
  const std::uint64_t bits = std::bit_cast<std::uint64_t>(value) + (dither >> (64 - discarded_count));
  return std::bit_cast<double>(bits >> discarded_count << discarded_count);
}

// Plane 0 has the most significant byte of each value.
std::size_t get_plane_shift(std::size_t plane) { return 8 * (kPlaneCount - 1 - plane); }

}  // namespace

double round_significand(double value, int bit_count) {
  return round_with_dither(value, bit_count, std::uint64_t{1} << 63);
}

void round_estimates(std::span<double> values, std::span<const std::uint8_t> is_estimate, int bit_count) {
  double* largest = nullptr;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (is_estimate[index] != 0 && (largest == nullptr || values[index] > *largest)) largest = &values[index];
  }
  double error = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (is_estimate[index] == 0 || &values[index] == largest) continue;
    const double rounded = round_with_dither(values[index], bit_count, RandomStream{index}.draw_bits());
    error += values[index] - rounded;
    values[index] = rounded;
  }
  if (largest != nullptr) *largest += error;
}

// Each plane of bytes has its own frame, and so its own Huffman code. The last planes are omitted if they are zero.
std::string compress_totals(std::span<const double> values) {
  std::uint64_t used_bits = 0;
  for (const double value : values) used_bits |= std::bit_cast<std::uint64_t>(value);
  std::string output;
  std::string bytes(values.size(), 0);
  std::string frame(ZSTD_compressBound(values.size()), 0);
  for (std::size_t plane = 0; used_bits != 0; ++plane, used_bits <<= 8) {
    std::ranges::transform(values, bytes.begin(), [&](double value) {
      return static_cast<char>(std::bit_cast<std::uint64_t>(value) >> get_plane_shift(plane));
    });
    const std::size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), kCompressionLevel);
    if (ZSTD_isError(size) != 0) throw Error(ErrorCode::kInternal, "cannot compress: {}", ZSTD_getErrorName(size));
    output.append(frame, 0, size);
  }
  return output;
}

std::vector<double> decompress_totals(std::string_view bytes, std::size_t count) {
  std::vector<std::uint8_t> planes(kPlaneCount * count);
  const std::size_t size = ZSTD_decompress(planes.data(), planes.size(), bytes.data(), bytes.size());
  check_argument(ZSTD_isError(size) == 0 && (count == 0 || size % count == 0),
                 "cannot decompress totals of count={}: size_bytes={} are malformed", count, bytes.size());
  std::vector<double> values(count);
  for (std::size_t index = 0; index < count; ++index) {
    std::uint64_t bits = 0;
    for (std::size_t plane = 0; plane < size / count; ++plane)
      bits |= std::uint64_t{planes[plane * count + index]} << get_plane_shift(plane);
    values[index] = std::bit_cast<double>(bits);
    check_argument(values[index] >= 0 && std::isfinite(values[index]),
                   "cannot use total={} at index={}: expected a finite and non-negative value", values[index], index);
  }
  return values;
}

std::size_t bound_compressed_totals(std::size_t count) {
  return kPlaneCount * (count + count / 1024 + kFrameOverheadBytes);
}

}  // namespace coreset
