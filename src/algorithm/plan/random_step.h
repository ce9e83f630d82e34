#pragma once

#include <cstdint>

namespace coreset {

// The second part of every random key, after the job's seed. The values are part of the algorithm version.
enum RandomStep : std::uint8_t {
  kSplitDraws = 1,
  kDrawCandidates = 2,
  kAcceptCandidates = 3,
  kSampleReservoir = 4,
  kThinResends = 5,
  kDrawResiduals = 6,
  kChooseProbes = 8,
};

}  // namespace coreset
