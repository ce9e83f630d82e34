#pragma once

#include <stop_token>
#include <string>

#include "proto/protocol.pb.h"
#include "storage/labels/label_directory.h"
#include "storage/partitions/snapshot.h"

namespace coreset {

struct LabelingTask {
  std::string job_id;
  proto::JobSetup setup;
  proto::RowTransform transform;
  proto::AssignCenters centers;
};

// Finds the exact nearest center of every row, with bounded memory, and stores the labels durably in `directory`.
// Starts from an earlier job's file there if that saves work. The summary and the file are pure functions of `task` and
// the stored rows. Throws kCancelled, and leaves no file, if `stop_token` is signaled.
[[nodiscard]] proto::LabelSummary label_rows(const Snapshot& snapshot, const LabelingTask& task,
                                             const LabelDirectory& directory, const std::stop_token& stop_token);

}  // namespace coreset
