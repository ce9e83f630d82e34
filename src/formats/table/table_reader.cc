#include "formats/table/table_reader.h"

#include <boost/nowide/utf/utf.hpp>
#include <ranges>
#include <unordered_map>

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
  const std::vector<std::string>& model_names = options.default_feature_columns;
  const bool infers_features = options.feature_columns.empty() || std::ranges::contains(options.feature_columns, "*");
  if (has_names && infers_features && !model_names.empty()) options.feature_columns = model_names;
  selection_ = select_columns(columns, options, get_path());
  // A generated name is an index in one file, so it says nothing about the order of another file's columns.
  if (has_names) align_features(model_names);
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
  if (!options.feature_columns.empty() || options.is_ingested) return;
  key_detector_.emplace(selection_.feature_names);
  // Beside other columns, an empty name is either a level of a pandas index or an omission.
  for (const std::size_t index : selection_.feature_indexes) {
    if (!columns[index].name.empty() || file_column_count == 1) continue;
    refuse_file(
        "the column at index={} has no name, so it may be a level of a pandas index; list the features in "
        "--feature-columns, or pass --feature-columns '*' if it is one of them",
        index);
  }
}

void TableReader::align_features(const std::vector<std::string>& model_names) {
  if (model_names.size() != selection_.feature_names.size() || model_names == selection_.feature_names) return;
  std::unordered_map<std::string, std::size_t> column_indexes(
      std::from_range, std::views::zip(selection_.feature_names, selection_.feature_indexes));
  if (std::ranges::all_of(model_names, [&](const std::string& name) { return column_indexes.contains(name); })) {
    selection_.feature_names = model_names;
    std::ranges::transform(model_names, selection_.feature_indexes.begin(),
                           [&](const std::string& name) { return column_indexes.at(name); });
    return;
  }
  // Other names stand for renamed columns, by position.
  for (std::size_t index = 0; index < model_names.size(); ++index) {
    if (selection_.feature_names[index] == model_names[index] || !column_indexes.contains(model_names[index])) continue;
    refuse_file("--feature-columns has {:?} at index={}, expected the model's feature {:?}, which it has elsewhere",
                selection_.feature_names[index], index, model_names[index]);
  }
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

void TableReader::check_has_no_total_row(const TotalDetector& detector, std::uint64_t min_last_term_count) const {
  const std::optional<TotalDetector::Total> total = detector.find_total(min_last_term_count);
  if (!total) return;
  refuse_file(
      "{} may hold sums, since its value in {} equals the sum of the values above; remove it, or move it to the top "
      "if it is data",
      total->later_row_count == 0 ? "the last row" : fmt::format("row {} from the end", total->later_row_count + 1),
      describe_column(total->column_index));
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
