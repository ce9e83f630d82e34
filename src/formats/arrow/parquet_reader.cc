#include "formats/arrow/parquet_reader.h"

#include <arrow/c/bridge.h>
#include <arrow/record_batch.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>

#include "formats/arrow/arrow_status.h"
#include "formats/arrow/parquet_value_cursor.h"
#include "formats/table/record_batch_reader.h"

namespace coreset {
namespace {

// A list column is decoded in the L2 cache. Scalar columns need long runs, during which a dictionary stays cached.
constexpr std::int64_t kVectorBatchValueCount = std::int64_t{1} << 16;
constexpr std::int64_t kScalarBatchValueCount = std::int64_t{1} << 23;
constexpr double kMaxBatchRowCount = 1 << 15;

bool contains_duration(const std::shared_ptr<arrow::Field>& field) {
  return field->type()->id() == arrow::Type::DURATION ||
         std::ranges::any_of(field->type()->fields(), contains_duration);
}

class ParquetReader final : public RecordBatchReader {
 public:
  ParquetReader(const std::filesystem::path& path, const ReaderOptions& options) : RecordBatchReader(path, options) {
    ArrowSchema schema{};
    check_read_status(arrow::ExportSchema(*open_file(), &schema), path);
    for (const std::size_t index : select_fields(schema, /*omits_unused_fields=*/true)) {
      add_leaf_columns(file_->manifest().schema_fields[index]);
    }
    find_value_leaf();
    index_row_groups();
    find_dimension();
  }

  [[nodiscard]] std::optional<std::vector<std::uint64_t>> get_row_group_sizes() const override {
    std::vector<std::uint64_t> sizes(group_offsets_.size() - 1);
    for (std::size_t group = 0; group < sizes.size(); ++group)
      sizes[group] = group_offsets_[group + 1] - group_offsets_[group];
    return sizes;
  }

  bool try_read_valid_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) override {
    if (!value_leaf_index_) return false;
    const auto group_start = std::ranges::upper_bound(group_offsets_, row_indexes.front()) - 1;
    const auto group_index = static_cast<int>(group_start - group_offsets_.begin());
    const auto get_value_index = [&](std::size_t row) { return (row_indexes[row] - *group_start) * get_dimension(); };
    try {
      if (!value_cursor_ || !value_cursor_->can_reach(group_index, get_value_index(0))) {
        value_cursor_ = std::make_unique<ParquetValueCursor>(*file_->parquet_reader(), group_index, *value_leaf_index_);
      }
      for (std::size_t row = 0; row < row_indexes.size(); ++row)
        value_cursor_->read_values(get_value_index(row), output.get_row(row));
    } catch (const parquet::ParquetException& error) {
      value_cursor_.reset();
      refuse_file("the file is truncated or damaged: {}", error.what());
    }
    return true;
  }

 private:
  void find_value_leaf() {
    if (!has_vector_column()) return;
    const auto& members = file_->manifest().schema_fields[get_file_features().front().column_index].children;
    if (members.size() == 1 && members.front().is_leaf() &&
        ParquetValueCursor::supports_column(*file_->manifest().descr->Column(members.front().column_index))) {
      value_leaf_index_ = members.front().column_index;
    }
  }

  // Returns the file's schema.
  std::shared_ptr<arrow::Schema> open_file() {
    parquet::ReaderProperties properties;
    properties.enable_buffered_stream();  // Reads pages, not whole column chunks.
    properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties arrow_properties;
    arrow_properties.set_pre_buffer(false);
    parquet::arrow::FileReaderBuilder builder;
    check_read_status(builder.OpenFile(get_path().string(), /*memory_map=*/false, properties), get_path());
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
    // Only the stored schema tells a duration, whose unit varies between files, from an integer.
    for (int index = 0; stored_schema && index < stored_schema->num_fields(); ++index) {
      if (!contains_duration(stored_schema->field(index))) continue;
      schema = unwrap_read_result(schema->SetField(index, stored_schema->field(index)), get_path());
    }
    return schema;
  }

  void add_leaf_columns(const parquet::arrow::SchemaField& field) {
    if (field.is_leaf()) leaf_indexes_.push_back(field.column_index);
    for (const parquet::arrow::SchemaField& child : field.children) add_leaf_columns(child);
  }

  void index_row_groups() {
    const std::shared_ptr<parquet::FileMetaData> metadata = file_->parquet_reader()->metadata();
    double value_count = 0;
    for (int index = 0; index < metadata->num_row_groups(); ++index) {
      const std::unique_ptr<parquet::RowGroupMetaData> group = metadata->RowGroup(index);
      group_offsets_.push_back(group_offsets_.back() +
                               static_cast<std::uint64_t>(std::max<std::int64_t>(0, group->num_rows())));
      if (has_vector_column()) {
        for (const int leaf_index : leaf_indexes_)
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
    file_->set_batch_size(static_cast<std::int64_t>(std::clamp(batch_size, 1.0, kMaxBatchRowCount)));
  }

  bool load_records(std::uint64_t row_index, Records& records) override {
    if (row_index >= group_offsets_.back()) return false;
    const auto group_end = std::ranges::upper_bound(group_offsets_, row_index);
    const int group_index = static_cast<int>(group_end - group_offsets_.begin()) - 1;
    // After an exception no group is open, so that a retry starts it again.
    if (std::exchange(open_group_index_, -1) != group_index || row_index < group_row_index_) {
      group_reader_.reset();
      group_reader_ = unwrap_read_result(file_->GetRecordBatchReader({group_index}, leaf_indexes_), get_path());
      group_row_index_ = group_end[-1];
    }
    const std::shared_ptr<arrow::RecordBatch> batch = unwrap_read_result(group_reader_->Next(), get_path());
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

  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::vector<int> leaf_indexes_;
  std::vector<std::uint64_t> group_offsets_ = {0};  // The index of each row group's first row, then the row count.
  std::unique_ptr<arrow::RecordBatchReader> group_reader_;
  std::optional<int> value_leaf_index_;  // Set if the vectors are lists of FLOAT or DOUBLE.
  std::unique_ptr<ParquetValueCursor> value_cursor_;
  int open_group_index_ = -1;
  std::uint64_t group_row_index_ = 0;  // The index in the file of the next row of group_reader_.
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

std::optional<std::string> find_parquet_metadata(const std::filesystem::path& path, std::string_view key) {
  parquet::arrow::FileReaderBuilder builder;
  if (!std::filesystem::is_regular_file(path) || !builder.OpenFile(path.string()).ok()) return std::nullopt;
  const auto key_values = builder.raw_reader()->metadata()->key_value_metadata();
  if (!key_values || !key_values->Contains(key)) return std::nullopt;
  return key_values->Get(key).ValueUnsafe();
}

}  // namespace coreset
