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
  kVector,        // A list of numbers, or a Spark ML vector.
  kNestedVector,  // Contains a list of numbers, but cannot be read.
  kOther,
};

struct ColumnDescription {
  std::string name;
  ColumnKind kind = ColumnKind::kOther;
  std::string content;    // Describes the type or a value, for error messages.
  bool is_index = false;  // A data frame's index, which is a feature only if it is named in feature_columns.
  bool is_floating_point = false;
  // Set for a column that is not in the file, but in the name of a directory above it, as in day=3/.
  std::optional<std::string> directory_value;
};

struct ColumnSelection {
  std::vector<std::size_t> feature_indexes;  // One kVector column, or kNumber columns.
  std::vector<std::string> feature_names;
  std::optional<std::size_t> id_index;
  std::optional<std::size_t> weight_index;
};

// Applies the column options to a table. Throws kInvalidArgument if they do not match it or leave a column's role
// ambiguous.
ColumnSelection select_columns(const std::vector<ColumnDescription>& columns, const ReaderOptions& options,
                               const std::filesystem::path& path);

// Throws kInvalidArgument for a column that was not named as a feature, and that `evidence` marks as a key or a label.
[[noreturn]] void refuse_key_column(const std::filesystem::path& path, std::string_view name,
                                    std::string_view evidence);

}  // namespace coreset
