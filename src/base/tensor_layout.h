// A tensor layout is a text such as `shape=[2,3]` or `shape=[2,3] dim_names=["H","W"]`. It is empty for a flat vector.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace coreset {

// Returns why the values of the two layouts are different features, or the empty string. What one omits matches any.
[[nodiscard]] inline std::string describe_tensor_mismatch(std::string_view layout, std::string_view expected) {
  if (layout.starts_with(expected) || expected.starts_with(layout)) return {};
  return fmt::format("the tensors have {}, expected {}", layout, expected);
}

// Returns the more complete of two layouts that match.
[[nodiscard]] inline std::string merge_tensor_layouts(std::string_view left, std::string_view right) {
  return std::string(left.size() >= right.size() ? left : right);
}

}  // namespace coreset
