#pragma once

#include <gmock/gmock.h>

#include <string>

#include "base/error.h"

namespace coreset {

// Matches a function that throws an Error with `code` and a message that contains `text`.
inline auto throws_error(ErrorCode code, const std::string& text = "") {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace coreset
