#pragma once

#include <cstdint>

namespace coreset {

// The second part of every random key, after the job's seed. The values are part of the algorithm version.
enum RandomStep : std::uint8_t {
  kDrawCandidates = 2,
  kDitherRows = 3,
  kSampleReservoir = 4,
  kChooseRepresentatives = 5,
  kDrawResiduals = 6,
};

}  // namespace coreset
