#include "job_store/database.h"

#include <fmt/format.h>

#include <ranges>

namespace coreset {
namespace {

// Below the limits of both back ends. SQLite's time to compile a statement grows with its square.
constexpr std::size_t kMaxParameterCount = 4096;

}  // namespace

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
    execute(fmt::format("INSERT INTO {} VALUES {} {}", table, values, conflict_clause), parameters);
  }
}

}  // namespace coreset
