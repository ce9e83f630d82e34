#include "formats/table/column_selection.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <unordered_map>

#include "base/error.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxListedNameCount = 10;
// Pattern matching is quadratic in the length of a name.
constexpr std::size_t kMaxMatchedNameLength = 256;

bool matches_pattern(const std::string& name, const char* pattern, int flags = FNM_CASEFOLD) {
  return name.size() <= kMaxMatchedNameLength && ::fnmatch(pattern, name.c_str(), FNM_EXTMATCH | flags) == 0;
}

// Endings such as "id" and "number" also end "android" and "visit_number", so they count only after a kind of record.
bool is_key_name(const std::string& name) {
  return matches_pattern(name,
                         "@(id|ids|idx|index|key|pk|row|rownum|level_0|sku|label|labels|target|class|cluster|"
                         "uid|rn|serial|#|no.|s?([lr])?(.)?([-_ ])no?(.)|unnamed[:_ ]*|*_ids|id[ _]+([a-z])|"
                         "_*index*(_)|__@(index_level|unnamed|row)*|_rowid?(_)|row?([-_. ])@(name|names|index|num)|"
                         "@(row_number|monotonically_increasing_id)[(]*|"
                         "?(*[-_. ])@(id|uuid|guid)?(_x|_y|_left|_right|.+([0-9]))|"
                         "?(*[-_. ])@(account|card|client|cust|customer|device|employee|invoice|item|member|order|"
                         "patient|phone|product|record|row|serial|session|shop|shopper|store|transaction|user|visitor)"
                         "?([-_. ])@(id|idx|key|sku|no|nr|number|#))") ||
         matches_pattern(name, "@(*Id|*[a-z]ID)", 0);
}

// Splits a name such as column_12 before its last digits.
std::pair<std::string_view, std::string_view> split_number(std::string_view name) {
  const std::size_t stem_size = name.find_last_not_of("0123456789") + 1;
  return {name.substr(0, stem_size), name.substr(stem_size)};
}

// Spark, readr, DuckDB, Polars and BigQuery give these names to a column that has none.
bool is_generated_name(const std::string& name, std::size_t index) {
  return matches_pattern(name, "@(_c|...|_duplicated_|@(int64|double)_field_)+([0-9])") ||
         matches_pattern(name, fmt::format("column*(0)@(0|{})", index).c_str(), 0);
}

// Excel, R, MATLAB and others give such a name to an unnamed first column. Users choose these names too, but then for a
// series, as in V1 and V2, or X and Y.
bool is_first_name_generated(const std::vector<std::string>& names) {
  const std::string& name = names.front();
  const auto [stem, number] = split_number(name);
  if (!matches_pattern(name, "@(column|col|field|var|prop)?([-_ ])*(0)[01]") &&
      !matches_pattern(name, "@(X|X.1|[CVX]1|C0)", 0))
    return false;
  return names.size() > 1 && std::ranges::none_of(names, [&](const std::string& other) {
           const auto [other_stem, other_number] = split_number(other);
           if (other_stem == stem) return other != name && !number.empty() && !other_number.empty();
           return other_number == number && matches_pattern(other, "[A-Z]*([0-9])", 0);
         });
}

bool is_vector_name(const std::string& name) {
  return matches_pattern(name, "@(*@(embed|vector|feature)*|?(*_)@(emb|vec)?(_*))");
}

class ColumnSelector {
 public:
  ColumnSelector(const std::vector<ColumnDescription>& columns, const std::filesystem::path& path)
      : columns_(columns), path_(path.string()), has_role_(columns.size()) {
    for (std::size_t index = 0; index < columns.size(); ++index) indexes_.emplace(columns[index].name, index);
  }

  // A name that the table has several times must be listed as often, and then stands for those columns in order.
  std::vector<std::size_t> claim_columns(std::string_view option, const std::vector<std::string>& names) {
    std::unordered_map<std::string_view, std::size_t> name_counts;
    for (const std::string& name : names) ++name_counts[name];
    std::vector<std::size_t> indexes;
    for (const std::string& name : names) {
      const auto [begin, end] = indexes_.equal_range(name);
      const auto count = static_cast<std::size_t>(std::distance(begin, end));
      if (count == 0 || count > name_counts[name]) {
        const auto listed_names = columns_ | std::views::take(kMaxListedNameCount) |  //
                                  std::views::transform(&ColumnDescription::name);
        throw Error(ErrorCode::kInvalidArgument,
                    "cannot read {}: {}={:?} matches {} columns, expected {}; the columns are {:?}{}{}", path_, option,
                    name, count, name_counts[name], fmt::join(listed_names, ", "),
                    columns_.size() > kMaxListedNameCount ? ", ..." : "",
                    std::ranges::any_of(columns_, [](const auto& column) { return column.name.contains(','); })
                        ? "; on the command line, write a comma inside a name as \\,"
                        : "");
      }
      const auto column = std::find_if(begin, end, [&](const auto& entry) { return !has_role_[entry.second]; });
      check_argument(column != end, "cannot read {}: column {:?} is named twice in the options", path_, name);
      has_role_[indexes.emplace_back(column->second)] = true;
    }
    return indexes;
  }

  std::optional<std::size_t> claim_file_column(std::string_view option, const std::string& name) {
    if (name.empty()) return std::nullopt;
    const std::size_t index = claim_columns(option, {name}).front();
    check_argument(!columns_[index].directory_value,
                   "cannot read {}: {}={:?} exists only in a directory name, expected a column of the file", path_,
                   option, name);
    return index;
  }

  // Returns the features among the columns that have no role. `omits_no_numbers` is set for the entry "*".
  [[nodiscard]] std::vector<std::size_t> infer_features(bool omits_no_numbers) const {
    std::vector<std::size_t> vectors;
    std::vector<std::size_t> scalars;
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      const ColumnDescription& column = columns_[index];
      if (has_role_[index] || column.is_index) continue;
      if (column.directory_value) {
        check_argument(!omits_no_numbers || column.kind != ColumnKind::kNumber,
                       "cannot read {0}: column {1:?} exists only in a directory name; pass --feature-columns '*,{1}' "
                       "if it is a feature, or --ignore-columns {1:?}",
                       path_, column.name);
        continue;
      }
      const bool is_vector = column.kind == ColumnKind::kVector || column.kind == ColumnKind::kNestedVector;
      (is_vector ? vectors : scalars).push_back(index);
    }
    if (vectors.size() > 1) refuse_candidates(vectors[0], vectors[1]);
    if (vectors.empty()) return scalars;
    for (const std::size_t index : scalars) {
      // A list of integers beside measurements is as likely to hold tags or item numbers.
      if ((omits_no_numbers && columns_[index].kind == ColumnKind::kNumber) ||
          (columns_[index].is_floating_point && !columns_[vectors[0]].is_floating_point))
        refuse_candidates(vectors[0], index);
    }
    return vectors;
  }

  // For a feature that no option has named.
  void check_is_plain_feature(std::size_t index, bool has_generated_name) const {
    const ColumnDescription& column = columns_[index];
    // Beside other columns, an empty name is either a level of a pandas index or an omission.
    const bool is_unnamed = column.name.empty() || has_generated_name;
    check_argument(!is_unnamed || column.kind != ColumnKind::kNumber || columns_.size() == 1,
                   "cannot read {}: the column at index={} has {}, so it may be a level of a pandas index; list "
                   "the features in --feature-columns, or pass --feature-columns '*' if it is one of them",
                   path_, index,
                   column.name.empty()
                       ? "no name"
                       : fmt::format("the name {:?}, which tools give to an unnamed column", column.name));
    check_argument(!is_key_name(column.name),
                   "cannot read {0}: column {1:?} may not be a feature, since its name suggests a key or a label; pass "
                   "--id-column {1:?} or --ignore-columns {1:?}, or --feature-columns '*' if it is one",
                   path_, column.name);
    check_argument(column.unknown_extension.empty() || column.kind == ColumnKind::kOther,
                   "cannot read {}: column {:?} has the extension type {:?}, whose meaning is unknown; convert it to "
                   "numbers, or name it in --ignore-columns, or in --feature-columns to use its stored values",
                   path_, column.name, column.unknown_extension);
  }

  [[nodiscard]] std::vector<std::size_t> list_competing_columns(const ColumnDescription& feature) const {
    std::vector<std::size_t> indexes;
    if (feature.kind != ColumnKind::kVector || is_vector_name(feature.name)) return indexes;
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      const ColumnDescription& column = columns_[index];
      if (column.kind == ColumnKind::kNumber && !has_role_[index] && !column.is_index && !column.directory_value &&
          !is_key_name(column.name))
        indexes.push_back(index);
    }
    return indexes;
  }

  // Returns whether the feature is one vector column. A column without a type makes every row invalid, so among others
  // it must be named.
  [[nodiscard]] bool check_features(const std::vector<std::size_t>& indexes, bool are_named,
                                    bool skips_invalid_rows) const {
    check_argument(!indexes.empty(), "cannot read {}: feature_column_count=0, expected at least 1", path_);
    for (const std::size_t index : indexes) {
      const ColumnDescription& column = columns_[index];
      const bool is_list = column.kind == ColumnKind::kVector || column.kind == ColumnKind::kNullList;
      const bool is_untyped = column.kind == ColumnKind::kNull || column.kind == ColumnKind::kNullList;
      check_argument(is_untyped ? are_named || indexes.size() == 1 : is_list || column.kind == ColumnKind::kNumber,
                     "cannot read {}: column {:?} has {}, expected numbers; name it in --id-column or "
                     "--ignore-columns, or list the features in --feature-columns",
                     path_, column.name, column.content);
      check_argument(!is_untyped || skips_invalid_rows,
                     "cannot read {}: column {:?} has {}, so every row is invalid; correct the file, or pass "
                     "--skip-invalid-rows",
                     path_, column.name, column.content);
      check_argument(!is_list || indexes.size() == 1,
                     "cannot read {}: list column {:?} must be the only one in --feature-columns", path_, column.name);
    }
    return indexes.size() == 1 && columns_[indexes.front()].kind != ColumnKind::kNumber;
  }

 private:
  [[noreturn]] void refuse_candidates(std::size_t first_index, std::size_t second_index) const {
    throw Error(
        ErrorCode::kInvalidArgument,
        "cannot read {}: columns {:?} and {:?} could both hold the features; select them with --feature-columns", path_,
        columns_[first_index].name, columns_[second_index].name);
  }

  const std::vector<ColumnDescription>& columns_;
  std::string path_;
  std::vector<bool> has_role_;
  std::multimap<std::string_view, std::size_t> indexes_;
};

}  // namespace

ColumnSelection select_columns(const std::vector<ColumnDescription>& columns, const ReaderOptions& options,
                               const std::filesystem::path& path) {
  ColumnSelector selector(columns, path);
  ColumnSelection selection;
  selection.id_index = selector.claim_file_column("--id-column", options.id_column);
  selection.weight_index = selector.claim_file_column("--weight-column", options.weight_column);
  selector.claim_columns("--ignore-columns", options.ignored_columns);
  std::vector<std::string> names = options.feature_columns;
  const auto wildcard_index = std::ranges::find(names, "*") - names.begin();
  const bool selects_all = std::erase(names, "*") > 0;
  std::vector<std::size_t>& features = selection.feature_indexes;
  features = selector.claim_columns(
      options.feature_columns == options.default_feature_columns ? "the model's feature" : "--feature-columns", names);
  if (selects_all || names.empty())
    features.insert_range(features.begin() + wildcard_index,
                          selector.infer_features(selects_all && !options.is_ingested));
  for (const std::size_t index : features) selection.feature_names.push_back(columns[index].name);
  if (options.feature_columns.empty() && !options.is_ingested) {
    const auto has_generated_name = [&](std::size_t index) { return is_generated_name(columns[index].name, index); };
    const bool has_given_name = !std::ranges::all_of(features, has_generated_name);
    for (const std::size_t index : features) {
      selector.check_is_plain_feature(index, (has_given_name && has_generated_name(index)) ||
                                                 (index == 0 && is_first_name_generated(selection.feature_names)));
    }
  }
  selection.has_vector_column =
      selector.check_features(features, features.size() == names.size(), options.skip_invalid_rows);
  if (names.empty() && !options.is_ingested)
    selection.competing_indexes = selector.list_competing_columns(columns[features.front()]);
  return selection;
}

}  // namespace coreset
