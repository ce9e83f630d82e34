#pragma once

#include <cstdint>
#include <vector>

// Selects the target of HWY_DYNAMIC_DISPATCH. Every source file that dispatches includes this header, which applies
// the environment variable CORESET_INSTRUCTION_SET before main() starts.
namespace coreset {

enum class InstructionSet : std::uint8_t {
  kAvx2,    // HWY_AVX2.
  kAvx512,  // HWY_AVX3_DL: AVX-512 with VNNI, VBMI and VBMI2.
  kAmx,     // The same, and AMX for int8 matrix products.
};

// Returns the instruction sets that this CPU supports, the fastest last.
std::vector<InstructionSet> list_instruction_sets();

// Returns the fastest supported instruction set, up to CORESET_INSTRUCTION_SET if that is "avx2" or "avx512".
InstructionSet get_default_instruction_set() noexcept;

// Makes all kernels use `instruction_set` if the CPU supports it. Not thread-safe: no kernel may be running.
void set_instruction_set(InstructionSet instruction_set) noexcept;

bool is_amx_enabled() noexcept;

inline const bool kIsInstructionSetInitialized = (set_instruction_set(get_default_instruction_set()), true);

}  // namespace coreset
