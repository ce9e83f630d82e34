#include "formats/arrow/s3_object_store.h"

#include <map>
#include <ranges>
#include <string>

#include "base/error.h"
#include "base/guarded.h"
#include "base/object_uri.h"
#include "formats/arrow/s3_file_system.h"
#include "formats/arrow/s3_object_file.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

ObjectEntry make_entry(fs::path uri, const arrow::fs::FileInfo& information) {
  if (!information.IsFile()) {
    return {std::move(uri), information.IsDirectory() ? fs::file_type::directory : fs::file_type::not_found};
  }
  return {std::move(uri), fs::file_type::regular, static_cast<std::uint64_t>(information.size()),
          information.mtime().time_since_epoch().count()};
}

class S3ObjectStore final : public ObjectStore {
 public:
  std::unique_ptr<ObjectFile> open_object(const fs::path& uri) override { return open_s3_object(uri); }

  ObjectEntry find_entry(const fs::path& uri) override {
    if (const auto known = known_.lock(); known->listings.contains(uri.parent_path())) {
      const Listing& listing = known->listings.at(uri.parent_path());
      return listing.contains(uri) ? listing.at(uri) : ObjectEntry{uri};
    } else if (known->entries.contains(uri)) {
      return known->entries.at(uri);
    }
    const S3Location location = locate_object(uri);
    ObjectEntry entry =
        make_entry(uri, unwrap_s3_result(location.file_system->GetFileInfo(location.path), "find", uri));
    // Some writers mark a directory with an empty object of its name.
    if (entry.type == fs::file_type::regular && entry.size_bytes == 0 && !list_entries(uri).empty())
      entry.type = fs::file_type::directory;
    return known_.lock()->entries.emplace(uri, std::move(entry)).first->second;
  }

  std::vector<ObjectEntry> list_entries(const fs::path& directory) override {
    if (!known_.lock()->listings.contains(directory)) {
      Listing listing = fetch_listing(directory);
      known_.lock()->listings.emplace(directory, std::move(listing));
    }
    return {std::from_range, known_.lock()->listings.at(directory) | std::views::values};
  }

 private:
  using Listing = std::map<std::string, ObjectEntry>;  // By URI.

  struct KnownEntries {
    Listing entries;
    std::map<std::string, Listing> listings;
  };

  static Listing fetch_listing(const fs::path& directory) {
    const S3Location location = locate_object(directory);
    arrow::fs::FileSelector selector;
    selector.base_dir = location.path;
    selector.allow_not_found = true;
    Listing listing;
    for (const auto& information : unwrap_s3_result(location.file_system->GetFileInfo(selector), "list", directory)) {
      const std::string name = information.base_name();
      check_argument(!name.empty() && information.path() == location.path + '/' + name,
                     "cannot list {}: it has a key with an empty segment, expected no two slashes in a row",
                     directory.string());
      const ObjectEntry entry = make_entry(directory / name, information);
      const auto [position, is_new] = listing.emplace(entry.uri, entry);
      check_argument(is_new || position->second.size_bytes + entry.size_bytes == 0,
                     "cannot list {}: it is both an object and a prefix of other objects", entry.uri.string());
      if (!is_new) position->second.type = fs::file_type::directory;
    }
    return listing;
  }

  Guarded<KnownEntries> known_;
};

}  // namespace

ObjectStore& get_s3_object_store() {
  static S3ObjectStore store;
  return store;
}

}  // namespace coreset
