#include "job_store/database.h"

#include <fmt/format.h>

#include <ranges>

#include "base/error.h"

namespace coreset {
namespace {

// Below the limits of both back ends. SQLite's time to compile a statement grows with its square.
constexpr std::size_t kMaxParameterCount = 256;

template <typename Value>
const Value& get_column(const SqlRow& row, std::size_t index) {
  if (const auto* value = std::get_if<Value>(&row.columns.at(index))) return *value;
  throw Error(ErrorCode::kDataLoss, "cannot read a row of the job store: column_index={} has another type", index);
}

}  // namespace

std::int64_t SqlRow::get_integer(std::size_t index) const { return get_column<std::int64_t>(*this, index); }

const std::string& SqlRow::get_string(std::size_t index) const { return get_column<std::string>(*this, index); }

void Transaction::insert_rows(std::string_view table, const std::vector<SqlParameters>& rows,
                              std::string_view conflict_clause) {
  if (rows.empty()) return;
  for (const auto batch : rows | std::views::chunk(kMaxParameterCount / rows[0].size())) {
    std::string values;
    SqlParameters parameters;
    for (const SqlParameters& row : batch) {
      for (const char* separator = values.empty() ? "(" : ", ("; const SqlParameter& parameter : row) {
        parameters.push_back(parameter);
        values += fmt::format("{}${}", separator, parameters.size());
        separator = ", ";
      }
      values += ')';
    }
    execute_deferred(fmt::format("INSERT INTO {} VALUES {} {}", table, values, conflict_clause), parameters);
  }
}

}  // namespace coreset
