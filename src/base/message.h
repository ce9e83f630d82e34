#pragma once

#include <string_view>

#include "base/error.h"

namespace coreset {

// Parses a protobuf message. Throws kInvalidArgument if `bytes` is malformed.
template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  check_argument(message.ParseFromString(bytes), "cannot parse {}: size_bytes={} are malformed",
                 std::string_view(message.GetTypeName()), bytes.size());
  return message;
}

}  // namespace coreset
