// Encodes a comparison job's centers against the labeling job's. A warm job leaves most centers unchanged.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "proto/assign.pb.h"

namespace coreset {

// Sets previous_centers and shared_center_indexes of `message`, whose centers and has_float64_previous_centers are set.
// `rows` are of that type. An index takes fewer bytes than the row that it replaces.
void encode_previous_centers(std::string_view rows, std::size_t dimension, proto::AssignCenters& message);

// Returns those rows. Throws kInvalidArgument if `message` is malformed.
[[nodiscard]] std::string decode_previous_centers(const proto::AssignCenters& message, std::size_t dimension);

}  // namespace coreset
