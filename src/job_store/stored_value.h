#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "job_store/database.h"

namespace coreset {

// Every stored value has a checksum. These functions read rows whose first columns are (key, checksum, value).

[[nodiscard]] std::int64_t compute_sql_checksum(std::string_view value);

// Both throw kDataLoss, with `description` in the message, if the checksum does not match. The second returns the
// value.
void verify_checksum(std::string_view value, std::int64_t expected_checksum, std::string_view description,
                     std::string_view key);
const std::string& verify_value(const SqlRow& row, std::string_view description);

template <typename Message>
Message parse_stored_message(const SqlRow& row) {
  Message message;
  if (!message.ParseFromString(verify_value(row, message.GetTypeName()))) {
    throw Error(ErrorCode::kDataLoss, "cannot parse {} (key={}) from job store", message.GetTypeName(),
                row.get_string(0));
  }
  return message;
}

template <typename Message>
std::optional<Message> parse_optional_message(const std::vector<SqlRow>& rows) {
  if (rows.empty()) return std::nullopt;
  return parse_stored_message<Message>(rows[0]);
}

}  // namespace coreset
