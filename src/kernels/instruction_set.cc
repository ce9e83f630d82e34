#include "kernels/instruction_set.h"

#include <hwy/targets.h>

#include <cstdlib>
#include <string_view>

namespace coreset {
namespace {

// The first call precedes any hwy::DisableTargets().
bool has_avx512() noexcept {
  static const bool result = (hwy::SupportedTargets() & HWY_AVX3_DL) != 0;
  return result;
}

}  // namespace

std::vector<InstructionSet> list_instruction_sets() {
  if (has_avx512()) return {InstructionSet::kAvx2, InstructionSet::kAvx512};
  return {InstructionSet::kAvx2};
}

InstructionSet get_default_instruction_set() noexcept {
  const char* name = std::getenv("CORESET_INSTRUCTION_SET");  // NOLINT(concurrency-mt-unsafe)
  const bool is_avx2_forced = name != nullptr && std::string_view(name) == "avx2";
  return has_avx512() && !is_avx2_forced ? InstructionSet::kAvx512 : InstructionSet::kAvx2;
}

void set_instruction_set(InstructionSet instruction_set) noexcept {
  const bool uses_avx512 = has_avx512() && instruction_set == InstructionSet::kAvx512;
  hwy::DisableTargets(uses_avx512 ? 0 : HWY_AVX3_DL);
  hwy::GetChosenTarget().Update(hwy::SupportedTargets());
}

}  // namespace coreset
