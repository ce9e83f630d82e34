#pragma once

#include <cstdint>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/sampling/sensitivity.h"
#include "base/bfloat16.h"

namespace coreset {

// What a relay learns about a sampled row before its values.
struct [[gnu::packed]] SampleHeader {
  // Rows with the same cell and hash are merged. A false match, about one in twenty jobs of 6 million rows, replaces
  // one sampled row with another from its cell.
  std::uint32_t value_hash;
  std::uint32_t cell : 32 - kRateCodeBitCount;
  std::uint32_t rate_code : kRateCodeBitCount;
  std::uint16_t relative_key;  // In units of 2^-16.
  std::uint16_t dither_seed;
  Bfloat16 cost;
};
static_assert(sizeof(SampleHeader) == kSampleHeaderSizeBytes);

// Returns the dither key of the row's modulo code.
inline std::uint32_t get_modulo_key(const SampleHeader& header) { return header.value_hash + header.dither_seed; }

}  // namespace coreset
