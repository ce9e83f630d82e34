#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "formats/row_reader.h"

namespace coreset {

enum class ColumnKind : std::uint8_t {
  kNumber,
  kVector,        // A list of numbers, a tensor or a Spark ML vector.
  kNestedVector,  // Contains a list of numbers, but cannot be read.
  kNull,          // Has no values, from which a writer could have inferred a type.
  kNullList,      // A list of kNull.
  kOther,
};

struct ColumnDescription {
  std::string name;
  ColumnKind kind = ColumnKind::kOther;
  std::string content;    // Describes the type or a value, for error messages.
  bool is_index = false;  // A data frame's index, which is a feature only if it is named in feature_columns.
  bool is_floating_point = false;
  std::string unknown_extension;  // The name of an Arrow extension type whose meaning the reader cannot apply.
  // Set for a column that is not in the file, but in the name of a directory above it, as in day=3/.
  std::optional<std::string> directory_value;
};

struct ColumnSelection {
  std::vector<std::size_t> feature_indexes;  // One vector column, or scalar columns.
  bool has_vector_column = false;
  std::vector<std::string> feature_names;
  std::optional<std::size_t> id_index;
  std::optional<std::size_t> weight_index;
  // The numeric columns that would be the features without the vector column, unless that is known to hold them.
  std::vector<std::size_t> competing_indexes;
};

// Applies the column options to a table. Throws kInvalidArgument if they do not match it or leave a column's role
// ambiguous.
ColumnSelection select_columns(const std::vector<ColumnDescription>& columns, const ReaderOptions& options,
                               const std::filesystem::path& path);

}  // namespace coreset
