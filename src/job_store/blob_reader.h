#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace coreset {

// Read access to the named byte strings that the job store holds for one job. Thread-safe.
class BlobReader {
 public:
  virtual ~BlobReader() = default;

  // Returns nothing if `key` was never stored. Throws kDataLoss if the blob's checksum does not match.
  [[nodiscard]] virtual std::optional<std::string> load_blob(const std::string& key) = 0;
};

// Throws kDataLoss if `key` is missing.
std::string load_required_blob(BlobReader& blobs, const std::string& key);

// Throws kDataLoss, naming `fields`, unless `do_agree`. A checksum does not show that a blob was written correctly.
void check_stored_fields(bool do_agree, std::string_view fields);

}  // namespace coreset
