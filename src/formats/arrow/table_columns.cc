#include "formats/arrow/table_columns.h"

#include <map>

#include "base/error.h"

namespace coreset {

void apply_table_columns(std::span<const ColumnMapping> columns, const parquet::SchemaDescriptor& schema,
                         const std::filesystem::path& path, arrow::FieldVector& fields) {
  std::multimap<std::int32_t, int> indexes_by_id;
  std::multimap<std::string, int> indexes_by_name;
  for (int index = 0; index < schema.group_node()->field_count(); ++index) {
    const parquet::schema::Node& node = *schema.group_node()->field(index);
    if (node.field_id() >= 0) indexes_by_id.emplace(node.field_id(), index);
    indexes_by_name.emplace(node.name(), index);
    fields.at(index) = fields.at(index)->WithName("");
  }
  for (const ColumnMapping& column : columns) {
    std::vector<int> indexes;
    const auto add_matches = [&](const auto& candidates, const auto& key) {
      for (auto [match, end] = candidates.equal_range(key); match != end; ++match) indexes.push_back(match->second);
    };
    if (column.field_id && !indexes_by_id.empty()) {
      add_matches(indexes_by_id, *column.field_id);
    } else {
      for (const std::string& name : column.stored_names) add_matches(indexes_by_name, name);
    }
    check_argument(indexes.size() == 1,
                   "cannot read {}: the table's column {:?} matches column_count={} of the file, expected 1, so the "
                   "file may be older than the column; rewrite its partition, or leave that out",
                   path.string(), column.name, indexes.size());
    fields[indexes.front()] = fields[indexes.front()]->WithName(column.name);
  }
}

}  // namespace coreset
