#include "formats/arrow/s3_output_object.h"

#include <tuple>
#include <vector>

#include "base/guarded.h"
#include "formats/arrow/s3_file_system.h"

namespace coreset {
namespace {

void keep_until_exit(std::shared_ptr<arrow::io::OutputStream> stream) {
  static auto& streams = *new Guarded<std::vector<std::shared_ptr<arrow::io::OutputStream>>>;
  streams.lock()->push_back(std::move(stream));
}

}  // namespace

OutputObject::OutputObject(std::filesystem::path uri) : uri_(std::move(uri)) {
  const S3Location location = locate_object(uri_);
  stream_ = unwrap_s3_result(location.file_system->OpenOutputStream(location.path), "write", uri_);
}

OutputObject::~OutputObject() {
  if (!stream_) return;
  std::ignore = stream_->Abort();
  // Arrow completes the upload of a stream that is destroyed while it is open, as it is after a failed abort.
  if (!stream_->closed()) keep_until_exit(std::move(stream_));
}

void OutputObject::append_bytes(std::string_view bytes) { check_s3_status(stream_->Write(bytes), "write", uri_); }

void OutputObject::commit(const std::function<bool()>& should_replace) {
  check_s3_status(stream_->Flush(), "write", uri_);
  if (should_replace && !should_replace()) return;
  check_s3_status(stream_->Close(), "write", uri_);
  stream_.reset();
}

}  // namespace coreset
