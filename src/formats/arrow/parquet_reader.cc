#include "formats/arrow/parquet_reader.h"

#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>

#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "formats/arrow/column_selection.h"
#include "formats/arrow/record_batch_reader.h"

namespace coreset {
namespace {

constexpr std::int64_t kRecordBatchValueCount = std::int64_t{1} << 19;

bool is_number_type(const arrow::DataType& type) {
  return arrow::is_numeric(type.id()) || arrow::is_decimal(type.id()) || type.id() == arrow::Type::BOOL;
}

ColumnKind classify_type(const arrow::DataType& type) {
  if (type.id() == arrow::Type::LIST && is_number_type(*type.field(0)->type())) return ColumnKind::kNumberList;
  return is_number_type(type) ? ColumnKind::kNumber : ColumnKind::kOther;
}

std::vector<ColumnDescription> describe_columns(const arrow::Schema& schema) {
  nlohmann::json index_names;
  if (schema.metadata()) {
    const auto pandas = nlohmann::json::parse(schema.metadata()->Get("pandas").ValueOr(""), nullptr, false);
    if (pandas.contains("index_columns")) index_names = pandas["index_columns"];
  }
  std::vector<ColumnDescription> columns;
  for (const auto& field : schema.fields()) {
    const bool is_index = field->name().starts_with("__index_level_") ||
                          std::ranges::any_of(index_names, [&](const auto& name) { return name == field->name(); });
    columns.push_back(
        {field->name(), classify_type(*field->type()), fmt::format("type {}", field->type()->ToString()), is_index});
  }
  return columns;
}

// Calls visitor(values) with a typed pointer to the first value of a numeric array.
template <typename Visitor>
void visit_values(const arrow::ArrayData& array, const Visitor& visitor) {
  const arrow::Type::type type_id = array.type->id();
  const auto visit_if = [&]<typename T>(arrow::Type::type candidate, T /*value*/) {
    if (type_id == candidate) visitor(array.GetValues<T>(1));
    return type_id == candidate;
  };
  using enum arrow::Type::type;
  if (!(visit_if(FLOAT, float{}) || visit_if(DOUBLE, double{}) || visit_if(HALF_FLOAT, _Float16{}) ||
        visit_if(INT64, std::int64_t{}) || visit_if(INT32, std::int32_t{}) || visit_if(INT16, std::int16_t{}) ||
        visit_if(INT8, std::int8_t{}) || visit_if(UINT64, std::uint64_t{}) || visit_if(UINT32, std::uint32_t{}) ||
        visit_if(UINT16, std::uint16_t{}) || visit_if(UINT8, std::uint8_t{}))) {
    throw Error(ErrorCode::kInternal, "cannot decode Arrow values of type {}", array.type->ToString());
  }
}

class ParquetReader final : public RecordBatchReader {
 public:
  ParquetReader(const std::filesystem::path& path, const ReaderOptions& options) : RecordBatchReader(path, options) {
    open_file();
    std::shared_ptr<arrow::Schema> schema;
    check_status(file_->GetSchema(&schema));
    const std::vector<ColumnDescription> columns = describe_columns(*schema);
    ColumnSelection selection = select_columns(columns, options, path);
    for (const std::size_t index : selection.feature_indexes) add_leaf_column(index);
    if (selection.id_index) {
      id_type_ = find_id_type(*schema->field(static_cast<int>(*selection.id_index)));
      add_leaf_column(*selection.id_index);
    }
    is_list_ = columns[selection.feature_indexes.front()].kind == ColumnKind::kNumberList;
    if (!is_list_) {
      set_columns(selection.feature_indexes.size(), std::move(selection.feature_names));
    } else if (get_metadata().num_rows() > 0) {
      set_columns(find_list_length(selection.feature_names.front()));
    }
    records_ = open_records(static_cast<std::int64_t>(get_dimension()));
  }

  [[nodiscard]] IdType get_id_type() const override { return id_type_; }

 private:
  void open_file() {
    parquet::ReaderProperties properties;
    properties.enable_buffered_stream();  // Reads pages, not whole column chunks.
    properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties arrow_properties;
    arrow_properties.set_pre_buffer(false);
    parquet::arrow::FileReaderBuilder builder;
    check_status(builder.OpenFile(get_path().string(), /*memory_map=*/false, properties));
    // Without the stored Arrow schema, every kind of list is read as a plain list. With it, Arrow fails a whole batch
    // on one null fixed-size list. The reader has no option to ignore the schema.
    if (const auto key_values = builder.raw_reader()->metadata()->key_value_metadata()) {
      static_cast<void>(std::const_pointer_cast<arrow::KeyValueMetadata>(key_values)->Delete("ARROW:schema"));
    }
    check_status(builder.properties(arrow_properties)->Build(&file_));
  }

  [[nodiscard]] const parquet::FileMetaData& get_metadata() const { return *file_->parquet_reader()->metadata(); }

  void add_leaf_column(std::size_t field_index) {
    const parquet::arrow::SchemaField* field = &file_->manifest().schema_fields[field_index];
    while (!field->is_leaf()) field = &field->children.front();
    leaf_indexes_.push_back(field->column_index);
  }

  [[nodiscard]] IdType find_id_type(const arrow::Field& field) const {
    const arrow::Type::type type_id = field.type()->id();
    // kInteger promises that the IDs fit int64.
    if (arrow::is_integer(type_id) && type_id != arrow::Type::UINT64) return IdType::kInteger;
    if (arrow::is_integer(type_id) || arrow::is_string(type_id) || arrow::is_decimal(type_id)) return IdType::kString;
    refuse_file("--id-column={:?} has type {}, expected an integer or string type", field.name(),
                field.type()->ToString());
  }

  // The columns of the record batches are in the order of leaf_indexes_.
  std::unique_ptr<arrow::RecordBatchReader> open_records(std::int64_t values_per_row) {
    std::vector<int> row_groups(static_cast<std::size_t>(file_->num_row_groups()));
    std::ranges::iota(row_groups, 0);
    file_->set_batch_size(
        std::max<std::int64_t>(1, kRecordBatchValueCount / std::max<std::int64_t>(1, values_per_row)));
    return unwrap_result(file_->GetRecordBatchReader(row_groups, leaf_indexes_));
  }

  // Returns the most frequent length among the first non-empty lists, so that a ragged first row is the invalid one.
  std::int64_t find_list_length(const std::string& name) {
    std::int64_t value_count = 0;
    for (int group = 0; group < file_->num_row_groups(); ++group) {
      value_count += get_metadata().RowGroup(group)->ColumnChunk(leaf_indexes_.front())->num_values();
    }
    records_ = open_records(value_count / get_metadata().num_rows());
    std::map<std::int64_t, std::int64_t> row_counts;  // By length.
    std::int64_t best_length = 0;
    while (best_length == 0) {
      if (!read_records()) refuse_file("every list in column {:?} is null or empty", name);
      for (std::int64_t row = 0; row < list_->length(); ++row) {
        const std::int64_t length = list_->IsNull(row) ? 0 : list_->value_length(row);
        if (length > 0 && ++row_counts[length] > row_counts[best_length]) best_length = length;
      }
    }
    return best_length;
  }

  // Converts the number types that have no C++ equivalent.
  [[nodiscard]] std::shared_ptr<arrow::Array> convert_numbers(const std::shared_ptr<arrow::Array>& array) const {
    if (arrow::is_numeric(array->type_id())) return array;
    return unwrap_result(arrow::compute::Cast(*array, arrow::float64()));
  }

  std::shared_ptr<arrow::RecordBatch> load_records() override {
    std::shared_ptr<arrow::RecordBatch> records = read_records();
    // No checksum covers a page's header, and Arrow ends a column chunk without an error if its pages hold too few
    // rows.
    if (!records && std::cmp_not_equal(get_decoded_row_count(), get_metadata().num_rows())) {
      refuse_file("the file is damaged: its pages have row_count={}, but its footer has {}", get_decoded_row_count(),
                  get_metadata().num_rows());
    }
    return records;
  }

  std::shared_ptr<arrow::RecordBatch> read_records() {
    std::shared_ptr<arrow::RecordBatch> records = unwrap_result(records_->Next());
    if (!records) return nullptr;
    features_.clear();
    if (is_list_) {
      list_ = std::static_pointer_cast<arrow::ListArray>(records->column(0));
      features_.push_back(convert_numbers(list_->values()));
    } else {
      for (std::size_t column = 0; column < get_dimension(); ++column) {
        features_.push_back(convert_numbers(records->column(static_cast<int>(column))));
      }
    }
    if (id_type_ != IdType::kNone) {
      ids_ = unwrap_result(arrow::compute::Cast(*records->columns().back(), arrow::large_utf8()));
    }
    return records;
  }

  void decode_records(const arrow::RecordBatch& /*records*/, std::int64_t first_row, RowBatch& batch) override {
    is_list_ ? decode_lists(*list_, first_row, batch) : decode_columns(first_row, batch);
    for (std::size_t row = 0; row < batch.ids.size(); ++row) {
      const std::int64_t index = first_row + static_cast<std::int64_t>(row);
      if (ids_->IsNull(index)) reject_row(row, fmt::format("ID column {:?} is null", get_options().id_column));
      batch.ids[row] = static_cast<const arrow::LargeStringArray&>(*ids_).GetView(index);
    }
  }

  void decode_lists(const arrow::ListArray& list, std::int64_t first_row, RowBatch& batch) {
    const arrow::Array& elements = *features_.front();
    const std::size_t dimension = get_dimension();
    for (std::size_t row = 0; row < batch.rows.get_row_count(); ++row) {
      const std::int64_t index = first_row + static_cast<std::int64_t>(row);
      if (list.IsNull(index)) {
        reject_row(row, "the list is null");
      } else if (std::cmp_not_equal(list.value_length(index), dimension)) {
        reject_row(row, fmt::format("the list has {} values, expected {}", list.value_length(index), dimension));
      } else {
        const std::int64_t offset = list.value_offset(index);
        visit_values(*elements.data(), [&]<typename T>(const T* values) {
          store_values<T>(batch, {values + offset, dimension}, row * dimension);
        });
        visit_nulls(elements, offset, dimension, [&](std::size_t column) { reject_null(row, column); });
      }
    }
  }

  void decode_columns(std::int64_t first_row, RowBatch& batch) {
    const std::size_t dimension = get_dimension();
    const std::size_t row_count = batch.rows.get_row_count();
    visit_column_tiles(row_count, [&](std::size_t column, std::size_t row, std::size_t count) {
      visit_values(*features_[column]->data(), [&]<typename T>(const T* values) {
        store_values<T>(batch, {values + first_row + row, count}, row * dimension + column, dimension);
      });
    });
    for (std::size_t column = 0; column < dimension; ++column) {
      visit_nulls(*features_[column], first_row, row_count, [&](std::size_t row) { reject_null(row, column); });
    }
  }

  // Calls visitor(i) for each i in [0, count) where array[offset + i] is null.
  template <typename Visitor>
  static void visit_nulls(const arrow::Array& array, std::int64_t offset, std::size_t count, const Visitor& visitor) {
    if (array.null_count() == 0) return;
    for (std::size_t index = 0; index < count; ++index) {
      if (array.IsNull(offset + static_cast<std::int64_t>(index))) visitor(index);
    }
  }

  void reject_null(std::size_t row, std::size_t column) {
    reject_row(row, fmt::format("{} is null", describe_column(column)));
  }

  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::unique_ptr<arrow::RecordBatchReader> records_;
  std::vector<int> leaf_indexes_;  // The features, then the ID.
  bool is_list_ = false;
  IdType id_type_ = IdType::kNone;

  // The current record batch.
  std::shared_ptr<arrow::ListArray> list_;
  std::vector<std::shared_ptr<arrow::Array>> features_;  // One per feature, or the elements of list_.
  std::shared_ptr<arrow::Array> ids_;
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
