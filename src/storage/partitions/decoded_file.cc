#include "storage/partitions/decoded_file.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <vector>

#include "base/error.h"
#include "base/object_uri.h"
#include "base/parallel.h"
#include "base/runtime.h"
#include "base/task_context.h"
#include "features/origin.h"
#include "formats/object_store.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {
namespace {

constexpr std::size_t kOpenColumnsPerThread = 16;
// Partitions, and files of each.
constexpr std::size_t kConcurrentCheckCount = 6;

std::ptrdiff_t find_row_group(const proto::SourceFile& file, std::uint64_t file_row) {
  return std::ranges::upper_bound(file.row_group_ends(), file_row) - file.row_group_ends().begin();
}

ReaderOptions decode_reader_options(const proto::StoredReaderOptions& stored) {
  ReaderOptions options;
  options.feature_columns.assign(stored.feature_columns().begin(), stored.feature_columns().end());
  options.ignored_columns.assign(stored.ignored_columns().begin(), stored.ignored_columns().end());
  options.id_column = stored.id_column();
  options.weight_column = stored.weight_column();
  options.skip_invalid_rows = stored.skip_invalid_rows();
  options.suggests_options = false;
  options.is_ingested = true;
  for (const proto::ColumnMapping& column : stored.table_columns())
    options.table_columns.push_back(decode_column_mapping(column));
  return options;
}

template <typename Operation>
auto access_registered_file(FileSystem& file_system, const proto::SourceFile& file, const Operation& operation) {
  if (file_system.has_special_file(file.path())) report_changed_file(file, "it is not a regular file");
  try {
    return operation();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kDataLoss, "registered file {} is missing; {}", file.path(), kDamageRemedy);
  }
}

}  // namespace

FileStatus get_recorded_status(const proto::SourceFile& file) {
  return {.size_bytes = file.size_bytes(), .inode = file.inode(), .change_time_ns = file.change_time_ns()};
}

FileStatus read_source_status(FileSystem& file_system, const std::filesystem::path& path) {
  if (!is_object_uri(path)) return file_system.open_file(path)->get_status();
  const std::unique_ptr<ObjectFile> object = get_object_store().open_object(path);
  return {.size_bytes = object->get_size_bytes(), .inode = object->get_version()};
}

void run_source_checks(const StoreContext& context, std::size_t count, bool has_objects,
                       const std::function<void(std::size_t)>& body) {
  if (has_objects) return run_concurrently(context.runtime, count, kConcurrentCheckCount, body);
  run_parallel_in_order(count, count, [&](std::size_t index, std::size_t /*worker_index*/) { body(index); });
}

bool has_object_sources(const proto::PartitionEntry& entry) {
  return std::ranges::any_of(entry.layout().extents(), [](const proto::Extent& extent) {
    return is_object_uri(extent.registered().path()) || is_object_uri(extent.source().path());
  });
}

FileStatus read_registered_status(FileSystem& file_system, const proto::SourceFile& file) {
  return access_registered_file(file_system, file, [&] { return read_source_status(file_system, file.path()); });
}

std::unique_ptr<File> open_registered_file(FileSystem& file_system, const proto::SourceFile& file) {
  return access_registered_file(file_system, file, [&] { return file_system.open_file(file.path()); });
}

void report_changed_file(const proto::SourceFile& file, std::string_view difference) {
  throw Error(ErrorCode::kDataLoss, "registered file {} has changed since ingest: {}; {}", file.path(), difference,
              kDamageRemedy);
}

ColumnMapping decode_column_mapping(const proto::ColumnMapping& column) {
  return {.name = column.name(),
          .field_id = column.has_field_id() ? std::optional(column.field_id()) : std::nullopt,
          .stored_names = {std::from_range, column.stored_names()}};
}

proto::StoredReaderOptions encode_reader_options(const ReaderOptions& options, bool should_register) {
  proto::StoredReaderOptions stored;
  stored.mutable_feature_columns()->Assign(options.feature_columns.begin(), options.feature_columns.end());
  stored.mutable_ignored_columns()->Assign(options.ignored_columns.begin(), options.ignored_columns.end());
  stored.set_id_column(options.id_column);
  stored.set_weight_column(options.weight_column);
  stored.set_skip_invalid_rows(options.skip_invalid_rows);
  for (const ColumnMapping& column : options.table_columns) {
    proto::ColumnMapping& mapping = *stored.add_table_columns();
    mapping.set_name(column.name);
    if (column.field_id) mapping.set_field_id(*column.field_id);
    mapping.mutable_stored_names()->Assign(column.stored_names.begin(), column.stored_names.end());
  }
  stored.set_option_checksum(
      compute_checksum(std::array<int, 5>{should_register, options.allow_precision_loss, options.delimiter.value_or(0),
                                          options.has_header.has_value(), options.has_header.value_or(false)}));
  return stored;
}

DecodedFileReader::DecodedFileReader(const StoreContext& context, const proto::PartitionLayout& layout,
                                     const proto::SourceFile& file)
    : file_system_(context.get_file_system()), file_(file), origin_(layout.origin()) {
  check_argument(context.options.open_row_reader != nullptr, "cannot read {}: the store has no RowReaderFactory",
                 file.path());
  ReaderOptions options = decode_reader_options(layout.reader_options());
  options.uses_earlier_conversions = !file.has_nearest_decimals();
  options.link_path = file.link_path();
  try {
    reader_ = context.options.open_row_reader(file.path(), options);
  } catch (const Error& error) {
    report_failure(error);
  }
  if (reader_->get_dimension() != layout.dimension()) {
    report_changed_file(file, fmt::format("dimension={}, expected {}", reader_->get_dimension(), layout.dimension()));
  }
}

void DecodedFileReader::report_failure(const Error& error) const {
  const FileStatus status = read_registered_status(file_system_, file_);
  if (error.get_code() != ErrorCode::kInvalidArgument) throw Error(error.get_code(), "{}", error.what());
  if (status != get_recorded_status(file_)) report_changed_file(file_, error.what());
  throw Error(ErrorCode::kUnavailable, "registered file {} is unreadable: {}", file_.path(), error.what());
}

void DecodedFileReader::select_rows(std::uint64_t first_file_row, std::uint64_t row_count) {
  position_ = first_file_row + row_count;
  try {
    reader_->select_rows(first_file_row, row_count);
  } catch (const Error& error) {
    report_failure(error);
  }
}

bool DecodedFileReader::read_batch(RowBatch& batch) {
  report_progress();
  try {
    return reader_->read_batch(batch);
  } catch (const Error& error) {
    report_failure(error);
  }
}

void DecodedFileReader::read_rows(std::span<const std::uint64_t> file_rows, bool has_skipped_rows,
                                  MutableMatrixView output) {
  position_ = file_rows.back() + 1;
  try {
    if (!has_skipped_rows && reader_->try_read_valid_rows(file_rows, output, origin_)) return;
  } catch (const Error& error) {
    report_failure(error);
  }
  select_rows(file_rows.front(), position_ - file_rows.front());
  std::size_t row_count = 0;
  for (RowBatch batch; read_batch(batch);) {
    subtract_origin(batch.rows.get_mutable_view(), get_batch_rounding_errors(), origin_);
    for (std::size_t row = 0; row < batch.rows.get_row_count() && row_count < file_rows.size(); ++row) {
      if (batch.file_row_indexes[row] != file_rows[row_count]) continue;
      std::ranges::copy(batch.rows.get_row(row), output.get_row(row_count++).begin());
    }
  }
  if (row_count < file_rows.size()) report_changed_file(file_, fmt::format("row {} is invalid", file_rows[row_count]));
}

DecodedFilePool::DecodedFilePool(const StoreContext& context, const proto::DatasetSchema& schema,
                                 std::span<const proto::PartitionEntry* const> partitions)
    : context_(context) {
  for (const proto::PartitionEntry* entry : partitions) {
    if (std::ranges::none_of(entry->layout().extents(), is_decoded)) continue;
    max_column_count_ = std::max<std::size_t>(1, schema.feature_names_size());
  }
}

std::size_t DecodedFilePool::get_max_reader_count() const {
  return std::clamp<std::size_t>(get_thread_count() * kOpenColumnsPerThread / max_column_count_, 1, get_thread_count());
}

std::unique_ptr<DecodedFileReader> DecodedFilePool::acquire_reader(const proto::PartitionLayout& layout,
                                                                   const proto::SourceFile& file,
                                                                   std::uint64_t file_row) {
  std::unique_lock lock(mutex_);
  // The difference wraps around for a reader that is past the row, so that one is the last choice.
  const auto nearest = std::ranges::min_element(idle_readers_, {}, [&](const auto& reader) {
    return std::pair(&reader->get_file() != &file, file_row - reader->get_position());
  });
  if (nearest == idle_readers_.end() || &(*nearest)->get_file() != &file) {
    lock.unlock();
    return std::make_unique<DecodedFileReader>(context_, layout, file);
  }
  std::unique_ptr<DecodedFileReader> reader = std::move(*nearest);
  idle_readers_.erase(nearest);
  return reader;
}

void DecodedFilePool::release_reader(std::unique_ptr<DecodedFileReader> reader) {
  const std::scoped_lock lock(mutex_);
  idle_readers_.push_front(std::move(reader));
  if (idle_readers_.size() > get_max_reader_count()) idle_readers_.pop_back();
}

void DecodedFilePool::read_rows(const proto::PartitionLayout& layout, const proto::Extent& extent,
                                std::span<const std::uint64_t> file_rows, MutableMatrixView output) {
  const proto::SourceFile& file = extent.registered();
  std::vector<std::span<const std::uint64_t>> groups;
  for (const auto group : file_rows | std::views::chunk_by([&](std::uint64_t left, std::uint64_t right) {
                            return find_row_group(file, left) == find_row_group(file, right);
                          })) {
    groups.emplace_back(group);
  }
  run_parallel_in_order(groups.size(), get_max_reader_count(),
                        [&](std::size_t group_index, std::size_t /*worker_index*/) {
                          const std::span<const std::uint64_t> group = groups[group_index];
                          std::unique_ptr<DecodedFileReader> reader = acquire_reader(layout, file, group.front());
                          reader->read_rows(group, extent.displaced_row_count() > 0,
                                            output.slice_rows(group.data() - file_rows.data(), group.size()));
                          release_reader(std::move(reader));
                        });
}

}  // namespace coreset
