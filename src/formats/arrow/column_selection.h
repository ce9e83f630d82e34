#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "formats/row_reader.h"

namespace coreset {

enum class ColumnKind : std::uint8_t { kNumber, kNumberList, kOther };

struct ColumnDescription {
  std::string name;
  ColumnKind kind = ColumnKind::kOther;
  std::string content;    // Describes the type or a value, for error messages.
  bool is_index = false;  // A data frame's index, which is a feature only if it is named in feature_columns.
};

struct ColumnSelection {
  std::vector<std::size_t> feature_indexes;  // One kNumberList column, or kNumber columns.
  std::vector<std::string> feature_names;
  std::optional<std::size_t> id_index;
};

// Applies the column options to a table. Throws kInvalidArgument if they do not match it or leave a column's role
// ambiguous.
ColumnSelection select_columns(const std::vector<ColumnDescription>& columns, const ReaderOptions& options,
                               const std::filesystem::path& path);

}  // namespace coreset
