#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// Every region sends totals per cluster, cell and anchor. Most are estimates, and travel with only the bits that exceed
// their sampling error. All values are finite and non-negative.
namespace coreset {

// Returns the nearest value with `bit_count` bits after its leading one, which is 0 to 51.
[[nodiscard]] double round_significand(double value, int bit_count);

// Rounds the `values` with a nonzero `is_estimate` up or down to such bits, without bias. The largest of them takes the
// others' errors instead, so the sum stays. `bit_count` leaves its root mean square error at sqrt(count) / 2^bit_count
// of the value or less.
void round_estimates(std::span<double> values, std::span<const std::uint8_t> is_estimate, int bit_count);

// Lossless. Trailing zero bits take almost no space.
[[nodiscard]] std::string compress_totals(std::span<const double> values);
// Throws kInvalidArgument unless `bytes` has `count` values.
[[nodiscard]] std::vector<double> decompress_totals(std::string_view bytes, std::size_t count);
[[nodiscard]] std::size_t bound_compressed_totals(std::size_t count);

}  // namespace coreset
