#pragma once

#include <filesystem>
#include <string>
#include <string_view>

// Whole-file access for credentials and configuration. Both functions throw like check_error_number.
namespace coreset {

[[nodiscard]] std::string read_small_file(const std::filesystem::path& path);

struct ReplaceOptions {
  // Gives the file mode 0600 from its creation, and otherwise 0644.
  bool is_private = true;
  // Syncs the file and its directory.
  bool is_durable = false;
};

// Creates or replaces the file atomically.
void replace_small_file(const std::filesystem::path& path, std::string_view contents, ReplaceOptions options = {});

}  // namespace coreset
