#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/error.h"
#include "coordinator/relay_client/job_context.h"
#include "job_store/job_store.h"

namespace coreset {

class JobBlobs final : public BlobReader {
 public:
  JobBlobs(std::shared_ptr<JobStore> store, std::string job_id)
      : store_(std::move(store)), job_id_(std::move(job_id)) {}

  std::optional<std::string> load_blob(const std::string& key) override {
    std::optional<std::string> blob = store_->load_blob(job_id_, key);
    if (!blob && store_->get_job(job_id_).has_purge_unix_ms()) {
      throw Error(ErrorCode::kNotFound, "job_id={} was deleted during the download", job_id_);
    }
    return blob;
  }

 private:
  std::shared_ptr<JobStore> store_;
  std::string job_id_;
};

}  // namespace coreset
