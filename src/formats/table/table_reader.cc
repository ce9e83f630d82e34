#include "formats/table/table_reader.h"

#include <boost/nowide/utf/utf.hpp>

#include "formats/table/csv_layout.h"

namespace coreset {
namespace {

// Hive, Spark and Arrow move a partition column from the files into directory names of the form NAME=VALUE.
void append_directory_columns(const std::filesystem::path& path, std::vector<ColumnDescription>& columns) {
  for (std::filesystem::path directory = path.parent_path();; directory = directory.parent_path()) {
    const std::string text = directory.filename();
    const std::size_t separator = text.find('=');
    if (separator == std::string::npos) return;
    const std::string name = text.substr(0, separator);
    const std::string value = text.substr(separator + 1);
    if (std::ranges::contains(columns, name, &ColumnDescription::name)) continue;
    columns.push_back({.name = name,
                       .kind = parse_number(value) ? ColumnKind::kNumber : ColumnKind::kOther,
                       .content = fmt::format("the text {:?}", value),
                       .directory_value = value});
  }
}

}  // namespace

void TableReader::select_table_columns(std::vector<ColumnDescription> columns, bool has_names) {
  const std::size_t file_column_count = columns.size();
  append_directory_columns(get_path(), columns);
  ReaderOptions options = get_options();
  if (has_names && options.feature_columns.empty()) options.feature_columns = options.default_feature_columns;
  selection_ = select_columns(columns, options, get_path());
  const std::size_t feature_count = selection_.feature_indexes.size();
  for (std::size_t coordinate = 0; coordinate < feature_count; ++coordinate) {
    const std::size_t index = selection_.feature_indexes[coordinate];
    if (const std::optional<double> value = columns[index].directory_value.and_then(parse_number)) {
      directory_features_.emplace_back(coordinate, *value);
    } else {
      file_features_.push_back({index, coordinate});
    }
  }
  has_vector_column_ = columns[selection_.feature_indexes.front()].kind == ColumnKind::kVector;
  if (has_vector_column_) {
    vector_column_name_ = selection_.feature_names.front();
    return;
  }
  set_columns(feature_count,
              has_names || feature_count != file_column_count ? selection_.feature_names : std::vector<std::string>{});
  if (options.feature_columns.empty()) key_detector_.emplace(selection_.feature_names);
}

void TableReader::begin_table_batch(RowBatch& batch, std::size_t row_count) {
  begin_batch(batch, row_count);
  for (const auto& [coordinate, value] : directory_features_) {
    store_values<double>(batch, std::vector(row_count, value), coordinate, get_dimension());
  }
}

void TableReader::check_id_encoding(std::size_t batch_row_index, std::string_view id) const {
  namespace utf = boost::nowide::utf;
  for (const char* position = id.begin(); position != id.end();) {
    if (utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, id.end()))) continue;
    refuse_file("{}: id={:?} is not UTF-8; save the file in that encoding", describe_row(batch_row_index),
                id.substr(0, 40));
  }
}

void TableReader::inspect_row(std::span<const float> row, std::span<const double> errors) {
  if (!key_detector_) return;
  key_detector_->add_row(row, errors);
  if (!key_detector_->needs_rows()) finish_inspection();
}

void TableReader::finish_inspection() {
  if (!key_detector_) return;
  if (const std::optional<KeyColumn> key = key_detector_->find_key_column()) {
    refuse_key_column(get_path(), selection_.feature_names[key->column_index], key->evidence);
  }
  key_detector_.reset();
}

}  // namespace coreset
