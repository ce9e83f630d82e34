#pragma once

#include <array>
#include <cstddef>

namespace coreset {

// Returns the sum of term(index) over [0, count), in a fixed order that the compiler can vectorize.
template <typename Term>
double sum_terms(std::size_t count, const Term& term) {
  std::array<double, 8> sums{};
  std::size_t first = 0;
  for (; first + sums.size() <= count; first += sums.size()) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane) sums[lane] += term(first + lane);
  }
  for (; first < count; ++first) sums[0] += term(first);
  return ((sums[0] + sums[1]) + (sums[2] + sums[3])) + ((sums[4] + sums[5]) + (sums[6] + sums[7]));
}

}  // namespace coreset
