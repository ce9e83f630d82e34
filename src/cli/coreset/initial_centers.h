#pragma once

#include <filesystem>

#include "api/job_json.h"

namespace coreset {

// Returns the API's members initial_centers, in the rows' original units, and initial_feature_names. `path` is a .npy
// file, a .cbor model or an output directory of `fetch` or `run`. The centers of such a directory are converted from
// the units that its report gives.
[[nodiscard]] Json read_initial_centers(const std::filesystem::path& path);

}  // namespace coreset
