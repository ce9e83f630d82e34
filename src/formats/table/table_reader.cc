#include "formats/table/table_reader.h"

#include <fmt/ranges.h>

#include <boost/nowide/utf/utf.hpp>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/input_text.h"
#include "base/source_format.h"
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

bool is_utf8(std::string_view text) {
  namespace utf = boost::nowide::utf;
  for (const char* position = text.begin(); position != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, text.end()))) return false;
  }
  return true;
}

// A model has its names from a JSON report, which replaces invalid UTF-8. Restores those that stand for one column.
void restore_invalid_names(const std::vector<ColumnDescription>& columns, std::vector<std::string>& model_names) {
  using nlohmann::json;
  std::multimap<std::string, std::string> column_names;  // By their name in a report.
  for (const ColumnDescription& column : columns) {
    if (is_utf8(column.name)) continue;
    column_names.emplace(json::parse(json(column.name).dump(-1, ' ', false, json::error_handler_t::replace)),
                         column.name);
  }
  for (std::string& name : model_names) {
    if (column_names.count(name) == 1) name = column_names.find(name)->second;
  }
}

bool have_same_names(std::vector<std::string> left, std::vector<std::string> right) {
  std::ranges::sort(left);
  std::ranges::sort(right);
  return left == right;
}

}  // namespace

void TableReader::select_table_columns(std::vector<ColumnDescription> columns, bool has_names) {
  const std::size_t file_column_count = columns.size();
  ReaderOptions options = get_options();
  append_directory_columns(options.link_path.empty() ? get_path() : options.link_path, columns);
  std::vector<std::string>& model_names = options.default_feature_columns;
  restore_invalid_names(columns, model_names);
  const bool infers_features = options.feature_columns.empty() || std::ranges::contains(options.feature_columns, "*");
  if (has_names && infers_features && !model_names.empty()) options.feature_columns = model_names;
  selection_ = select_columns(columns, options, get_path());
  // A generated name is an index in one file, so it says nothing about the order of another file's columns.
  if (has_names) align_features(model_names);
  if (!has_names && options.feature_columns.empty() && model_names != selection_.feature_names &&
      have_same_names(model_names, selection_.feature_names)) {
    refuse_file(
        "it has no header, and the model's features are these columns in another order; pass --feature-columns {} if "
        "the file is like those of the fit, or --feature-columns '*' if it already has the model's order",
        fmt::join(model_names, ","));
  }
  if (options.report_features) options.report_features(selection_.feature_names);
  const std::size_t feature_count = selection_.feature_indexes.size();
  for (std::size_t coordinate = 0; coordinate < feature_count; ++coordinate) {
    const std::size_t index = selection_.feature_indexes[coordinate];
    if (const std::optional<double> value = columns[index].directory_value.and_then(parse_number)) {
      directory_features_.emplace_back(coordinate, *value);
    } else {
      file_features_.push_back({index, coordinate});
    }
  }
  has_vector_column_ = selection_.has_vector_column;
  if (has_vector_column_) {
    vector_column_name_ = selection_.feature_names.front();
    return;
  }
  const bool keeps_names = has_names || feature_count != file_column_count ||
                           (options.names_reordered_columns && !std::ranges::is_sorted(selection_.feature_indexes));
  set_columns(feature_count, keeps_names ? selection_.feature_names : std::vector<std::string>{});
  if (keeps_names) return;
  column_order_ = std::ranges::is_sorted(selection_.feature_indexes)
                      ? std::string(kFileColumnOrder)
                      : fmt::to_string(fmt::join(selection_.feature_names, ","));
}

void TableReader::align_features(const std::vector<std::string>& model_names) {
  if (model_names.size() != selection_.feature_names.size() || model_names == selection_.feature_names) return;
  // Columns of one name keep their order.
  std::multimap<std::string, std::size_t> column_indexes(
      std::from_range, std::views::zip(selection_.feature_names, selection_.feature_indexes));
  if (have_same_names(model_names, selection_.feature_names)) {
    selection_.feature_names = model_names;
    std::ranges::transform(model_names, selection_.feature_indexes.begin(), [&](const std::string& name) {
      return column_indexes.extract(column_indexes.lower_bound(name)).mapped();
    });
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
  if (is_utf8(id)) return;
  refuse_file("{}: id={} is not UTF-8; save the file in that encoding", describe_row(batch_row_index), quote_input(id));
}

void TableReader::add_label_column(std::size_t index, const ColumnDescription& column) {
  const bool is_id = index == selection_.id_index;
  // A row without an ID is invalid anyway.
  label_columns_.emplace_back(index, LabelColumn(index == 0 || is_id || column.is_index, index == 0 && !is_id));
}

void TableReader::check_is_no_total_row(const LabelColumn& column) const {
  const std::string mark = column.describe_total_row();
  if (!mark.empty()) refuse_file("the last row {}, so it may hold sums; remove it, or move it up if it is data", mark);
}

}  // namespace coreset
