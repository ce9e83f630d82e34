#pragma once

#include <cstdint>
#include <cstdlib>
#include <span>
#include <string>

#include "base/error.h"
#include "base/parallel.h"

namespace coreset {

// An input's first byte selects one of a fuzzer's valid messages, and the rest is a list of edits to it, so that
// fuzzing reaches every part of a decoder without a stored corpus.
struct FuzzInput {
  FuzzInput(const std::uint8_t* data, std::size_t size) {
    [[maybe_unused]] static const bool is_initialized = (set_thread_count(1), true);
    if (size == 0) return;
    message_index = data[0];
    edits = {data + 1, size - 1};
  }

  // An edit is a 16-bit position and a mask to XOR into that byte. Mask 0 truncates the message there.
  [[nodiscard]] std::string mutate_message(std::string message) const {
    for (std::size_t first = 0; first + 3 <= edits.size() && !message.empty(); first += 3) {
      const std::size_t position = (edits[first] + 256U * edits[first + 1]) % message.size();
      message[position] = static_cast<char>(message[position] ^ edits[first + 2]);
      if (edits[first + 2] == 0) message.resize(position);
    }
    return message;
  }

  std::size_t message_index = 0;
  std::span<const std::uint8_t> edits;
};

inline void check_invariant(bool condition) {
  if (!condition) std::abort();
}

}  // namespace coreset
