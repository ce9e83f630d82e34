#include "cli/coreset/reader_options.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>
#include <string>

#include "base/error.h"
#include "base/guarded.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

// A comma after a backslash belongs to a name.
std::vector<std::string> split_column_list(std::string_view list) {
  std::vector<std::string> names(1);
  for (const char character : list) {
    if (character != ',') {
      names.back() += character;
    } else if (names.back().ends_with('\\')) {
      names.back().back() = character;
    } else {
      names.emplace_back();
    }
  }
  if (names.size() > 1) std::erase(names, "");
  return names;
}

}  // namespace

void add_reader_options(CLI::App& command, ReaderOptions& options) {
  const std::string group = "Input files";
  const auto add_column_list = [&](const char* name, std::vector<std::string>& columns, const char* description) {
    const auto store_columns = [&columns](const std::vector<std::string>& lists) {
      for (const std::string& list : lists) columns.append_range(split_column_list(list));
    };
    command.add_option_function<std::vector<std::string>>(name, store_columns, description)
        ->allow_extra_args(false)
        ->group(group);
  };
  add_column_list("--feature-columns", options.feature_columns,
                  "Tables: one list column, comma-separated numeric columns, or * for all");
  add_column_list("--ignore-columns", options.ignored_columns, "Tables: comma-separated columns that are not features");
  command.add_option("--id-column", options.id_column, "Tables: integer, string or UUID column that identifies a row")
      ->group(group);
  command.add_option("--weight-column", options.weight_column, "Tables: column of positive row weights")->group(group);
  command
      .add_option_function<std::string>(
          "--delimiter",
          [&options](const std::string& text) {
            const bool is_tab = text == "tab" || text == "\\t";
            check_argument(is_tab || text.size() == 1, "--delimiter={:?}, expected one ASCII character or 'tab'", text);
            options.delimiter = is_tab ? '\t' : text.front();
          },
          "CSV: field delimiter, one character or 'tab' (default: detected)")
      ->group(group);
  command.add_flag("--decimal-comma", options.has_decimal_comma, "CSV: numbers are written as 2,5")->group(group);
  command.add_flag("--decimal-point", options.has_decimal_point, "CSV: 6.031 is a fraction, not six thousand")
      ->excludes("--decimal-comma")
      ->group(group);
  command
      .add_flag("--allow-multiline-fields", options.allow_multiline_fields,
                "CSV: a quoted field is one value even if each of its lines is a complete row")
      ->group(group);
  command
      .add_flag_function(
          "--header,!--no-header", [&options](std::int64_t count) { options.has_header = count > 0; },
          "CSV: whether the first line holds column names (default: detected)")
      ->group(group);
  command
      .add_flag("--skip-invalid-rows", options.skip_invalid_rows,
                "Skip and count null, ragged and non-finite rows instead of refusing the file")
      ->group(group);
  command
      .add_flag("--allow-precision-loss", options.allow_precision_loss,
                "Accept float64 and integer columns whose spread float32 cannot resolve")
      ->group(group);
}

std::string describe_features(const std::vector<std::string>& names) {
  constexpr std::size_t kMaxNameCount = 100;
  return fmt::format("feature columns  {}{}\n",
                     fmt::join(names | std::views::take(kMaxNameCount) | std::views::transform(escape_name), ", "),
                     names.size() > kMaxNameCount ? fmt::format(" and {} more", names.size() - kMaxNameCount) : "");
}

std::function<void()> record_features(ReaderOptions& options) {
  const auto lines = std::make_shared<Guarded<std::set<std::string>>>();
  options.report_features = [lines](const std::vector<std::string>& names) {
    lines->lock()->insert(describe_features(names));
  };
  return [lines] { fmt::print("{}", fmt::join(*lines->lock(), "")); };
}

}  // namespace coreset
