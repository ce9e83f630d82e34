#pragma once

#include <memory>
#include <string>

namespace coreset {

// Immutable.
using SharedBytes = std::shared_ptr<const std::string>;

// Returns `bytes`, which the process stores once however often it interns them. A leader and its job store's replica
// thus share the log, although they exchange serialized entries. Thread-safe.
[[nodiscard]] SharedBytes intern_bytes(std::string bytes);

}  // namespace coreset
