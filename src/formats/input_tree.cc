#include "formats/input_tree.h"

#include <ranges>

#include "base/error.h"
#include "base/object_uri.h"
#include "formats/object_store.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

// Returns a default value for a path that may not be read. An object store's outage must not pass for that.
template <typename Operation>
auto ignore_denied_access(const Operation& operation) -> decltype(operation()) {
  try {
    return operation();
  } catch (const fs::filesystem_error&) {
    return {};
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kPermissionDenied) throw;
    return {};
  }
}

}  // namespace

fs::file_type get_input_type(const fs::path& path) {
  return is_object_uri(path) ? get_object_store().find_entry(path).type : fs::status(path).type();
}

bool is_input_present(const fs::path& path) { return get_input_type(path) != fs::file_type::not_found; }

bool is_input_directory(const fs::path& path) {
  return ignore_denied_access([&] { return get_input_type(path) == fs::file_type::directory; });
}

bool is_input_link(const fs::path& path) { return !is_object_uri(path) && fs::is_symlink(path); }

std::uint64_t get_input_size_bytes(const fs::path& path) {
  return is_object_uri(path) ? get_object_store().find_entry(path).size_bytes : fs::file_size(path);
}

std::int64_t get_input_modification_time_ns(const fs::path& path) {
  if (is_object_uri(path)) return get_object_store().find_entry(path).modification_time_ns;
  return std::chrono::nanoseconds(fs::last_write_time(path).time_since_epoch()).count();
}

fs::path get_canonical_input(const fs::path& path) { return is_object_uri(path) ? path : fs::canonical(path); }

fs::path get_parent_input(const fs::path& path) {
  return is_object_uri(path) == is_object_uri(path.parent_path()) ? path.parent_path() : path;
}

std::vector<fs::path> list_input_children(const fs::path& directory) {
  if (!is_object_uri(directory)) return {fs::directory_iterator(directory), fs::directory_iterator()};
  return {std::from_range, get_object_store().list_entries(directory) | std::views::transform(&ObjectEntry::uri)};
}

std::vector<fs::path> list_readable_children(const fs::path& directory) {
  return ignore_denied_access([&] { return list_input_children(directory); });
}

}  // namespace coreset
