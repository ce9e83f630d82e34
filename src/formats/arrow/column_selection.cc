#include "formats/arrow/column_selection.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <ranges>
#include <unordered_map>

#include "base/error.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxListedNameCount = 10;

// Whether a numeric column of this name usually holds an identifier or a class label.
bool is_ambiguous_name(std::string_view name) {
  constexpr std::array kNames = {"id",     "ids",     "idx",  "index",  "key",   "pk",     "row",   "rowid",  "userid",
                                 "rownum", "level_0", "uuid", "labels", "label", "target", "class", "cluster"};
  constexpr std::array kSuffixes = {"_id", "_ids", " id", "-id", ".id"};
  const std::string lowercase = absl::AsciiStrToLower(name);
  return std::ranges::contains(kNames, lowercase) || lowercase.starts_with("unnamed: ") || name.ends_with("Id") ||
         (name.size() > 2 && name.ends_with("ID") && std::islower(static_cast<unsigned char>(name.end()[-3])) != 0) ||
         std::ranges::any_of(kSuffixes, [&](const char* suffix) { return lowercase.ends_with(suffix); });
}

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

  [[nodiscard]] std::vector<std::size_t> infer_features(bool accepts_ambiguous_names) const {
    std::vector<std::size_t> lists;
    std::vector<std::size_t> scalars;
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      if (has_role_[index] || columns_[index].is_index) continue;
      (columns_[index].kind == ColumnKind::kNumberList ? lists : scalars).push_back(index);
    }
    if (lists.size() > 1) {
      throw Error(ErrorCode::kInvalidArgument,
                  "cannot read {}: columns {:?} and {:?} are both lists; select one with --feature-columns", path_,
                  columns_[lists[0]].name, columns_[lists[1]].name);
    }
    const std::vector<std::size_t>& features = lists.empty() ? scalars : lists;
    for (const std::size_t index : features) {
      check_argument(accepts_ambiguous_names || !is_ambiguous_name(columns_[index].name),
                     "cannot read {0}: column {1:?} may not be a feature; pass --id-column {1:?} or --ignore-columns "
                     "{1:?}, or --feature-columns '*' if it is one",
                     path_, columns_[index].name);
    }
    return features;
  }

  void check_features(const std::vector<std::size_t>& indexes) const {
    check_argument(!indexes.empty(), "cannot read {}: feature_column_count=0, expected at least 1", path_);
    for (const std::size_t index : indexes) {
      const ColumnDescription& column = columns_[index];
      check_argument(column.kind != ColumnKind::kOther,
                     "cannot read {}: column {:?} has {}, expected numbers; name it in --id-column or "
                     "--ignore-columns, or list the features in --feature-columns",
                     path_, column.name, column.content);
      check_argument(column.kind == ColumnKind::kNumber || indexes.size() == 1,
                     "cannot read {}: list column {:?} must be the only one in --feature-columns", path_, column.name);
    }
  }

 private:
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
  if (!options.id_column.empty()) selection.id_index = selector.claim_column("--id-column", options.id_column);
  for (const std::string& name : options.ignored_columns) selector.claim_column("--ignore-columns", name);
  const bool selects_all = options.feature_columns == std::vector<std::string>{"*"};
  if (selects_all || options.feature_columns.empty()) {
    selection.feature_indexes = selector.infer_features(selects_all);
  } else {
    for (const std::string& name : options.feature_columns) {
      selection.feature_indexes.push_back(selector.claim_column("--feature-columns", name));
    }
  }
  selector.check_features(selection.feature_indexes);
  for (const std::size_t index : selection.feature_indexes) selection.feature_names.push_back(columns[index].name);
  return selection;
}

}  // namespace coreset
