#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/matrix.h"
#include "features/column_transform.h"

namespace coreset {

// In an output directory, this file replaces the model of a nested job, whose centers do not define its segments.
inline constexpr const char* kParentIdsFile = "parent_ids.npy";

// All that labeling new rows needs. It holds no rows.
struct Model {
  Float64Matrix centers;
  ColumnTransform transform;
  // One name per coordinate, or the name of the vector column, or neither.
  std::vector<std::string> feature_names;
  std::string vector_column;
  std::string tensor_layout;  // Of the vector column; see base/tensor_layout.h.
  std::string job_id;         // Empty if no job computed the centers.

  // Returns the value for ReaderOptions::default_feature_columns.
  [[nodiscard]] std::vector<std::string> list_feature_columns() const {
    return vector_column.empty() ? feature_names : std::vector{vector_column};
  }

  // Returns the value for ReaderOptions::model_tensor_layout.
  [[nodiscard]] std::optional<std::string> find_tensor_layout() const {
    return vector_column.empty() ? std::nullopt : std::optional(tensor_layout);
  }

  bool operator==(const Model&) const = default;
};

// Throws kInvalidArgument unless there is a center, the sizes agree, and all values are finite.
void check_model(const Model& model);

// docs/stored-formats.md specifies the file. Writing is atomic, and reading throws kInvalidArgument for any damage.
void write_model(const std::filesystem::path& path, const Model& model);
[[nodiscard]] Model read_model(const std::filesystem::path& path);

}  // namespace coreset
