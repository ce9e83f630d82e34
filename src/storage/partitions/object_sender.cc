#include "storage/partitions/object_sender.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/task_context.h"
#include "storage/partitions/object_files.h"

namespace coreset {

bool ObjectSender::read_chunk(proto::CopyChunk& chunk) {
  chunk.Clear();
  while (reader_ && reader_->read_batch(batch_)) {
    report_progress();
    const auto& extents = header_.entry().layout().extents();
    for (; extent_row_count_ == extents[extent_index_].row_count(); extent_row_count_ = 0) ++extent_index_;
    extent_row_count_ += batch_.rows.get_row_count();
    if (extents[extent_index_].has_generator()) continue;
    chunk.set_rows(view_bytes(batch_.rows.get_view().get_values()));
    chunk.mutable_ids()->Assign(batch_.ids.begin(), batch_.ids.end());
    chunk.mutable_weights()->Assign(batch_.weights.begin(), batch_.weights.end());
    chunk.mutable_file_row_indexes()->Assign(batch_.file_row_indexes.begin(), batch_.file_row_indexes.end());
    return true;
  }
  reader_.reset();
  if (next_object_index_ == object_ids_.size()) return false;
  header_ = read_object_header(context_.directory, object_ids_[next_object_index_++]);
  snapshot_ =
      std::make_unique<Snapshot>(context_, proto::SiteVersion(), header_.schema(), PartitionList{&header_.entry()});
  snapshot_->check_files();
  if (!snapshot_->is_generated()) reader_ = snapshot_->open_reader();
  extent_index_ = 0;
  extent_row_count_ = 0;
  chunk.set_header(encode_object_header(header_));
  return true;
}

}  // namespace coreset
