#pragma once

#include <map>
#include <string>

#include "proto/operation.pb.h"

namespace coreset {

struct OperationView {
  proto::OperationRecord record;
  // Why each running site that has failed an attempt or is unreachable has no result yet.
  std::map<std::string, std::string> blocking_reasons;
};

// Returns the log's record with the parameters, feature columns and error messages of the job store's. `stored` is null
// if the job store has lost that.
[[nodiscard]] proto::OperationRecord merge_records(proto::OperationRecord logged, const proto::OperationRecord* stored);

}  // namespace coreset
