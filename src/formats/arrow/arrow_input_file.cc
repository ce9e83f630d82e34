#include "formats/arrow/arrow_input_file.h"

#include <arrow/buffer.h>

#include <algorithm>

#include "formats/arrow/arrow_status.h"

namespace coreset {
namespace {

class ArrowInputFile final : public arrow::io::RandomAccessFile {
 public:
  explicit ArrowInputFile(std::shared_ptr<const InputFile> file)
      : file_(std::move(file)), size_bytes_(static_cast<std::int64_t>(file_->get_size_bytes())) {}

  using RandomAccessFile::ReadAt;

  arrow::Result<std::int64_t> ReadAt(std::int64_t position, std::int64_t size_bytes, void* output) override {
    if (position < 0 || size_bytes < 0) return arrow::Status::Invalid("a range has a negative offset or size");
    size_bytes = clamp_size(position, size_bytes);
    try {
      file_->read_bytes(position, {static_cast<std::byte*>(output), static_cast<std::size_t>(size_bytes)});
    } catch (const Error& error) {
      return arrow::Status::IOError(error.what()).WithDetail(std::make_shared<ErrorDetail>(error));
    }
    return size_bytes;
  }

  arrow::Result<std::shared_ptr<arrow::Buffer>> ReadAt(std::int64_t position, std::int64_t size_bytes) override {
    ARROW_ASSIGN_OR_RAISE(auto buffer, arrow::AllocateBuffer(clamp_size(position, size_bytes)));
    ARROW_RETURN_NOT_OK(ReadAt(position, buffer->size(), buffer->mutable_data()));
    return buffer;
  }

  arrow::Result<std::int64_t> Read(std::int64_t size_bytes, void* output) override {
    return ReadAt(advance_position(size_bytes), size_bytes, output);
  }
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(std::int64_t size_bytes) override {
    return ReadAt(advance_position(size_bytes), size_bytes);
  }

  arrow::Status Seek(std::int64_t position) override {
    position_ = position;
    return arrow::Status::OK();
  }
  [[nodiscard]] arrow::Result<std::int64_t> Tell() const override { return position_; }
  arrow::Result<std::int64_t> GetSize() override { return size_bytes_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

 private:
  [[nodiscard]] std::int64_t clamp_size(std::int64_t position, std::int64_t size_bytes) const {
    return std::min(size_bytes, size_bytes_ - std::clamp<std::int64_t>(position, 0, size_bytes_));
  }

  // Returns the earlier position.
  std::int64_t advance_position(std::int64_t size_bytes) {
    return std::exchange(position_, position_ + clamp_size(position_, size_bytes));
  }

  std::shared_ptr<const InputFile> file_;
  std::int64_t size_bytes_;
  std::int64_t position_ = 0;
};

}  // namespace

std::shared_ptr<arrow::io::RandomAccessFile> make_arrow_file(std::shared_ptr<const InputFile> file) {
  return std::make_shared<ArrowInputFile>(std::move(file));
}

}  // namespace coreset
