#include "storage/store/object_receiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/bytes.h"
#include "base/error.h"
#include "storage/partitions/id_file.h"
#include "storage/partitions/new_object.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/row_checksum.h"
#include "storage/partitions/row_file.h"
#include "storage/partitions/stored_partition.h"
#include "storage/partitions/value_file.h"
#include "storage/store/locked_dataset.h"

namespace coreset {
namespace {

bool has_ids_or_positions(const proto::PartitionLayout& layout) {
  return layout.id_type() != 0 || std::ranges::any_of(layout.extents(), &proto::Extent::displaced_row_count);
}

}  // namespace

class ObjectReceiver::ObjectWriter {
 public:
  ObjectWriter(const DatasetDirectory& directory, proto::ObjectHeader source_header, std::uint64_t object_id)
      : directory_(directory), header_(std::move(source_header)), layout_(*header_.mutable_entry()->mutable_layout()) {
    header_.mutable_entry()->set_file_id(object_id);
    // Rows that release 0.1.0 registered must not pass for rows that it copied, whose rounding errors are estimated.
    has_attribute_checksum_ = layout_.has_reader_options();
    if (!has_format_1_copy(layout_)) layout_.mutable_reader_options();
    layout_.clear_copied_value_type();
    for (proto::Extent& extent : *layout_.mutable_extents()) {
      if (extent.row_count() == 0 || extent.has_generator()) continue;
      if (extent.has_registered()) *extent.mutable_source() = extent.registered();
      extent.clear_storage();
      max_size_bytes_ += extent.row_count() * layout_.dimension() * sizeof(float);
    }
    skip_complete_extents();
  }

  // Of the rows, if they need float32.
  [[nodiscard]] std::uint64_t get_max_size_bytes() const { return max_size_bytes_; }

  void write_rows(const proto::CopyChunk& chunk) {
    const RowBatch batch{.ids = {std::from_range, chunk.ids()}, .weights = {std::from_range, chunk.weights()}};
    const std::size_t row_count = chunk.file_row_indexes().size();
    const std::size_t row_size_bytes = layout_.dimension() * sizeof(float);
    check_argument(
        extent_index_ < layout_.extents_size() && row_count <= get_extent().row_count() - extent_row_count_ &&
            chunk.rows().size() == row_count * row_size_bytes &&
            batch.ids.size() == (layout_.id_type() == 0 ? 0 : row_count) &&
            batch.weights.size() == (layout_.has_weights() ? row_count : 0),
        "a chunk with row_count={} does not match the header of partition={}", row_count, header_.entry().name());
    proto::Extent& extent = *layout_.mutable_extents(extent_index_);
    const std::uint64_t object_id = header_.entry().file_id();
    if (!row_file_) {
      row_file_.emplace(directory_.get_file_system().create_file(directory_.get_data_path(object_id, kRowExtension)),
                        layout_);
    }
    if (extent_row_count_ == 0) extent.set_copy_offset_bytes(row_file_->get_end_offset());
    Matrix rows(row_count, layout_.dimension());
    ByteReader(chunk.rows(), "rows").read_values(rows.get_mutable_view().get_values());
    row_file_->append_rows(rows);
    if (!batch.ids.empty()) {
      if (!ids_)
        ids_.emplace(directory_.get_file_system(), directory_.get_data_path(object_id, kIdExtension), object_id);
      ids_->append_ids(batch.ids);
    }
    if (!batch.weights.empty()) {
      if (!weights_) weights_.emplace(directory_, object_id, kWeightExtension);
      weights_->append_values(view_bytes(batch.weights));
    }
    const std::uint64_t first_displaced_row = extent.row_count() - extent.displaced_row_count();
    if (extent_row_count_ + row_count > first_displaced_row) {
      if (!positions_) positions_.emplace(directory_, object_id, kPositionExtension);
      positions_->append_values(
          view_bytes(std::span(chunk.file_row_indexes())
                         .subspan(first_displaced_row - std::min(first_displaced_row, extent_row_count_))));
    }
    attribute_checksum_ += sum_attribute_terms(batch, first_row_ + extent_row_count_);
    extent_row_count_ += row_count;
    skip_complete_extents();
  }

  // Does not sync.
  proto::ObjectHeader finish_object() {
    if (extent_index_ < layout_.extents_size() ||
        (has_attribute_checksum_ && attribute_checksum_ != layout_.attribute_checksum())) {
      throw Error(ErrorCode::kDataLoss,
                  "partition={} arrived with row_count={} and attribute_checksum={:016x}, expected {} and {:016x}",
                  header_.entry().name(), first_row_ + extent_row_count_, attribute_checksum_,
                  header_.entry().row_count(), layout_.attribute_checksum());
    }
    if (weights_) weights_->finish_file();
    if (positions_) positions_->finish_file();
    return header_;
  }

 private:
  [[nodiscard]] const proto::Extent& get_extent() const { return layout_.extents(extent_index_); }

  void skip_complete_extents() {
    for (; extent_index_ < layout_.extents_size(); ++extent_index_) {
      if (!get_extent().has_generator() && extent_row_count_ < get_extent().row_count()) return;
      first_row_ += get_extent().row_count();
      extent_row_count_ = 0;
    }
  }

  const DatasetDirectory& directory_;
  proto::ObjectHeader header_;
  proto::PartitionLayout& layout_;
  std::uint64_t max_size_bytes_ = 0;
  // The extent in progress, the rows before it, and its rows so far.
  int extent_index_ = 0;
  std::uint64_t first_row_ = 0;
  std::uint64_t extent_row_count_ = 0;
  bool has_attribute_checksum_ = false;
  std::uint64_t attribute_checksum_ = 0;
  std::optional<RowFileWriter> row_file_;
  std::optional<IdFileWriter> ids_;
  std::optional<ValueFileWriter> weights_;
  std::optional<ValueFileWriter> positions_;
};

ObjectReceiver::ObjectReceiver(StoreContext context, const proto::CopyOrder& order,
                               std::unique_ptr<CatalogClient> catalog)
    : context_(std::move(context)),
      catalog_(std::move(catalog)),
      marker_path_(context_.directory.get_data_path(context_.runtime.generate_identifier(), kTemporaryExtension)) {
  *request_.mutable_copies() = order.objects();
  context_.directory.create_if_new();
  LockedDataset dataset(context_, lock_directory(), *catalog_);
  dataset.synchronize(request_);
  // A disk with objects and no view counts as diverged.
  if (!dataset.has_view()) dataset.store_watermark();
  // Only the first request has checked the partitions, and a later one may have confirmed their purge.
  if (dataset.get_reply().position().index() != dataset.get_first_index()) catalog_->send_request(request_);
  context_.get_file_system().create_file(marker_path_);
}

ObjectReceiver::~ObjectReceiver() {
  try {
    if (!unsent_object_ids_.empty()) remove_unsent_objects(context_, unsent_object_ids_);
    context_.get_file_system().remove_file(marker_path_);
  } catch (const std::exception& error) {
    spdlog::warn("uncommitted files remain until the next synchronization: {}", error.what());
  }
}

std::unique_ptr<FileLock> ObjectReceiver::lock_directory() const {
  if (std::unique_ptr<FileLock> lock = context_.directory.try_lock_writer()) return lock;
  throw Error(ErrorCode::kUnavailable, "cannot store a copy in {}: another process is writing it",
              context_.directory.get_path().string());
}

std::unique_ptr<FileLock> ObjectReceiver::resume_transfer() const {
  std::unique_ptr<FileLock> lock = lock_directory();
  try {
    std::ignore = context_.get_file_system().open_file(marker_path_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kConflict, "a synchronization of {} has aborted the transfer",
                context_.directory.get_path().string());
  }
  return lock;
}

void ObjectReceiver::write_chunk(const proto::CopyChunk& chunk) {
  const std::unique_ptr<FileLock> lock = resume_transfer();
  if (chunk.header().empty()) {
    check_argument(writer_ != nullptr, "the first chunk has no header");
    writer_->write_rows(chunk);
    return;
  }
  if (writer_) headers_.push_back(std::exchange(writer_, nullptr)->finish_object());
  proto::ObjectHeader header = decode_object_header(chunk.header(), "the source's header");
  const int index = static_cast<int>(headers_.size());
  check_argument(
      index < request_.copies_size() && header.entry().file_id() == request_.copies(index).source_object_id(),
      "source_object_id={:016x} is not the order's next object", header.entry().file_id());
  header.set_transferred_partition_number(request_.copies(index).partition_number());
  const std::uint64_t object_id = *unsent_object_ids_.insert(context_.runtime.generate_identifier()).first;
  writer_ = std::make_unique<ObjectWriter>(context_.directory, std::move(header), object_id);
  // The node's own ingests need space too.
  const std::uint64_t free_size_bytes = context_.get_file_system().get_free_size_bytes(context_.directory.get_path());
  if (writer_->get_max_size_bytes() <= free_size_bytes / 2) return;
  throw Error(ErrorCode::kResourceExhausted, "a copy has size_bytes={}, expected at most half of free_size_bytes={}",
              writer_->get_max_size_bytes(), free_size_bytes);
}

void ObjectReceiver::commit_objects() {
  LockedDataset dataset(context_, resume_transfer(), *catalog_);
  if (writer_) headers_.push_back(std::exchange(writer_, nullptr)->finish_object());
  check_argument(std::ssize(headers_) == request_.copies_size(), "the transfer has object_count={}, expected {}",
                 headers_.size(), request_.copies_size());
  complete_objects(context_, headers_);
  for (auto&& [header, copy] : std::views::zip(headers_, *request_.mutable_copies())) {
    const proto::PartitionEntry& entry = header.entry();
    if (entry.row_count() > 0) {
      // The index compares the rows with the header's digests, but reads neither IDs nor positions.
      DecodedFilePool decoded_files(context_, header.schema(), PartitionList{&entry});
      StoredPartition(context_, entry, decoded_files).build_index();
      if (has_ids_or_positions(entry.layout())) verify_object(context_, header);
    }
    copy.set_object_id(entry.file_id());
    copy.mutable_partition()->set_name(entry.name());
    copy.mutable_partition()->set_digest(entry.digest());
    copy.mutable_partition()->set_float32_digest(entry.float32_digest());
  }
  unsent_object_ids_.clear();
  dataset.synchronize(request_);
}

}  // namespace coreset
