#include "site/site_paths.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/object_uri.h"
#include "formats/file_confinement.h"
#include "formats/input_listing.h"
#include "formats/input_tree.h"
#include "formats/output_file.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

// Linux's limit for one path.
constexpr int kMaxLinkCount = 40;

fs::path check_location(std::string_view text) {
  fs::path path = normalize_location(text);
  check_argument((text.starts_with('/') || is_object_uri(path)) && !text.contains('\0'),
                 "path={:?}, expected an absolute path or an s3:// URI", text);
  return path;
}

fs::path expand_pattern(const NodeConfig& site, std::string_view pattern) {
  std::string text;
  const auto try_expand = [&](std::string_view placeholder, const std::string& value) {
    if (!pattern.starts_with(placeholder)) return false;
    text += value;
    pattern.remove_prefix(placeholder.size());
    return true;
  };
  while (!pattern.empty()) {
    if (try_expand("{site}", site.name) || try_expand("{region}", site.region)) continue;
    text += pattern.front();
    pattern.remove_prefix(1);
  }
  return check_location(text);
}

// Unlike weakly_canonical, it also follows a link to a missing file, and one that comes after a missing directory.
fs::path resolve_links(const fs::path& path, fs::path resolved, int& link_count) {
  for (const fs::path& component : path) {
    if (component.empty() || component == ".") continue;
    resolved = component == ".." ? resolved.parent_path() : resolved / component;
    std::error_code error;
    const fs::path target = fs::read_symlink(resolved, error);
    if (error == std::errc::invalid_argument || error == std::errc::no_such_file_or_directory) continue;
    // A link that cannot be examined, for instance below too long a path, must not pass for a plain entry.
    if (error || ++link_count > kMaxLinkCount) return {};
    resolved = resolve_links(target, resolved.parent_path(), link_count);
    if (resolved.empty()) return {};
  }
  return resolved;
}

// Returns an empty path if the links cannot be resolved.
fs::path resolve_links(const fs::path& path) {
  if (is_object_uri(path)) return path;
  int link_count = 0;
  return resolve_links(path, {}, link_count);
}

class RootSet {
 public:
  RootSet(const NodeConfig& site, std::string_view key, const std::vector<fs::path>& roots) : key_(key) {
    for (const fs::path& root : roots) {
      const fs::path path = resolve_links(expand_pattern(site, root.native()));
      if (!path.empty()) roots_.push_back(path);
    }
  }

  [[nodiscard]] fs::path resolve_path(const fs::path& path) const {
    fs::path resolved = resolve_links(path);
    const auto contains_path = [&](const fs::path& root) {
      return std::ranges::mismatch(root, resolved).in1 == root.end();
    };
    if (std::ranges::any_of(roots_, contains_path)) return resolved;
    throw Error(ErrorCode::kPermissionDenied,
                "path={} does not resolve to one below the site's {}={}; add its directory to that key in the site's "
                "configuration",
                path.string(), key_, roots_ | std::views::transform(&fs::path::native));
  }

 private:
  std::string_view key_;
  std::vector<fs::path> roots_;
};

}  // namespace

void confine_to_input_roots(const NodeConfig& site) {
  confine_files(std::bind_front(&RootSet::resolve_path, RootSet(site, "input_roots", site.input_roots)));
}

void confine_to_output_roots(const NodeConfig& site) {
  confine_files(std::bind_front(&RootSet::resolve_path, RootSet(site, "output_roots", site.output_roots)));
}

fs::path resolve_input_path(const NodeConfig& site, std::string_view pattern) {
  const RootSet roots(site, "input_roots", site.input_roots);
  fs::path input_path = expand_pattern(site, pattern);
  std::set<fs::path> visited_paths;
  for (std::vector pending{input_path}; !pending.empty();) {
    const fs::path path = std::move(pending.back());
    pending.pop_back();
    const bool is_new = visited_paths.insert(roots.resolve_path(path)).second;
    // An object store has no links.
    if (!is_new || is_object_uri(path) || !is_input_directory(path)) continue;
    pending.push_back(path / "_metadata");
    const DirectoryListing listing = list_input_directory(path);
    pending.append_range(listing.directories);
    pending.append_range(listing.files);
  }
  return input_path;
}

fs::path check_input_file(const NodeConfig& site, std::string_view path) {
  fs::path location = check_location(path);
  std::ignore = RootSet(site, "input_roots", site.input_roots).resolve_path(location);
  return location;
}

fs::path prepare_output_path(const NodeConfig& site, std::string_view pattern) {
  const RootSet roots(site, "output_roots", site.output_roots);
  fs::path path = roots.resolve_path(expand_pattern(site, pattern));
  // The temporary file is a sibling.
  std::ignore = roots.resolve_path(path.parent_path());
  if (is_object_uri(path)) return path;
  std::error_code error;
  check_argument(!fs::exists(path, error) || fs::is_regular_file(path, error),
                 "cannot write output={}: expected a regular file or none", path.string());
  create_parent_directories(path);
  return path;
}

}  // namespace coreset
