#include "job_store/stored_value.h"

#include <bit>

#include "base/hash.h"

namespace coreset {

std::int64_t compute_sql_checksum(std::string_view value) {
  return std::bit_cast<std::int64_t>(compute_checksum(value));
}

// Returns the value of a row whose columns are (key, checksum, value).
void verify_checksum(std::string_view value, std::int64_t expected_checksum, std::string_view description,
                     std::string_view key) {
  const std::int64_t checksum = compute_sql_checksum(value);
  if (checksum == expected_checksum) return;
  throw Error(ErrorCode::kDataLoss,
              "cannot read {} (key={}) from job store: checksum={}, expected {}; restore the job store from a backup",
              description, key, checksum, expected_checksum);
}

const std::string& verify_value(const SqlRow& row, std::string_view description) {
  verify_checksum(row.get_string(2), row.get_integer(1), description, row.get_string(0));
  return row.get_string(2);
}

}  // namespace coreset
