#pragma once

#include <arrow/type.h>
#include <parquet/schema.h>

#include <filesystem>
#include <span>

#include "formats/row_reader.h"

namespace coreset {

// Gives the top-level `fields` of a table's data file the names that `columns` have now, and clears the names of the
// others. Throws kInvalidArgument unless each column matches one field.
void apply_table_columns(std::span<const ColumnMapping> columns, const parquet::SchemaDescriptor& schema,
                         const std::filesystem::path& path, arrow::FieldVector& fields);

}  // namespace coreset
