#include "storage/file_system/file_system.h"

#include "base/buffer.h"
#include "base/error.h"

namespace coreset {
namespace {

class AnonymousRegion final : public MappedRegion {
 public:
  explicit AnonymousRegion(std::size_t size_bytes) : buffer_(size_bytes), bytes_(buffer_) {}
  [[nodiscard]] std::span<char> get_bytes() const override { return bytes_; }

 private:
  Buffer<char> buffer_;
  std::span<char> bytes_;
};

}  // namespace

std::unique_ptr<MappedRegion> allocate_anonymous_region(std::size_t size_bytes) {
  return std::make_unique<AnonymousRegion>(size_bytes);
}

void create_durable_directory(FileSystem& file_system, const std::filesystem::path& directory) {
  if (!directory.has_relative_path()) return;
  if (!file_system.has_directory(directory)) {
    create_durable_directory(file_system, directory.parent_path());
    file_system.create_directory(directory);
  }
  file_system.sync_directory(directory.parent_path());
}

std::optional<FileStatus> find_file_status(FileSystem& file_system, const std::filesystem::path& path) {
  try {
    return file_system.open_file(path)->get_status();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return std::nullopt;
  }
}

std::string read_whole_file(FileSystem& file_system, const std::filesystem::path& path) {
  const std::unique_ptr<File> file = file_system.open_file(path);
  std::string bytes(file->get_status().size_bytes, '\0');
  file->read_at(0, bytes);
  return bytes;
}

}  // namespace coreset
