#include "formats/arrow/parquet_writer.h"

#include <arrow/array.h>
#include <arrow/array/builder_binary.h>
#include <arrow/array/util.h>
#include <arrow/compute/cast.h>
#include <arrow/io/interfaces.h>
#include <arrow/record_batch.h>
#include <arrow/scalar.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/writer.h>

#include <array>
#include <boost/nowide/utf/convert.hpp>
#include <charconv>
#include <numeric>

#include "base/error.h"
#include "base/input_text.h"
#include "base/object_uri.h"
#include "base/source_format.h"
#include "formats/arrow/s3_output_object.h"
#include "formats/output_file.h"

namespace coreset {
namespace {

std::shared_ptr<arrow::DataType> get_text_id_type(std::string_view id_format) {
  if (id_format == kUint64IdFormat) return arrow::uint64();
  const std::optional<DecimalType> type = parse_decimal_type(id_format);
  if (!type) return arrow::utf8();
  const bool is_wide = type->precision > arrow::Decimal128Type::kMaxPrecision;
  return arrow::DecimalType::Make(is_wide ? arrow::Type::DECIMAL256 : arrow::Type::DECIMAL128, type->precision,
                                  type->scale)
      .ValueOr(arrow::utf8());
}

constexpr int kFormatVersion = 6;
constexpr std::size_t kRowGroupValueCount = std::size_t{1} << 22;

// Adapts OutputFile and OutputObject to Arrow, which expects a status instead of an exception.
class FileStream final : public arrow::io::OutputStream {
 public:
  explicit FileStream(const std::filesystem::path& path)
      : file_(is_object_uri(path) ? Output(std::in_place_type<OutputObject>, path)
                                  : Output(std::in_place_type<OutputFile>, path)) {}

  arrow::Status Write(const void* data, std::int64_t size_bytes) override {
    try {
      rethrow_failure();
      const std::string_view bytes(static_cast<const char*>(data), size_bytes);
      std::visit([&](auto& file) { file.append_bytes(bytes); }, file_);
    } catch (const Error& error) {
      failure_ = std::current_exception();
      return arrow::Status::IOError(error.what());
    }
    position_ += size_bytes;
    return arrow::Status::OK();
  }
  [[nodiscard]] arrow::Result<std::int64_t> Tell() const override { return position_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

  void commit(const std::function<bool()>& should_replace) {
    if (auto* file = std::get_if<OutputFile>(&file_)) {
      return file->commit(OutputFile::Durability::kSynced, should_replace);
    }
    std::get<OutputObject>(file_).commit(should_replace);
  }
  void rethrow_failure() const {
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  using Output = std::variant<OutputFile, OutputObject>;

  Output file_;
  std::int64_t position_ = 0;
  std::exception_ptr failure_;
};

// Streams record batches to one file, and holds at most one row group in memory.
class TableWriter {
 public:
  // `values_per_row` sizes the row groups.
  TableWriter(const std::filesystem::path& path, arrow::FieldVector fields, std::size_t values_per_row,
              const ParquetMetadata& metadata)
      : path_(path), stream_(std::make_shared<FileStream>(path)) {
    auto key_values = std::make_shared<arrow::KeyValueMetadata>();
    key_values->Append("coreset.format_version", std::to_string(kFormatVersion));
    for (const auto& [key, value] : metadata) key_values->Append(key, value);
    schema_ = arrow::schema(std::move(fields), std::move(key_values));
    // Floating-point values rarely repeat or compress, so only sites, partitions, files and labels use a dictionary.
    parquet::WriterProperties::Builder properties;
    properties.disable_dictionary()
        ->enable_dictionary("site")
        ->enable_dictionary("partition")
        ->enable_dictionary("file")
        ->enable_dictionary("label")
        ->enable_page_checksum();
    // A range over all coordinates would let no reader skip a page.
    properties.disable_statistics("vector.list.element");
    properties.max_row_group_length(static_cast<std::int64_t>(kRowGroupValueCount / values_per_row + 1));
    auto result = parquet::arrow::FileWriter::Open(*schema_, arrow::default_memory_pool(), stream_, properties.build(),
                                                   parquet::ArrowWriterProperties::Builder().store_schema()->build());
    check_status(result.status());
    writer_ = std::move(result).ValueUnsafe();
  }

  void append_columns(const arrow::ArrayVector& columns) {
    const auto records = arrow::RecordBatch::Make(schema_, columns.front()->length(), columns);
    const arrow::Status validity = records->Validate();
    check_argument(validity.ok(), "cannot write {}: {}", path_.string(), validity.message());
    check_status(writer_->WriteRecordBatch(*records));
  }

  void commit(const std::function<bool()>& should_replace = {}) {
    check_status(writer_->Close());
    stream_->commit(should_replace);
  }

  void check_status(const arrow::Status& status) const {
    stream_->rethrow_failure();
    if (!status.ok()) throw Error(ErrorCode::kUnavailable, "cannot write {}: {}", path_.string(), status.message());
  }

 private:
  std::filesystem::path path_;
  std::shared_ptr<FileStream> stream_;
  std::shared_ptr<arrow::Schema> schema_;
  std::unique_ptr<parquet::arrow::FileWriter> writer_;
};

// The result refers to `values` without a copy.
template <typename T>
std::shared_ptr<arrow::Array> wrap_values(std::span<const T> values) {
  return std::make_shared<typename arrow::CTypeTraits<T>::ArrayType>(values.size(),
                                                                     arrow::Buffer::Wrap(values.data(), values.size()));
}

template <typename T>
std::shared_ptr<arrow::DataType> make_vector_type(std::size_t dimension) {
  return arrow::fixed_size_list(arrow::field("element", arrow::CTypeTraits<T>::type_singleton(), /*nullable=*/false),
                                static_cast<std::int32_t>(dimension));
}

template <typename T>
std::shared_ptr<arrow::Array> wrap_rows(BasicMatrixView<const T> rows) {
  return std::make_shared<arrow::FixedSizeListArray>(make_vector_type<T>(rows.dimension), rows.row_count,
                                                     wrap_values(rows.get_values()));
}

// A file name may be any bytes, but readers reject a file whose strings are not UTF-8. Invalid bytes become U+FFFD.
arrow::StringScalar make_text(std::string_view bytes) {
  return arrow::StringScalar(boost::nowide::utf::convert_string<char>(bytes.begin(), bytes.end()));
}

std::shared_ptr<arrow::Field> make_field(const char* name, std::shared_ptr<arrow::DataType> type) {
  return arrow::field(name, std::move(type), /*nullable=*/false);
}

class ParquetCoresetWriter final : public CoresetWriter {
 public:
  explicit ParquetCoresetWriter(TableWriter table) : table_(std::move(table)) {}

  void append_rows(MatrixView points, std::span<const double> weights) override {
    table_.append_columns({wrap_rows(points), wrap_values(weights)});
  }
  void append_rows(Float64MatrixView points, std::span<const double> weights) override {
    table_.append_columns({wrap_rows(points), wrap_values(weights)});
  }
  void commit() override { table_.commit(); }

 private:
  TableWriter table_;
};

class ParquetAssignmentWriter final : public AssignmentWriter {
 public:
  ParquetAssignmentWriter(TableWriter table, IdType id_type, bool has_partitions,
                          std::shared_ptr<arrow::DataType> id_column_type)
      : table_(std::move(table)),
        id_type_(id_type),
        has_partitions_(has_partitions),
        id_column_type_(std::move(id_column_type)) {}

  void append_rows(const AssignedRows& rows) override;
  void commit(const std::function<bool()>& should_replace) override { table_.commit(should_replace); }

 private:
  TableWriter table_;
  IdType id_type_;
  bool has_partitions_;
  std::shared_ptr<arrow::DataType> id_column_type_;
};

}  // namespace

std::unique_ptr<CoresetWriter> create_coreset_writer(const std::filesystem::path& path, std::size_t dimension,
                                                     const ParquetMetadata& metadata, bool is_float64) {
  const auto vector_type = is_float64 ? make_vector_type<double>(dimension) : make_vector_type<float>(dimension);
  const arrow::FieldVector fields = {make_field("vector", vector_type), make_field("weight", arrow::float64())};
  return std::make_unique<ParquetCoresetWriter>(TableWriter(path, fields, dimension + fields.size(), metadata));
}

void write_table_parquet(const std::filesystem::path& path, const std::vector<TableColumn>& columns,
                         const ParquetMetadata& metadata) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const TableColumn& column : columns) {
    arrays.push_back(std::visit([](const auto& values) { return wrap_values(std::span(values)); }, column.values));
    fields.push_back(make_field(column.name.c_str(), arrays.back()->type()));
  }
  TableWriter table(path, fields, fields.size(), metadata);
  table.append_columns(arrays);
  table.commit();
}

void write_centers_parquet(const std::filesystem::path& path, std::span<const std::int64_t> ids,
                           Float64MatrixView centers, std::span<const double> cluster_sizes,
                           const ParquetMetadata& metadata) {
  const arrow::FieldVector fields = {make_field("id", arrow::int64()),
                                     make_field("vector", make_vector_type<double>(centers.dimension)),
                                     make_field("cluster_size", arrow::float64())};
  TableWriter writer(path, fields, centers.dimension + fields.size(), metadata);
  writer.append_columns({wrap_values(ids), wrap_rows(centers), wrap_values(cluster_sizes)});
  writer.commit();
}

std::unique_ptr<AssignmentWriter> create_assignment_writer(const std::filesystem::path& path, IdType id_type,
                                                           const ParquetMetadata& metadata, bool has_partitions,
                                                           std::string_view id_format) {
  const auto id_column_type = id_type == IdType::kString ? get_text_id_type(id_format) : arrow::int64();
  arrow::FieldVector fields = {make_field("site", arrow::utf8()), make_field("id", id_column_type),
                               make_field("label", arrow::int64()), make_field("distance", arrow::float32())};
  if (id_type == IdType::kNone)
    fields.append_range(std::array{arrow::field("file", arrow::utf8()), arrow::field("file_row", arrow::int64())});
  if (has_partitions) fields.push_back(arrow::field("partition", arrow::utf8()));
  return std::make_unique<ParquetAssignmentWriter>(TableWriter(path, fields, fields.size(), metadata), id_type,
                                                   has_partitions, id_column_type);
}

void ParquetAssignmentWriter::append_rows(const AssignedRows& rows) {
  std::vector<std::int64_t> integers(rows.ids.empty() ? rows.labels.size() : rows.ids.size());
  std::ranges::iota(integers, static_cast<std::int64_t>(rows.first_row_index));
  std::shared_ptr<arrow::Array> id_column = wrap_values<std::int64_t>(integers);
  arrow::StringBuilder builder;
  if (id_type_ == IdType::kString) {
    for (std::size_t row = 0; row < integers.size(); ++row) {
      table_.check_status(rows.ids.empty() ? builder.Append(std::to_string(integers[row]))
                                           : builder.Append(rows.ids[row]));
    }
    table_.check_status(builder.Finish(&id_column));
    auto typed_column = arrow::compute::Cast(*id_column, id_column_type_);
    // Arrow's message quotes the ID.
    if (!typed_column.ok())
      throw Error(ErrorCode::kInvalidArgument, "cannot write an ID: expected a {}", id_column_type_->ToString());
    id_column = std::move(typed_column).ValueUnsafe();
  } else {
    for (std::size_t row = 0; row < rows.ids.size(); ++row) {
      const std::string_view id = rows.ids[row];
      const std::from_chars_result result = std::from_chars(id.begin(), id.end(), integers[row]);
      if (result.ptr != id.end() || result.ec != std::errc{})
        throw Error(ErrorCode::kInvalidArgument, "cannot write id={}: expected an int64", quote_input(id));
    }
  }
  const auto repeat_value = [&](const arrow::Scalar& value) {
    auto result = arrow::MakeArrayFromScalar(value, std::ssize(rows.labels));
    table_.check_status(result.status());
    return std::move(result).ValueUnsafe();
  };
  const std::vector<std::int64_t> labels(rows.labels.begin(), rows.labels.end());
  arrow::ArrayVector columns = {repeat_value(make_text(rows.site)), id_column, wrap_values<std::int64_t>(labels),
                                wrap_values(rows.distances)};
  const std::vector<std::int64_t> file_rows(rows.file_row_indexes.begin(), rows.file_row_indexes.end());
  if (id_type_ == IdType::kNone) {
    columns.push_back(file_rows.empty() ? repeat_value(arrow::StringScalar()) : repeat_value(make_text(rows.file)));
    columns.push_back(file_rows.empty() ? repeat_value(arrow::Int64Scalar()) : wrap_values<std::int64_t>(file_rows));
  }
  if (has_partitions_)
    columns.push_back(repeat_value(rows.partition ? make_text(*rows.partition) : arrow::StringScalar()));
  table_.append_columns(columns);
}

}  // namespace coreset
