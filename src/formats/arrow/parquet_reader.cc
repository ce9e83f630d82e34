#include "formats/arrow/parquet_reader.h"

#include <arrow/c/bridge.h>
#include <arrow/extension_type.h>
#include <arrow/record_batch.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>

#include <array>
#include <ranges>

#include "base/parallel.h"
#include "formats/arrow/arrow_input_file.h"
#include "formats/arrow/arrow_status.h"
#include "formats/arrow/dense_column_reader.h"
#include "formats/arrow/parquet_value_cursor.h"
#include "formats/arrow/table_columns.h"
#include "formats/input_file.h"
#include "formats/table/record_batch_reader.h"

namespace coreset {
namespace {

// A list column is decoded in the L2 cache. Scalar columns need long runs, during which a dictionary stays cached.
constexpr std::int64_t kVectorBatchValueCount = std::int64_t{1} << 16;
constexpr std::int64_t kScalarBatchValueCount = std::int64_t{1} << 23;
constexpr double kMaxBatchRowCount = 1 << 15;
// One cache line of a row.
constexpr std::size_t kColumnsPerTask = 16;
// Holds most footers and page indexes.
constexpr std::uint64_t kTailSizeBytes = 256 << 10;

ByteRange locate_column_chunk(const parquet::ColumnChunkMetaData& chunk) {
  const bool has_dictionary = chunk.has_dictionary_page() && chunk.dictionary_page_offset() > 0;
  return {static_cast<std::uint64_t>(has_dictionary ? chunk.dictionary_page_offset() : chunk.data_page_offset()),
          static_cast<std::uint64_t>(chunk.total_compressed_size())};
}

bool contains_duration(const std::shared_ptr<arrow::Field>& field) {
  return field->type()->id() == arrow::Type::DURATION ||
         std::ranges::any_of(field->type()->fields(), contains_duration);
}

// Returns the metadata by which the C data interface names the extension type of `field` or of its list's elements.
std::shared_ptr<const arrow::KeyValueMetadata> get_extension_metadata(const arrow::Field& field) {
  if (const auto* type = dynamic_cast<const arrow::ExtensionType*>(field.type().get())) {
    return arrow::key_value_metadata({"ARROW:extension:name", "ARROW:extension:metadata"},
                                     {type->extension_name(), type->Serialize()});
  }
  if (field.HasMetadata() && field.metadata()->Contains("ARROW:extension:name")) return field.metadata();
  return field.type()->num_fields() == 1 ? get_extension_metadata(*field.type()->field(0)) : nullptr;
}

class ParquetReader final : public RecordBatchReader {
 public:
  ParquetReader(const std::filesystem::path& path, const ReaderOptions& options)
      : RecordBatchReader(path, options), input_(std::make_shared<InputFile>(path, options.is_ingested)) {
    if (!options.is_ingested) input_->record_block_checksums();
    ArrowSchema schema{};
    check_read_status(arrow::ExportSchema(*open_file(), &schema), path);
    for (const std::size_t index : select_fields(schema, /*omits_unused_fields=*/true)) {
      const parquet::arrow::SchemaField& field = file_->manifest().schema_fields[index];
      const bool may_be_dense = DenseColumnReader::supports_field(*file_->manifest().descr, field);
      if (column_tasks_.empty() || column_tasks_.back().fields.size() == kColumnsPerTask ||
          column_tasks_.back().may_be_dense != may_be_dense) {
        column_tasks_.push_back({.may_be_dense = may_be_dense});
      }
      column_tasks_.back().fields.push_back(&field);
      add_leaf_columns(field);
    }
    // All features may come from directory names.
    if (column_tasks_.empty()) column_tasks_.emplace_back();
    find_value_columns();
    if (!options.is_ingested) check_footer_covers_file();
    index_row_groups();
    plan_reads();
    find_dimension();
  }

  [[nodiscard]] std::optional<std::vector<std::uint64_t>> get_row_group_sizes() const override {
    if (has_converted_features()) return std::nullopt;  // So that an ingest copies the converted rows.
    std::vector<std::uint64_t> sizes(group_offsets_.size() - 1);
    for (std::size_t group = 0; group < sizes.size(); ++group)
      sizes[group] = group_offsets_[group + 1] - group_offsets_[group];
    return sizes;
  }

  [[nodiscard]] std::optional<std::uint64_t> find_block_checksum(std::size_t block_index) const override {
    return input_->find_block_checksum(block_index);
  }

  bool try_read_valid_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output,
                           std::span<const double> origin) override {
    if (value_columns_.empty()) return false;
    const auto group_start = std::ranges::upper_bound(group_offsets_, row_indexes.front()) - 1;
    const auto group_index = static_cast<int>(group_start - group_offsets_.begin());
    try {
      has_vector_column() ? gather_vectors(group_index, row_indexes, output, origin)
                          : gather_scalars(group_index, row_indexes, output, origin);
    } catch (const parquet::ParquetException& error) {
      for (ValueColumn& column : value_columns_) column.cursor.reset();
      rethrow_io_error(error, get_path());
      refuse_file("the file is truncated or damaged: {}", error.what());
    }
    return true;
  }

 private:
  // Consecutive fields that one thread decodes.
  struct ColumnTask {
    bool may_be_dense = false;
    std::vector<const parquet::arrow::SchemaField*> fields;
    std::vector<int> leaf_indexes;
    // Of the open row group. Arrow's reader takes over at the first batch that is not dense.
    std::vector<DenseColumnReader> dense_readers;
    std::unique_ptr<arrow::RecordBatchReader> reader;
  };
  struct ValueColumn {
    int leaf_index = 0;
    std::unique_ptr<ParquetValueCursor> cursor;
  };

  void find_value_columns() {
    if (has_converted_features() || (!has_vector_column() && get_file_features().size() != get_dimension())) return;
    std::vector<ValueColumn> columns;
    for (const Feature& feature : get_file_features()) {
      const parquet::arrow::SchemaField* field = &file_->manifest().schema_fields[feature.column_index];
      if (field->children.size() == 1) field = field->children.data();
      if (!field->is_leaf() ||
          !ParquetValueCursor::supports_column(*file_->manifest().descr->Column(field->column_index))) {
        return;
      }
      columns.push_back({.leaf_index = field->column_index});
    }
    value_columns_ = std::move(columns);
  }

  void read_values(ValueColumn& column, int group_index, std::uint64_t value_index, std::span<float> output,
                   std::span<const double> origin) {
    if (!column.cursor || !column.cursor->can_reach(group_index, value_index)) {
      column.cursor = std::make_unique<ParquetValueCursor>(*file_->parquet_reader(), group_index, column.leaf_index);
    }
    column.cursor->read_values(value_index, output, origin);
  }

  void gather_vectors(int group_index, std::span<const std::uint64_t> row_indexes, MutableMatrixView output,
                      std::span<const double> origin) {
    for (std::size_t row = 0; row < row_indexes.size(); ++row) {
      const std::uint64_t value_index = (row_indexes[row] - group_offsets_[group_index]) * get_dimension();
      read_values(value_columns_.front(), group_index, value_index, output.get_row(row), origin);
    }
  }

  // One call to a cursor decodes the values of all rows that fit its buffer, since a call costs as much as many values.
  void gather_scalars(int group_index, std::span<const std::uint64_t> row_indexes, MutableMatrixView output,
                      std::span<const double> origin) {
    run_parallel_blocks(get_dimension(), kColumnsPerTask, [&](std::size_t first_column, std::size_t end_column) {
      std::array<float, ParquetValueCursor::kBufferValueCount> buffer;
      for (std::size_t begin = 0, end = 0; begin < row_indexes.size(); begin = end) {
        const std::uint64_t first_row = row_indexes[begin];
        while (end < row_indexes.size() && row_indexes[end] - first_row < buffer.size()) ++end;
        const auto values = std::span(buffer).first(row_indexes[end - 1] - first_row + 1);
        for (std::size_t column = first_column; column < end_column; ++column) {
          read_values(value_columns_[column], group_index, first_row - group_offsets_[group_index], values,
                      origin.empty() || origin[column] == 0 ? std::span<const double>() : origin.subspan(column, 1));
          for (std::size_t row = begin; row < end; ++row)
            output.get_row(row)[column] = values[row_indexes[row] - first_row];
        }
      }
    });
  }

  // Returns the file's schema.
  std::shared_ptr<arrow::Schema> open_file() {
    parquet::ReaderProperties properties;
    properties.enable_buffered_stream();  // Reads pages, not whole column chunks.
    properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties arrow_properties;
    arrow_properties.set_pre_buffer(false);
    parquet::arrow::FileReaderBuilder builder;
    const std::uint64_t tail_size_bytes = std::min(kTailSizeBytes, input_->get_size_bytes());
    const RangeGroup tail = {{input_->get_size_bytes() - tail_size_bytes, tail_size_bytes}};
    input_->plan_reads({&tail, 1});
    const arrow::Status status = builder.Open(make_arrow_file(input_), properties);
    if (!status.ok() && !status.detail()) input_->check_has_end("PAR1");
    check_read_status(status, get_path());
    // Without the stored Arrow schema, every kind of list is read as a plain list. With it, Arrow fails a whole batch
    // on one null fixed-size list. The reader has no option to ignore the schema.
    const std::shared_ptr<parquet::FileMetaData> metadata = builder.raw_reader()->metadata();
    std::shared_ptr<arrow::Schema> stored_schema;
    if (const auto key_values = metadata->key_value_metadata()) {
      // A schema with types that this version of Arrow lacks is left unset.
      static_cast<void>(
          parquet::arrow::FromParquetSchema(metadata->schema(), arrow_properties, key_values, &stored_schema));
      static_cast<void>(std::const_pointer_cast<arrow::KeyValueMetadata>(key_values)->Delete("ARROW:schema"));
    }
    check_read_status(builder.properties(arrow_properties)->Build(&file_), get_path());
    std::shared_ptr<arrow::Schema> schema;
    check_read_status(file_->GetSchema(&schema), get_path());
    // Only the stored schema has extension types, and tells a duration, whose unit varies, from an integer.
    arrow::FieldVector fields = schema->fields();
    for (int index = 0; stored_schema && index < stored_schema->num_fields(); ++index) {
      const std::shared_ptr<arrow::Field>& stored = stored_schema->field(index);
      fields[index] = contains_duration(stored) ? stored : fields[index]->WithMetadata(get_extension_metadata(*stored));
    }
    if (!get_options().table_columns.empty())
      apply_table_columns(get_options().table_columns, *metadata->schema(), get_path(), fields);
    return arrow::schema(std::move(fields), schema->metadata());
  }

  void add_leaf_columns(const parquet::arrow::SchemaField& field) {
    if (field.is_leaf()) column_tasks_.back().leaf_indexes.push_back(field.column_index);
    for (const parquet::arrow::SchemaField& child : field.children) add_leaf_columns(child);
  }

  // Only indexes and the footer may follow the last column chunk.
  void check_footer_covers_file() const {
    const std::shared_ptr<parquet::FileMetaData> metadata = file_->parquet_reader()->metadata();
    std::uint64_t end_offset = 0;
    if (metadata->num_row_groups() > 0 && metadata->num_columns() > 0) {
      const auto group = metadata->RowGroup(metadata->num_row_groups() - 1);
      end_offset = locate_column_chunk(*group->ColumnChunk(metadata->num_columns() - 1)).get_end();
    }
    input_->check_is_not_concatenation("PAR1", end_offset);
  }

  // A job's sample is dense enough to need almost every page, so whole column chunks are planned.
  void plan_reads() const {
    const std::shared_ptr<parquet::FileMetaData> metadata = file_->parquet_reader()->metadata();
    const std::uint64_t size_bytes = input_->get_size_bytes();
    std::vector<RangeGroup> groups(metadata->num_row_groups());
    for (int index = 0; index < metadata->num_row_groups(); ++index) {
      const std::unique_ptr<parquet::RowGroupMetaData> group = metadata->RowGroup(index);
      for (const ColumnTask& task : column_tasks_) {
        for (const int leaf_index : task.leaf_indexes) {
          const ByteRange range = locate_column_chunk(*group->ColumnChunk(leaf_index));
          if (range.offset <= size_bytes && range.size_bytes <= size_bytes - range.offset)
            groups[index].push_back(range);
        }
      }
    }
    input_->plan_reads(groups);
  }

  void index_row_groups() {
    const std::shared_ptr<parquet::FileMetaData> metadata = file_->parquet_reader()->metadata();
    double value_count = 0;
    for (int index = 0; index < metadata->num_row_groups(); ++index) {
      const std::unique_ptr<parquet::RowGroupMetaData> group = metadata->RowGroup(index);
      group_offsets_.push_back(group_offsets_.back() +
                               static_cast<std::uint64_t>(std::max<std::int64_t>(0, group->num_rows())));
      if (has_vector_column()) {
        for (const int leaf_index : column_tasks_ | std::views::transform(&ColumnTask::leaf_indexes) | std::views::join)
          value_count += static_cast<double>(group->ColumnChunk(leaf_index)->num_values());
      }
    }
    if (std::cmp_not_equal(group_offsets_.back(), metadata->num_rows())) {
      refuse_file("the file is damaged: its row groups have row_count={}, but its footer has {}", group_offsets_.back(),
                  metadata->num_rows());
    }
    const double batch_size =
        has_vector_column()
            ? kVectorBatchValueCount / std::max(1.0, value_count / static_cast<double>(group_offsets_.back() + 1))
            : kScalarBatchValueCount / static_cast<double>(get_dimension());
    batch_row_count_ = static_cast<std::int64_t>(std::clamp(batch_size, 1.0, kMaxBatchRowCount));
    file_->set_batch_size(batch_row_count_);
  }

  // Returns null if the batch is not dense, or is damaged, which Arrow's reader then reports.
  std::shared_ptr<arrow::RecordBatch> try_decode_dense_part(ColumnTask& task, int group_index) const {
    const std::int64_t row_count =
        std::min(batch_row_count_, static_cast<std::int64_t>(group_offsets_[group_index + 1] - group_row_index_));
    arrow::FieldVector fields;
    arrow::ArrayVector columns;
    try {
      for (const parquet::arrow::SchemaField* field : task.fields) {
        if (task.dense_readers.size() == columns.size())
          task.dense_readers.emplace_back(*file_->parquet_reader(), group_index, *field);
        fields.push_back(field->field);
        columns.push_back(task.dense_readers[columns.size()].read_rows(row_count));
        if (!columns.back()) return nullptr;
      }
    } catch (const parquet::ParquetException& error) {
      rethrow_io_error(error, get_path());
      return nullptr;
    }
    return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), row_count, std::move(columns));
  }

  std::shared_ptr<arrow::RecordBatch> decode_next_part(ColumnTask& task, int group_index) const {
    if (!task.reader) {
      if (auto part = task.may_be_dense ? try_decode_dense_part(task, group_index) : nullptr) return part;
      task.dense_readers.clear();
      task.reader = unwrap_read_result(file_->GetRecordBatchReader({group_index}, task.leaf_indexes), get_path());
      for (std::uint64_t row = group_offsets_[group_index]; row < group_row_index_; row += batch_row_count_)
        check_read_status(task.reader->Next().status(), get_path());
    }
    return unwrap_read_result(task.reader->Next(), get_path());
  }

  // Returns null at the end of the row group, and if the columns differ in length.
  std::shared_ptr<arrow::RecordBatch> decode_next_batch(int group_index) {
    arrow::RecordBatchVector parts(column_tasks_.size());
    run_parallel_in_order(parts.size(), parts.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
      parts[index] = decode_next_part(column_tasks_[index], group_index);
    });
    arrow::FieldVector fields;
    arrow::ArrayVector columns;
    for (const std::shared_ptr<arrow::RecordBatch>& part : parts) {
      if (!part || part->num_rows() != parts.front()->num_rows()) return nullptr;
      fields.append_range(part->schema()->fields());
      columns.append_range(part->columns());
    }
    return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), parts.front()->num_rows(), std::move(columns));
  }

  bool has_rows() override { return file_->parquet_reader()->metadata()->num_rows() != 0; }

  bool load_records(std::uint64_t row_index, Records& records) override {
    if (row_index >= group_offsets_.back()) return false;
    const auto group_end = std::ranges::upper_bound(group_offsets_, row_index);
    const int group_index = static_cast<int>(group_end - group_offsets_.begin()) - 1;
    // After an exception no group is open, so that a retry starts it again.
    if (std::exchange(open_group_index_, -1) != group_index || row_index < group_row_index_) {
      for (ColumnTask& task : column_tasks_) {
        task.reader.reset();
        task.dense_readers.clear();
      }
      group_row_index_ = group_end[-1];
    }
    const std::shared_ptr<arrow::RecordBatch> batch = decode_next_batch(group_index);
    records.first_row_index = group_row_index_;
    if (batch) group_row_index_ += static_cast<std::uint64_t>(batch->num_rows());
    // No checksum covers a page's header, and Arrow ends a column chunk without an error if its pages hold too few
    // rows.
    if (!batch || group_row_index_ > *group_end) {
      refuse_file("the file is damaged: the pages of row group {} have row_count={}, but its footer has {}",
                  group_index, group_row_index_ - group_end[-1], *group_end - group_end[-1]);
    }
    check_read_status(arrow::ExportRecordBatch(*batch, &records.array), get_path());
    open_group_index_ = group_index;
    return true;
  }

  std::shared_ptr<InputFile> input_;
  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::vector<ColumnTask> column_tasks_;
  std::vector<std::uint64_t> group_offsets_ = {0};  // The index of each row group's first row, then the row count.
  // The vector column, or one per coordinate. Empty unless ParquetValueCursor supports every feature.
  std::vector<ValueColumn> value_columns_;
  std::int64_t batch_row_count_ = 1;
  int open_group_index_ = -1;
  std::uint64_t group_row_index_ = 0;  // The index in the file of the next row of column_tasks_.
};

}  // namespace

std::unique_ptr<RowReader> open_parquet_reader(const std::filesystem::path& path, const ReaderOptions& options) {
  try {
    return std::make_unique<ParquetReader>(path, options);
  } catch (const parquet::ParquetException& error) {
    // The metadata accessors throw, unlike the Arrow interface.
    throw Error(ErrorCode::kInvalidArgument, "cannot read {}: damaged metadata: {}", path.string(), error.what());
  }
}

}  // namespace coreset
