// Read access to an object store. The implementation needs Arrow, so each program sets its own provider.
//
// Every method retries throttling and timeouts, and then throws kUnavailable. It throws kPermissionDenied if the store
// refuses the credentials. Messages name the URI, and never the endpoint or the credentials. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

namespace coreset {

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset + size_bytes; }
};

// The ranges of a file that are read side by side, each from its start to its end, such as a row group's columns.
using RangeGroup = std::vector<ByteRange>;

class ObjectFile {
 public:
  virtual ~ObjectFile() = default;

  // These two are those of the time of opening. The version is a checksum of the ETag.
  [[nodiscard]] virtual std::uint64_t get_size_bytes() const = 0;
  [[nodiscard]] virtual std::uint64_t get_version() const = 0;

  // The range must lie within the object. Throws kNotFound if that has been deleted, and kInvalidArgument rather
  // than return the bytes of another version.
  virtual void read_bytes(std::uint64_t offset, std::span<std::byte> output) = 0;
  // Announces the ranges that will be read, in order, so that they are fetched in large blocks and ahead of time. Other
  // ranges then cost one request per read. Until the first call, that is the whole object.
  virtual void plan_reads(std::span<const RangeGroup> groups) = 0;
};

// A prefix that ends with a slash counts as a directory.
struct ObjectEntry {
  std::filesystem::path uri;
  std::filesystem::file_type type = std::filesystem::file_type::not_found;
  std::uint64_t size_bytes = 0;
  std::int64_t modification_time_ns = 0;
};

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Makes one request. Throws kNotFound if the object is missing.
  [[nodiscard]] virtual std::unique_ptr<ObjectFile> open_object(const std::filesystem::path& uri) = 0;

  // These two keep their results until the process ends, so that all checks of a command's input see one listing.
  [[nodiscard]] virtual ObjectEntry find_entry(const std::filesystem::path& uri) = 0;
  // Lists one level, which is empty if the directory is missing.
  [[nodiscard]] virtual std::vector<ObjectEntry> list_entries(const std::filesystem::path& directory) = 0;
};

// Call before other threads start. `provider` is called only when a URI is used.
void set_object_store_provider(ObjectStore& (*provider)());

// Throws kInvalidArgument if this program has no provider.
ObjectStore& get_object_store();

}  // namespace coreset
