#include "site/directory_owner.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "rpc/credentials.h"
#include "rpc/trust_store.h"
#include "storage/partitions/object_files.h"

namespace coreset {
namespace {

// An empty file, which is never replaced.
constexpr std::string_view kLockFileName = "opened1";

proto::DiskIdentity make_identity(const std::filesystem::path& directory, const proto::DirectoryMarker& marker,
                                  const FileStatus& status) {
  struct stat location{};
  check_system_call(::stat(directory.c_str(), &location), "stat", directory);
  proto::DiskIdentity identity;
  identity.set_disk_id(marker.disk_id());
  identity.set_location_id(compute_checksum(view_bytes(std::array{location.st_dev, location.st_ino})));
  identity.set_directory_id(compute_checksum(
      view_bytes(std::array{marker.disk_id(), status.inode, static_cast<std::uint64_t>(status.change_time_ns)})));
  return identity;
}

bool has_common_element(const auto& left, const auto& right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

void check_node(const std::filesystem::path& directory, const std::string& node, const proto::DirectoryOwner& owner) {
  if (node == owner.node()) return;
  throw Error(ErrorCode::kDataLoss,
              "directory {} belongs to site={}, expected {}, and was not changed; run commands on the site's own host, "
              "or mount its own disk and keep this one",
              directory.string(), node, owner.node());
}

// A cluster has no permanent name, and a clone has the same log. But a running cluster's coordinators have their own
// addresses, and one that moves them keeps its CA and the site's setup. `has_same_setup` tells the latter.
void check_cluster(const std::filesystem::path& directory, const proto::DirectoryOwner& stored,
                   const proto::DirectoryOwner& owner, bool has_same_setup) {
  check_argument(
      has_common_element(stored.coordinator_addresses(), owner.coordinator_addresses()) ||
          (has_same_setup && has_common_element(stored.authority_checksums(), owner.authority_checksums())),
      "directory {} belongs to the cluster of {} with coordinators {}, expected {}, and was not changed; give another "
      "cluster a copy of it. If that cluster has become this one, remove the file `{}` there, and restart the site",
      directory.string(), stored.config_path(), fmt::join(stored.coordinator_addresses(), ","),
      fmt::join(owner.coordinator_addresses(), ","), kMarkerFileName);
}

// An earlier release wrote no marker, but its views name their site.
void check_views(FileSystem& file_system, const std::filesystem::path& directory, const proto::DirectoryOwner& owner) {
  std::string node = owner.node();
  for (const DatasetDirectory& dataset : DatasetDirectory::list_datasets(file_system, directory)) {
    if (const std::optional<proto::SiteView> view = read_view(dataset)) {
      node = view->site();
      if (node == owner.node()) return;
    }
  }
  check_node(directory, node, owner);
}

}  // namespace

proto::DirectoryOwner describe_owner(const ClusterConfig& config, const NodeConfig& node,
                                     const std::filesystem::path& config_path) {
  proto::DirectoryOwner owner;
  owner.set_node(node.name);
  owner.set_address(format_address(node.address));
  if (!config_path.empty()) owner.set_config_path(std::filesystem::absolute(config_path).lexically_normal().string());
  for (const NodeConfig& coordinator : config.coordinators) {
    owner.add_coordinator_addresses(format_address(coordinator.address));
  }
  for (const Certificate& authority : TrustStore::load_file(get_authority_certificate_path(config)).authorities) {
    owner.add_authority_checksums(compute_checksum(format_pem(*authority)));
  }
  return owner;
}

bool is_directory_opened(FileSystem& file_system, const std::filesystem::path& directory) {
  return file_system.has_directory(directory) && find_file_status(file_system, directory / kLockFileName).has_value();
}

proto::DiskIdentity identify_disk(FileSystem& file_system, const std::filesystem::path& directory,
                                  const proto::DirectoryOwner& owner) {
  FileStatus status;
  const std::optional<proto::DirectoryMarker> marker = read_marker(file_system, directory, status);
  if (!marker) return {};
  check_node(directory, marker->owner().node(), owner);
  check_cluster(directory, marker->owner(), owner, marker->owner().address() == owner.address());
  return make_identity(directory, *marker, status);
}

DirectoryLock::State DirectoryLock::read_file_statuses() const {
  return {.error = {},
          .lock_inode = find_file_status(file_system_, directory_ / kLockFileName).value_or(FileStatus()).inode,
          .marker_status = find_file_status(file_system_, directory_ / kMarkerFileName)};
}

DirectoryLock::State DirectoryLock::lock_and_mark(const proto::DirectoryOwner& owner) {
  const std::filesystem::path lock_path = directory_ / kLockFileName;
  if (!is_directory_opened(file_system_, directory_)) {
    create_durable_directory(file_system_, directory_);
    file_system_.create_file(lock_path);
  }
  const std::uint64_t lock_inode = file_system_.open_file(lock_path)->get_status().inode;
  FileStatus status;
  std::optional<proto::DirectoryMarker> stored = read_marker(file_system_, directory_, status);
  proto::DirectoryMarker marker;
  *marker.mutable_owner() = owner;
  marker.set_lock_inode(lock_inode);
  marker.set_resolved_path(file_system_.resolve_path(directory_).string());
  // Files of two disks can have one inode number.
  if (!lock_ || lock_inode != lock_inode_ || !stored || stored->disk_id() != disk_id_) {
    lock_.reset();
    stored ? check_node(directory_, stored->owner().node(), owner) : check_views(file_system_, directory_, owner);
    // A copy is for whoever opens it.
    if (stored && stored->lock_inode() == lock_inode) {
      check_cluster(
          directory_, stored->owner(), owner,
          stored->owner().config_path() == owner.config_path() || stored->resolved_path() != marker.resolved_path());
    }
    lock_ = file_system_.lock_path(lock_path, false);
    if (!lock_) throw Error(ErrorCode::kUnavailable, "another daemon has locked it");
    lock_inode_ = lock_inode;
    disk_id_ = stored ? stored->disk_id() : get_system_runtime().generate_identifier();
  }
  marker.set_disk_id(disk_id_);
  if (!stored || stored->SerializeAsString() != marker.SerializeAsString()) {
    try {
      write_marker(file_system_, directory_, marker);
    } catch (const Error& error) {
      // Jobs and purges work on a full disk, and jobs on a read-only one.
      spdlog::debug("keeping the directory's marker: {}", error.what());
    }
    stored = read_marker(file_system_, directory_, status);
  }
  const proto::DiskIdentity identity = stored ? make_identity(directory_, *stored, status) : proto::DiskIdentity();
  State state = read_file_statuses();
  if (state.lock_inode != lock_inode || (stored && state.marker_status != status)) {
    throw Error(ErrorCode::kUnavailable, "it has changed while it was opened");
  }
  state.identity = identity;
  return state;
}

bool DirectoryLock::open_directory(const proto::DirectoryOwner& owner) {
  State state;
  try {
    state = lock_and_mark(owner);
  } catch (const Error& error) {
    state.error = error.what();
  }
  const State previous = std::exchange(*state_.lock(), state);
  if (state.error.empty()) return !previous.error.empty() || !state.has_same_files(previous);
  if (state.error != previous.error) spdlog::error("cannot open directory={}: {}", directory_.string(), state.error);
  throw Error(ErrorCode::kUnavailable, "cannot open its store: {}", state.error);
}

proto::DiskIdentity DirectoryLock::identify_disk() const {
  State state = *state_.lock();
  if (state.error.empty() && !state.has_same_files(read_file_statuses()))
    state.error = "it was replaced or unmounted, and is not yet opened again";
  if (state.error.empty()) return state.identity;
  throw Error(ErrorCode::kUnavailable, "cannot use directory={}: {}", directory_.string(), state.error);
}

}  // namespace coreset
