#pragma once

#include <memory>
#include <string_view>

#include "formats/row_source.h"

namespace coreset {

// Opens the rows of one site. `description` is the text of the site's .synthetic file. Each row is a pure function of
// the description and the row index. Throws kInvalidArgument if the description is malformed.
std::unique_ptr<RowSource> open_synthetic_source(std::string_view description);

}  // namespace coreset
