#include "job_store/blob_reader.h"

#include "base/error.h"

namespace coreset {

std::string load_required_blob(BlobReader& blobs, const std::string& key) {
  std::optional<std::string> blob = blobs.load_blob(key);
  if (!blob) throw Error(ErrorCode::kDataLoss, "the job store lacks blob key={}", key);
  return std::move(*blob);
}

void check_stored_fields(bool do_agree, std::string_view fields) {
  if (!do_agree) throw Error(ErrorCode::kDataLoss, "cannot read the stored result: it has inconsistent {}", fields);
}

}  // namespace coreset
