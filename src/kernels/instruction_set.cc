#include "kernels/instruction_set.h"

#include <hwy/targets.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace coreset {
namespace {

bool uses_amx = false;

// The first call precedes any hwy::DisableTargets().
bool has_avx512() noexcept {
  static const bool result = (hwy::SupportedTargets() & HWY_AVX3_DL) != 0;
  return result;
}

// A process must request the tile registers (Linux, Documentation/arch/x86/xstate.rst), which may be refused.
bool has_amx() noexcept {
  constexpr int kRequestPermission = 0x1023;  // ARCH_REQ_XCOMP_PERM, which headers before Linux 5.16 lack.
  constexpr int kTileDataFeature = 18;
  __builtin_cpu_init();
  static const bool result = has_avx512() && __builtin_cpu_supports("amx-int8") &&
                             syscall(SYS_arch_prctl, kRequestPermission, kTileDataFeature) == 0;
  return result;
}

}  // namespace

std::vector<InstructionSet> list_instruction_sets() {
  std::vector instruction_sets{InstructionSet::kAvx2};
  if (has_avx512()) instruction_sets.push_back(InstructionSet::kAvx512);
  if (has_amx()) instruction_sets.push_back(InstructionSet::kAmx);
  return instruction_sets;
}

InstructionSet get_default_instruction_set() noexcept {
  const char* value = std::getenv("CORESET_INSTRUCTION_SET");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view name = value == nullptr ? "" : value;
  if (name == "avx2" || !has_avx512()) return InstructionSet::kAvx2;
  return name == "avx512" || !has_amx() ? InstructionSet::kAvx512 : InstructionSet::kAmx;
}

void set_instruction_set(InstructionSet instruction_set) noexcept {
  const bool uses_avx512 = has_avx512() && instruction_set >= InstructionSet::kAvx512;
  uses_amx = instruction_set == InstructionSet::kAmx && has_amx();
  hwy::DisableTargets(uses_avx512 ? 0 : HWY_AVX3_DL);
  hwy::GetChosenTarget().Update(hwy::SupportedTargets());
}

bool is_amx_enabled() noexcept { return uses_amx; }

}  // namespace coreset
