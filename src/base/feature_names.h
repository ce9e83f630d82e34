#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/error.h"

namespace coreset {

// Throws kInvalidArgument if the initial centers and the rows name equally many columns, and the names differ.
// Each list has one name per feature, or the name of a vector column, or none.
inline void check_initial_feature_names(const std::vector<std::string>& initial_names,
                                        const std::vector<std::string>& row_names) {
  const auto [name, expected_name] = std::ranges::mismatch(initial_names, row_names);
  if (initial_names.size() != row_names.size() || name == initial_names.end()) return;
  throw Error(ErrorCode::kInvalidArgument,
              "the initial centers have column={:?} at index={}, expected {:?} as in the rows; give both the same "
              "columns in the same order, or pass the centers as a plain array",
              *name, name - initial_names.begin(), *expected_name);
}

}  // namespace coreset
