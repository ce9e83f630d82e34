#include "storage/partitions/duplicate_detection.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/error.h"

namespace coreset {
namespace {

// A stored extent, with the version that added it.
struct StoredExtent {
  std::uint64_t version = 0;
  const proto::Extent* extent = nullptr;
};

template <typename Messages>
bool are_equal_messages(const Messages& left, const Messages& right) {
  return std::ranges::equal(left, right, google::protobuf::util::MessageDifferencer::Equals);
}

bool has_same_content(const proto::Manifest& left, const proto::Manifest& right) {
  return left.id_checksum() == right.id_checksum() && are_equal_messages(left.segments(), right.segments());
}

std::vector<StoredExtent> list_extents(const proto::Manifest& manifest) {
  std::vector<StoredExtent> extents;
  for (const proto::Extent& extent : manifest.extents()) extents.push_back({manifest.version(), &extent});
  return extents;
}

// Returns the extents of `current` that hold the rows of `staged`, or none.
std::vector<StoredExtent> match_appended_content(std::span<const StoredManifest> current,
                                                 const proto::Manifest& staged) {
  std::map<std::uint64_t, StoredExtent> extents_by_checksum;
  for (const StoredManifest& manifest : current) {
    if (has_same_content(manifest.contents, staged)) return list_extents(manifest.contents);
    for (const StoredExtent& stored : list_extents(manifest.contents)) {
      extents_by_checksum.emplace(stored.extent->content_checksum(), stored);
    }
  }
  std::vector<StoredExtent> matches;
  const proto::Extent* old_input = nullptr;
  const proto::Extent* new_input = nullptr;
  for (const proto::Extent& extent : staged.extents()) {
    const auto match = extents_by_checksum.find(extent.content_checksum());
    if (match == extents_by_checksum.end()) {
      new_input = &extent;
    } else {
      old_input = &extent;
      matches.push_back(match->second);
    }
  }
  if (old_input != nullptr && new_input != nullptr) {
    throw Error(
        ErrorCode::kConflict,
        "cannot ingest into dataset={:?}: {} is new, but {} has the same rows as {} in version {} ({} of {} "
        "files were ingested before); omit those files, pass --replace, or pass a new --key to append them again",
        staged.dataset(), new_input->name(), old_input->name(), matches.back().extent->name(), matches.back().version,
        matches.size(), staged.extents().size());
  }
  return matches;
}

// Whether a replacement would leave everything as it is. One that moves or repairs the rows is not a duplicate.
bool is_repeated_replacement(const proto::Manifest& newest, const proto::Manifest& staged,
                             const std::function<void(const proto::Manifest&)>& verify_rows) {
  if (newest.base_version() != newest.version() || !has_same_content(newest, staged) ||
      !are_equal_messages(newest.extents(), staged.extents())) {
    return false;
  }
  try {
    verify_rows(newest);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    return false;
  }
}

}  // namespace

std::optional<std::uint64_t> find_duplicate_version(std::span<const StoredManifest> chain,
                                                    const proto::Manifest& staged, const IngestOptions& options,
                                                    const std::function<void(const proto::Manifest&)>& verify_rows) {
  if (chain.empty()) return std::nullopt;
  const proto::Manifest& newest = chain.back().contents;
  std::vector<StoredExtent> matches;
  if (!options.key.empty()) {
    const auto original = std::ranges::find(
        chain, options.key, [](const StoredManifest& manifest) -> std::string_view { return manifest.contents.key(); });
    if (original == chain.end()) return std::nullopt;
    const std::uint64_t version = original->contents.version();
    const bool was_replacement = original->contents.base_version() == version;
    if (!has_same_content(original->contents, staged) || (version > 1 && was_replacement != options.should_replace)) {
      throw Error(ErrorCode::kConflict,
                  "cannot ingest into dataset={:?}: key={:?} was used by version {} with other rows or another "
                  "--replace setting; use a new key",
                  options.dataset, options.key, version);
    }
    if (version < newest.base_version() || staged.extents().empty()) return version;
    matches = list_extents(original->contents);
  } else if (options.should_replace) {
    return is_repeated_replacement(newest, staged, verify_rows) ? std::optional(newest.version()) : std::nullopt;
  } else {
    matches = match_appended_content(chain.subspan(newest.base_version() - 1), staged);
  }
  if (matches.empty()) return std::nullopt;

  std::set<std::uint64_t> versions;
  for (const StoredExtent& match : matches) {
    if (match.extent->has_registered() && !options.should_register) {
      throw Error(ErrorCode::kConflict,
                  "cannot ingest into dataset={:?}: version {} has these rows, but as registered file {}, not as a "
                  "copy; keep that file, or ingest the whole dataset with --replace",
                  options.dataset, match.version, match.extent->registered().path());
    }
    versions.insert(match.version);
  }
  for (const std::uint64_t version : versions) verify_rows(chain[version - 1].contents);
  return *versions.rbegin();
}

}  // namespace coreset
