#include "formats/table/column_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "base/error.h"
#include "formats/table/key_detector.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxListedNameCount = 10;

class ColumnSelector {
 public:
  ColumnSelector(const std::vector<ColumnDescription>& columns, const std::filesystem::path& path)
      : columns_(columns), path_(path.string()), has_role_(columns.size()) {
    for (std::size_t index = 0; index < columns.size(); ++index) indexes_.emplace(columns[index].name, index);
  }

  std::size_t claim_column(std::string_view option, const std::string& name) {
    const std::size_t count = indexes_.count(name);
    if (count != 1) {
      const auto names = columns_ | std::views::take(kMaxListedNameCount) |  //
                         std::views::transform(&ColumnDescription::name);
      throw Error(ErrorCode::kInvalidArgument,
                  "cannot read {}: {}={:?} matches {} columns, expected 1; the columns are {:?}{}", path_, option, name,
                  count, fmt::join(names, ", "), columns_.size() > kMaxListedNameCount ? ", ..." : "");
    }
    const std::size_t index = indexes_.find(name)->second;
    check_argument(!has_role_[index], "cannot read {}: column {:?} is named twice in the options", path_, name);
    has_role_[index] = true;
    return index;
  }

  std::optional<std::size_t> claim_file_column(std::string_view option, const std::string& name) {
    if (name.empty()) return std::nullopt;
    const std::size_t index = claim_column(option, name);
    check_argument(!columns_[index].directory_value,
                   "cannot read {}: {}={:?} exists only in a directory name, expected a column of the file", path_,
                   option, name);
    return index;
  }

  // Returns the features among the columns that have no role. `selects_all` is set for the entry "*".
  [[nodiscard]] std::vector<std::size_t> infer_features(bool selects_all) const {
    std::vector<std::size_t> vectors;
    std::vector<std::size_t> scalars;
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      const ColumnDescription& column = columns_[index];
      if (has_role_[index] || column.is_index) continue;
      if (column.directory_value) {
        check_argument(!selects_all || column.kind != ColumnKind::kNumber,
                       "cannot read {0}: column {1:?} exists only in a directory name; pass --feature-columns '*,{1}' "
                       "if it is a feature, or --ignore-columns {1:?}",
                       path_, column.name);
        continue;
      }
      const bool is_vector = column.kind == ColumnKind::kVector || column.kind == ColumnKind::kNestedVector;
      (is_vector ? vectors : scalars).push_back(index);
    }
    if (vectors.size() > 1) refuse_candidates(vectors[0], vectors[1]);
    // A list of integers beside measurements is as likely to hold tags or item numbers.
    if (vectors.size() == 1 && !columns_[vectors[0]].is_floating_point) {
      for (const std::size_t index : scalars) {
        if (columns_[index].is_floating_point) refuse_candidates(vectors[0], index);
      }
    }
    const std::vector<std::size_t>& features = vectors.empty() ? scalars : vectors;
    for (const std::size_t index : features) {
      const std::string& name = columns_[index].name;
      if (!selects_all && is_key_name(name)) refuse_key_column(path_, name, "its name suggests a key or a label");
    }
    return features;
  }

  void check_features(const std::vector<std::size_t>& indexes) const {
    check_argument(!indexes.empty(), "cannot read {}: feature_column_count=0, expected at least 1", path_);
    for (const std::size_t index : indexes) {
      const ColumnDescription& column = columns_[index];
      check_argument(column.kind == ColumnKind::kNumber || column.kind == ColumnKind::kVector,
                     "cannot read {}: column {:?} has {}, expected numbers; name it in --id-column or "
                     "--ignore-columns, or list the features in --feature-columns",
                     path_, column.name, column.content);
      check_argument(column.kind == ColumnKind::kNumber || indexes.size() == 1,
                     "cannot read {}: list column {:?} must be the only one in --feature-columns", path_, column.name);
    }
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
  std::unordered_multimap<std::string_view, std::size_t> indexes_;
};

}  // namespace

ColumnSelection select_columns(const std::vector<ColumnDescription>& columns, const ReaderOptions& options,
                               const std::filesystem::path& path) {
  ColumnSelector selector(columns, path);
  ColumnSelection selection;
  selection.id_index = selector.claim_file_column("--id-column", options.id_column);
  selection.weight_index = selector.claim_file_column("--weight-column", options.weight_column);
  for (const std::string& name : options.ignored_columns) selector.claim_column("--ignore-columns", name);
  const char* option =
      options.feature_columns == options.default_feature_columns ? "the model's feature" : "--feature-columns";
  for (const std::string& name : options.feature_columns) {
    if (name != "*") selection.feature_indexes.push_back(selector.claim_column(option, name));
  }
  const auto wildcard = std::ranges::find(options.feature_columns, "*");
  const bool selects_all = wildcard != options.feature_columns.end();
  if (selects_all || options.feature_columns.empty()) {
    selection.feature_indexes.insert_range(
        selection.feature_indexes.begin() + (wildcard - options.feature_columns.begin()),
        selector.infer_features(selects_all));
  }
  selector.check_features(selection.feature_indexes);
  for (const std::size_t index : selection.feature_indexes) selection.feature_names.push_back(columns[index].name);
  return selection;
}

void refuse_key_column(const std::filesystem::path& path, std::string_view name, std::string_view evidence) {
  throw Error(ErrorCode::kInvalidArgument,
              "cannot read {0}: column {1:?} may not be a feature, since {2}; pass --id-column {1:?} or "
              "--ignore-columns {1:?}, or --feature-columns '*' if it is one",
              path.string(), name, evidence);
}

}  // namespace coreset
