// Whose a site's directory is: its marker names the node, the cluster and the disk (docs/stored-formats.md).
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/guarded.h"
#include "proto/object_store.pb.h"
#include "rpc/cluster_config.h"
#include "storage/file_system/file_system.h"

namespace coreset {

// Reads the CA's certificates. `config_path` is empty for a command.
[[nodiscard]] proto::DirectoryOwner describe_owner(const ClusterConfig& config, const NodeConfig& node,
                                                   const std::filesystem::path& config_path = {});

// Whether any daemon has opened `directory`, and not only one of the same path on another host.
[[nodiscard]] bool is_directory_opened(FileSystem& file_system, const std::filesystem::path& directory);

// For a command of `owner`. Throws kDataLoss if the directory is another node's, and kInvalidArgument if it is another
// cluster's. The identity is empty without a marker, which a full disk may lack.
proto::DiskIdentity identify_disk(FileSystem& file_system, const std::filesystem::path& directory,
                                  const proto::DirectoryOwner& owner);

// A daemon's exclusive use of its directory. Thread-safe.
class DirectoryLock {
 public:
  // Performs no I/O. `file_system` must outlive the object.
  DirectoryLock(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Locks the directory that the path has now, which it creates if necessary, and names `owner` in its marker. Returns
  // whether the directory or its marker has changed since the last call. Throws kUnavailable if the directory is
  // locked, or is another node's or cluster's. Only one thread may call it.
  bool open_directory(const proto::DirectoryOwner& owner);

  // Throws kUnavailable unless the path still has the directory that the last call of open_directory has opened.
  [[nodiscard]] proto::DiskIdentity identify_disk() const;

 private:
  struct State {
    // Empty while the directory is open.
    std::string error = "it is not yet opened";
    // Of the locked file and of the marker.
    std::uint64_t lock_inode = 0;
    std::optional<FileStatus> marker_status;
    proto::DiskIdentity identity;

    [[nodiscard]] bool has_same_files(const State& other) const {
      return lock_inode == other.lock_inode && marker_status == other.marker_status;
    }
  };

  [[nodiscard]] State read_file_statuses() const;
  [[nodiscard]] State lock_and_mark(const proto::DirectoryOwner& owner);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  // Only open_directory uses these three.
  std::unique_ptr<FileLock> lock_;
  std::uint64_t lock_inode_ = 0;
  // Of the marker that this object has accepted under lock_.
  std::uint64_t disk_id_ = 0;
  Guarded<State> state_;
};

}  // namespace coreset
