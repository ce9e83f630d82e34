#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "formats/table/column_selection.h"
#include "formats/table/label_column.h"
#include "formats/validating_reader.h"

namespace coreset {

// The base of the readers of named columns. It gives each column its role, by the same rules for every format.
class TableReader : public ValidatingReader {
 public:
  [[nodiscard]] std::string get_vector_column_name() const final { return vector_column_name_; }
  [[nodiscard]] std::string get_column_order() const final { return column_order_; }

 protected:
  struct Feature {
    std::size_t column_index = 0;  // In the file.
    std::size_t coordinate = 0;    // In a row.
  };

  using ValidatingReader::ValidatingReader;

  // Applies the options to the file's columns and those of its directories. Calls set_columns unless it selects a
  // vector column. `has_names` is false if the names of `columns` were generated.
  void select_table_columns(std::vector<ColumnDescription> columns, bool has_names = true);

  [[nodiscard]] const ColumnSelection& get_selection() const { return selection_; }
  [[nodiscard]] bool has_vector_column() const { return has_vector_column_; }
  // The features that the subclass stores: all except those in directory names.
  [[nodiscard]] const std::vector<Feature>& get_file_features() const { return file_features_; }

  // Calls begin_batch, and stores the features of directory names.
  void begin_table_batch(RowBatch& batch, std::size_t row_count);
  // Refuses the file unless `id` is UTF-8.
  void check_id_encoding(std::size_t batch_row_index, std::string_view id) const;
  // The subclass passes every row's value in such a column to its LabelColumn, and checks that after the last row.
  void add_label_column(std::size_t index, const ColumnDescription& column);
  [[nodiscard]] std::vector<std::pair<std::size_t, LabelColumn>>& get_label_columns() { return label_columns_; }
  void check_is_no_total_row(const LabelColumn& column) const;

 private:
  // Puts the selected features in the order of the model, if it has their names.
  void align_features(const std::vector<std::string>& model_names);

  ColumnSelection selection_;
  bool has_vector_column_ = false;
  std::string vector_column_name_;
  std::string column_order_;
  std::vector<Feature> file_features_;
  std::vector<std::pair<std::size_t, double>> directory_features_;  // Coordinate and value.
  std::vector<std::pair<std::size_t, LabelColumn>> label_columns_;  // With the index in the file.
};

}  // namespace coreset
