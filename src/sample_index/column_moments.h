#pragma once

#include <cstddef>
#include <vector>

namespace coreset {

// The weighted moments of a set of rows. A constant column has its exact value as mean, and a scatter of 0.
struct ColumnMoments {
  double weight = 0;
  // Per column; empty if `weight` is 0.
  std::vector<double> means;
  std::vector<double> scatters;  // The weighted sum of squared differences from the mean.
};

// Adds the rows that `part` describes, which have the same dimension.
inline void merge_moments(ColumnMoments& moments, const ColumnMoments& part) {
  if (part.weight == 0) return;
  if (moments.weight == 0) {
    moments = part;
    return;
  }
  const double share = part.weight / (moments.weight + part.weight);
  for (std::size_t column = 0; column < moments.means.size(); ++column) {
    const double difference = part.means[column] - moments.means[column];
    moments.means[column] += difference * share;
    moments.scatters[column] += part.scatters[column] + difference * difference * moments.weight * share;
  }
  moments.weight += part.weight;
}

}  // namespace coreset
