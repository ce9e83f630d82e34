#pragma once

#include <cstdint>
#include <memory>

#include "job_store/job_store.h"
#include "rpc/http.h"

namespace coreset {

enum class ResultArray : std::uint8_t { kPoints, kWeights, kCenters };

// Returns a response that streams one array of the done job `record` as a .npy file, decoding a few parts of the
// coreset at a time on other threads. The response keeps `store` alive. Throws kDataLoss if the result is damaged;
// damage that is found while the body is written aborts the transfer.
[[nodiscard]] HttpResponse make_download_response(std::shared_ptr<JobStore> store, const proto::JobRecord& record,
                                                  ResultArray array);

}  // namespace coreset
