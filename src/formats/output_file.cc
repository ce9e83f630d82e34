#include "formats/output_file.h"

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace coreset {

OutputFile::OutputFile(std::filesystem::path path) : path_(std::move(path)) {
  std::error_code ignored;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path_, ignored);
  check_argument(!std::filesystem::is_directory(status), "cannot write {}: it is a directory", path_.string());
  if (!std::filesystem::exists(status) || std::filesystem::is_regular_file(status)) {
    temporary_path_ = path_.parent_path() / fmt::format(".{}.{}.tmp", path_.filename().string(), ::gettid());
  }
  stream_ = std::fopen((temporary_path_.empty() ? path_ : temporary_path_).c_str(), "wbe");
  check_success(stream_ != nullptr);
}

OutputFile::~OutputFile() {
  if (stream_ != nullptr) static_cast<void>(std::fclose(stream_));
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
}

void OutputFile::append_bytes(std::string_view bytes) {
  check_success(bytes.empty() || std::fwrite(bytes.data(), bytes.size(), 1, stream_) == 1);
}

void OutputFile::commit(Durability durability) {
  if (durability == Durability::kSynced && !temporary_path_.empty()) {
    check_success(std::fflush(stream_) == 0 && ::fsync(::fileno(stream_)) == 0);
  }
  check_success(std::fclose(std::exchange(stream_, nullptr)) == 0);
  check_success(temporary_path_.empty() || std::rename(temporary_path_.c_str(), path_.c_str()) == 0);
  temporary_path_.clear();
}

void OutputFile::check_success(bool has_succeeded) const {
  if (!has_succeeded) check_error_number(errno, "write", path_);
}

}  // namespace coreset
