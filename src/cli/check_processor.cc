// Ends the program with a message, instead of SIGILL, on a processor that lacks the instructions of the other files.
// Compiled for any x86-64 processor, so it must share no inline function with them.

#include <unistd.h>

#include <cstdio>

namespace {

// 101 runs before every other initializer of the program.
[[gnu::constructor(101)]] void check_processor() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("x86-64-v3") && __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul")) return;
  static_cast<void>(std::fputs(
      "coreset needs an x86-64-v3 processor (AVX2, FMA, BMI2) with AES and PCLMULQDQ, which this host lacks; "
      "in a virtual machine, select the host's CPU model\n",
      stderr));
  ::_exit(1);
}

}  // namespace
