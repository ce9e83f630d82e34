#pragma once

#include <arrow/io/interfaces.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>

namespace coreset {

// Like OutputFile, for a URI: the object appears, or replaces an earlier one, only on commit(). Throws like
// check_s3_status. Not thread-safe.
class OutputObject {
 public:
  explicit OutputObject(std::filesystem::path uri);
  // Aborts the upload unless commit() has succeeded.
  ~OutputObject();
  OutputObject(const OutputObject&) = delete;
  OutputObject& operator=(const OutputObject&) = delete;

  void append_bytes(std::string_view bytes);
  // The call of `should_replace` and the completion are not atomic, since Arrow has no conditional write.
  void commit(const std::function<bool()>& should_replace = {});

 private:
  std::filesystem::path uri_;
  std::shared_ptr<arrow::io::OutputStream> stream_;  // Null after commit().
};

}  // namespace coreset
