#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/error.h"

namespace coreset {

// Throws kInvalidArgument if the initial centers and the rows both name a column, and the names differ.
inline void check_initial_feature_names(const std::vector<std::string>& initial_names,
                                        const std::vector<std::string>& row_names) {
  const auto [name, expected_name] = std::ranges::mismatch(initial_names, row_names);
  if (name == initial_names.end() || expected_name == row_names.end()) return;
  throw Error(ErrorCode::kInvalidArgument,
              "the initial centers have column={:?} at index={}, expected {:?} as in the rows; give both the same "
              "columns in the same order, or pass the centers as a plain array",
              *name, name - initial_names.begin(), *expected_name);
}

}  // namespace coreset
