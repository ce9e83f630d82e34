// The paths that a site may read and write for an operation (docs/security.md).
//
// The functions replace {site} and {region} in `pattern`, which is absolute or a URI. They throw kPermissionDenied,
// whether or not the path exists, if it leaves the site's roots after every link and `..` is resolved.
#pragma once

#include <filesystem>
#include <string_view>

#include "rpc/cluster_config.h"

namespace coreset {

// Both apply the roots to each file that this process opens from now on; see confine_files.
void confine_to_input_roots(const NodeConfig& site);
void confine_to_output_roots(const NodeConfig& site);

// Also checks each entry that an ingest of the path would list. Keeps the links, since names come from them.
[[nodiscard]] std::filesystem::path resolve_input_path(const NodeConfig& site, std::string_view pattern);
// For one file, whose path is no pattern.
[[nodiscard]] std::filesystem::path check_input_file(const NodeConfig& site, std::string_view path);
// Returns a path without links, whose parent directory exists.
[[nodiscard]] std::filesystem::path prepare_output_path(const NodeConfig& site, std::string_view pattern);

}  // namespace coreset
