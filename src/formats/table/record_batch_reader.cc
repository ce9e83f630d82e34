#include "formats/table/record_batch_reader.h"

#include <array>
#include <cstring>
#include <map>

#include "base/file_descriptor.h"
#include "base/tensor_layout.h"

namespace coreset {
namespace {

// The members of a Spark ML vector. A dense one has only its type and its values.
enum SparkMember : std::uint8_t { kSparkType, kSparkSize, kSparkIndices, kSparkValues };

// One cache line of a row.
constexpr std::size_t kTransposedColumnCount = 16;

void transpose_columns(const std::array<const float*, kTransposedColumnCount>& columns, MutableMatrixView rows,
                       std::size_t first_coordinate) {
  using Lanes = float __attribute__((vector_size(16)));
  std::size_t row = 0;
  for (; row + 4 <= rows.row_count; row += 4) {
    // The hardware does not prefetch hundreds of streams, so each step requests part of the next batch.
    for (std::size_t index = 0; index < 4; ++index)
      __builtin_prefetch(columns[row % 16 + index] + rows.row_count + row, /*rw=*/0, /*locality=*/2);
    for (std::size_t column = 0; column < columns.size(); column += 4) {
      std::array<Lanes, 4> tile;
      for (std::size_t index = 0; index < 4; ++index)
        std::memcpy(&tile[index], columns[column + index] + row, sizeof(Lanes));
      for (int step = 0; step < 2; ++step) {
        tile = {__builtin_shufflevector(tile[0], tile[2], 0, 4, 1, 5),
                __builtin_shufflevector(tile[0], tile[2], 2, 6, 3, 7),
                __builtin_shufflevector(tile[1], tile[3], 0, 4, 1, 5),
                __builtin_shufflevector(tile[1], tile[3], 2, 6, 3, 7)};
      }
      for (std::size_t index = 0; index < 4; ++index)
        std::memcpy(&rows.get_row(row + index)[first_coordinate + column], &tile[index], sizeof(Lanes));
    }
  }
  for (; row < rows.row_count; ++row) {
    for (std::size_t column = 0; column < columns.size(); ++column)
      rows.get_row(row)[first_coordinate + column] = columns[column][row];
  }
}

bool is_sparse_vector(const ArrowColumn& vectors, std::size_t row) {
  const ArrowColumn types = vectors.get_struct_member(kSparkType);
  return !types.is_null(row) && types.get_number(row) == 0;
}

// Returns 0 for a null vector.
std::size_t get_vector_length(const ArrowColumn& vectors, std::size_t row) {
  if (vectors.is_null(row)) return 0;
  if (!vectors.is_struct()) return vectors.get_list(row).second;
  if (!is_sparse_vector(vectors, row)) return get_vector_length(vectors.get_struct_member(kSparkValues), row);
  const ArrowColumn sizes = vectors.get_struct_member(kSparkSize);
  const double size = sizes.is_null(row) ? 0 : sizes.get_number(row);
  return size > 0 ? static_cast<std::size_t>(std::min(size, 0x1p62)) : 0;
}

class StreamReader final : public RecordBatchReader {
 public:
  StreamReader(ArrowArrayStream& stream, const std::filesystem::path& name, const ReaderOptions& options)
      : RecordBatchReader(name, options), stream_(stream) {
    ArrowSchema schema{};
    check_result(stream_.get_schema(&stream_, &schema));
    select_fields(schema, /*omits_unused_fields=*/false);
    find_dimension();
  }

 private:
  bool load_records(std::uint64_t /*row_index*/, Records& records) override {
    if (has_ended_) return false;
    check_result(stream_.get_next(&stream_, &records.array));
    has_ended_ = records.array.release == nullptr;
    if (has_ended_) return false;
    records.first_row_index = loaded_row_count_;
    loaded_row_count_ += static_cast<std::uint64_t>(records.array.length);
    return true;
  }

  void check_result(int error_number) {
    if (error_number == 0) return;
    const char* message = stream_.get_last_error(&stream_);
    refuse_file("the Arrow stream failed: {}", message != nullptr ? message : describe_errno(error_number));
  }

  ArrowOwner<ArrowArrayStream> stream_;
  std::uint64_t loaded_row_count_ = 0;
  bool has_ended_ = false;
};

}  // namespace

std::vector<std::size_t> RecordBatchReader::select_fields(ArrowSchema& schema, bool omits_unused_fields) {
  schema_ = std::make_unique<ArrowOwner<ArrowSchema>>(schema);
  if (std::string_view(schema_->format) != "+s") refuse_file("the Arrow stream is one column, expected a table");
  // A query without rows has no values from which its columns' types could be inferred.
  const auto is_untyped = [](const ArrowSchema* field) { return std::string_view(field->format) == "n"; };
  const std::span fields(schema_->children, static_cast<std::size_t>(schema_->n_children));
  if (std::ranges::any_of(fields, is_untyped) && !has_rows()) return {};
  const std::vector<ColumnDescription> columns = describe_arrow_columns(*schema_);
  select_table_columns(columns);
  std::vector<std::size_t> field_indexes;
  for (const Feature& feature : get_file_features()) field_indexes.push_back(feature.column_index);
  if (const std::optional<std::size_t> index = get_selection().id_index) {
    id_type_ = find_arrow_id_type(*schema_->children[*index]);
    id_format_ = find_arrow_id_format(*schema_->children[*index]);
    if (id_type_ == IdType::kNone) {
      refuse_file("--id-column={:?} has {}, expected an integer, string or UUID type", columns[*index].name,
                  columns[*index].content);
    }
    field_indexes.push_back(*index);
  }
  if (const std::optional<std::size_t> index = get_selection().weight_index) {
    if (columns[*index].kind != ColumnKind::kNumber) {
      refuse_file("--weight-column={:?} has {}, expected numbers", columns[*index].name, columns[*index].content);
    }
    field_indexes.push_back(*index);
  }
  // Files that an earlier release has registered keep the order in which it read them.
  if (has_vector_column() && !get_options().is_ingested) {
    const auto coordinates = list_tensor_coordinates(*fields[field_indexes.front()]);
    if (!coordinates) {
      refuse_file(
          "the tensors of column {:?} have invalid metadata, or a permutation that differs from its inverse, on which "
          "writers disagree; store them in row-major order, as numpy.ascontiguousarray does",
          get_vector_column_name());
    }
    tensor_coordinates_ = *coordinates;
    tensor_layout_ = describe_tensor_layout(*fields[field_indexes.front()]);
  }
  for (std::size_t index = 0; index < fields.size() && !has_vector_column() && !get_options().is_ingested; ++index) {
    if (!is_arrow_string(*fields[index])) continue;
    add_label_column(index, columns[index]);
    if (index != get_selection().id_index) field_indexes.push_back(index);
  }
  std::ranges::sort(field_indexes);
  child_indexes_.resize(columns.size());
  for (std::size_t rank = 0; rank < field_indexes.size(); ++rank) {
    child_indexes_[field_indexes[rank]] = omits_unused_fields ? rank : field_indexes[rank];
  }
  return field_indexes;
}

// Takes the most frequent length among the first non-empty vectors, so that a ragged first row is the invalid one.
void RecordBatchReader::find_dimension() {
  constexpr std::size_t kSampleVectorCount = 64;
  if (!has_vector_column()) return;
  std::map<std::size_t, std::size_t> vector_counts;  // By length.
  std::size_t best_length = 0;
  std::size_t sampled_count = 0;
  std::uint64_t row_count = 0;
  for (std::size_t index = 0; sampled_count < kSampleVectorCount; ++index) {
    if (index == loaded_records_.size() && !append_records(row_count)) break;
    const Records& records = loaded_records_[index];
    const ArrowColumn vectors = get_column(records, get_file_features().front().column_index, 0);
    for (std::size_t row = 0; std::cmp_less(row, records.array.length) && sampled_count < kSampleVectorCount; ++row) {
      const std::size_t length = get_vector_length(vectors, row);
      if (length == 0) continue;
      ++sampled_count;
      if (++vector_counts[length] > vector_counts[best_length]) best_length = length;
    }
    row_count += static_cast<std::uint64_t>(records.array.length);
  }
  if (row_count == 0) return;
  if (best_length == 0) {
    const std::string reason = fmt::format("every list in column {:?} is null or empty", get_vector_column_name());
    if (!get_options().skip_invalid_rows) refuse_file("{}", reason);
    return skip_all_rows(row_count, reason);
  }
  set_columns(best_length);
  if (is_tensor_permuted() && tensor_coordinates_.size() != best_length) {
    refuse_file("the tensors of column {:?} have {} values, expected {} as in their shape", get_vector_column_name(),
                best_length, tensor_coordinates_.size());
  }
  check_vector_has_no_competitors();
  check_tensors_match_model();
}

void RecordBatchReader::check_tensors_match_model() const {
  const std::optional<std::string>& model_layout = get_options().model_tensor_layout;
  if (!model_layout) return;
  const std::string mismatch = describe_tensor_mismatch(tensor_layout_, *model_layout);
  if (!mismatch.empty()) refuse_file("{} as in the model; transpose them", mismatch);
  if (!is_tensor_permuted() || !model_layout->empty()) return;
  refuse_file(
      "its tensors are permuted, and the model records no tensor layout, so an earlier release may have fitted it on "
      "their stored order; fit it again, or store the tensors without a permutation in the model's order");
}

// An embedding is longer than the list of its attributes. A short list, such as a location, is itself an attribute.
void RecordBatchReader::check_vector_has_no_competitors() const {
  const std::vector<std::size_t>& indexes = get_selection().competing_indexes;
  const bool is_spark_vector =
      std::string_view(schema_->children[get_file_features().front().column_index]->format) == "+s";
  if (is_spark_vector || indexes.size() < std::max<std::size_t>(2, get_dimension())) return;
  refuse_file(
      "column {0:?} with dimension={1} and the {2} numeric columns such as {3:?} could both hold the features; pass "
      "--feature-columns {0:?} or --ignore-columns {0:?}",
      get_vector_column_name(), get_dimension(), indexes.size(), schema_->children[indexes.front()]->name);
}

bool RecordBatchReader::has_converted_features() const {
  if (get_options().uses_earlier_conversions) return false;
  return is_tensor_permuted() || std::ranges::any_of(get_file_features(), [&](const Feature& feature) {
           const ArrowSchema& field = *schema_->children[feature.column_index];
           return is_arrow_bool8(field.n_children == 1 ? *field.children[0] : field);
         });
}

bool RecordBatchReader::has_rows() {
  while (append_records(0)) {
    if (loaded_records_.back().array.length > 0) return true;
  }
  return false;
}

bool RecordBatchReader::append_records(std::uint64_t row_index) {
  if (load_records(row_index, loaded_records_.emplace_back())) return true;
  loaded_records_.pop_back();
  return false;
}

ArrowColumn RecordBatchReader::get_column(const Records& records, std::size_t field_index, std::size_t offset) const {
  return {*schema_->children[field_index], *records.array.children[child_indexes_[field_index]],
          static_cast<std::size_t>(records.array.offset) + offset, get_options().uses_earlier_conversions};
}

bool RecordBatchReader::decode_batch(RowBatch& batch) {
  const std::uint64_t row_index = get_next_row_index();
  const auto holds_row = [&](const Records& records) {
    return row_index >= records.first_row_index &&
           std::cmp_less(row_index - records.first_row_index, records.array.length);
  };
  while (loaded_records_.empty() || !holds_row(loaded_records_.front())) {
    if (!loaded_records_.empty()) {
      loaded_records_.pop_front();
    } else if (!append_records(row_index)) {
      for (const auto& [index, labels] : get_label_columns()) check_is_no_total_row(labels);
      return false;
    }
  }
  const Records& records = loaded_records_.front();
  const std::size_t offset = row_index - records.first_row_index;
  const std::size_t row_count =
      std::min(get_batch_row_count(), static_cast<std::size_t>(records.array.length) - offset);
  begin_table_batch(batch, row_count);
  if (has_vector_column()) {
    const ArrowColumn vectors = get_column(records, get_file_features().front().column_index, offset);
    for (std::size_t row = 0; row < row_count; ++row) {
      vectors.is_struct() ? decode_spark_vector(vectors, row, batch) : decode_list(vectors, row, batch);
    }
  } else {
    decode_scalars(records, offset, batch);
  }
  if (const auto index = get_selection().id_index) decode_ids(get_column(records, *index, offset), batch);
  if (const auto index = get_selection().weight_index) decode_weights(get_column(records, *index, offset), batch);
  for (auto& [index, labels] : get_label_columns()) {
    const ArrowColumn column = get_column(records, index, offset);
    for (std::size_t row = 0; row < row_count; ++row)
      labels.add_label(column.is_null(row) ? "" : column.get_string(row));
  }
  return true;
}

void RecordBatchReader::decode_scalars(const Records& records, std::size_t offset, RowBatch& batch) {
  const std::size_t dimension = get_dimension();
  const std::size_t row_count = batch.rows.get_row_count();
  const std::vector<Feature>& features = get_file_features();
  std::vector<ArrowColumn> columns;
  for (const Feature& feature : features) {
    const ArrowColumn& column = columns.emplace_back(get_column(records, feature.column_index, offset));
    if (!column.may_have_nulls()) continue;
    for (std::size_t row = 0; row < row_count; ++row) {
      if (column.is_null(row)) reject_null(row, feature.coordinate);
    }
  }
  // Float32 columns need no rounding, so neighbors are transposed together.
  std::vector<std::size_t> other_indexes;
  for (std::size_t first = 0; first < columns.size();) {
    std::array<const float*, kTransposedColumnCount> sources{};
    std::size_t count = 0;
    for (; count < std::min(sources.size(), columns.size() - first); ++count) {
      sources[count] = columns[first + count].find_float32_values();
      if (sources[count] == nullptr || features[first + count].coordinate != features[first].coordinate + count) break;
    }
    if (count < sources.size()) {
      other_indexes.push_back(first++);
      continue;
    }
    transpose_columns(sources, batch.rows.get_mutable_view(), features[first].coordinate);
    first += count;
  }
  visit_column_tiles(other_indexes.size(), row_count, [&](std::size_t rank, std::size_t row, std::size_t count) {
    const std::size_t index = other_indexes[rank];
    columns[index].visit_numbers(row, count, [&](auto values) {
      // The hardware does not prefetch hundreds of streams.
      __builtin_prefetch(values.data() + 2 * count);
      __builtin_prefetch(values.data() + 2 * count + count / 2);
      store_values(batch, values, row * dimension + features[index].coordinate, dimension);
    });
  });
}

void RecordBatchReader::decode_list(const ArrowColumn& lists, std::size_t row, RowBatch& batch) {
  if (lists.is_null(row)) return reject_row(row, "the list is null");
  const auto [elements, length] = lists.get_list(row);
  if (length != get_dimension()) {
    return reject_row(row, fmt::format("the list has {} values, expected {}", length, get_dimension()));
  }
  elements.visit_numbers(0, length, [&](auto values) {
    if (!is_tensor_permuted()) return store_values(batch, values, row * length);
    for (std::size_t index = 0; index < length; ++index)
      store_values(batch, values.subspan(index, 1), row * length + tensor_coordinates_[index]);
  });
  if (!elements.may_have_nulls()) return;
  for (std::size_t coordinate = 0; coordinate < length; ++coordinate) {
    if (elements.is_null(coordinate)) return reject_null(row, coordinate);
  }
}

void RecordBatchReader::decode_spark_vector(const ArrowColumn& vectors, std::size_t row, RowBatch& batch) {
  if (vectors.is_null(row)) return reject_row(row, "the vector is null");
  const ArrowColumn value_lists = vectors.get_struct_member(kSparkValues);
  if (!is_sparse_vector(vectors, row)) return decode_list(value_lists, row, batch);

  const std::size_t size = get_vector_length(vectors, row);
  if (size != get_dimension()) {
    return reject_row(row, fmt::format("the sparse vector has size={}, expected {}", size, get_dimension()));
  }
  const ArrowColumn index_lists = vectors.get_struct_member(kSparkIndices);
  if (index_lists.is_null(row) || value_lists.is_null(row)) {
    return reject_row(row, "the sparse vector's indices or values are null");
  }
  const auto [indices, index_count] = index_lists.get_list(row);
  const auto [values, value_count] = value_lists.get_list(row);
  if (index_count != value_count) {
    return reject_row(row, fmt::format("the sparse vector has {} indices and {} values", index_count, value_count));
  }
  std::ranges::fill(batch.rows.get_row(row), 0);
  std::size_t min_coordinate = 0;
  for (std::size_t entry = 0; entry < index_count; ++entry) {
    const double index = indices.is_null(entry) ? -1 : indices.get_number(entry);
    const bool is_in_range = index >= static_cast<double>(min_coordinate) && index < static_cast<double>(size);
    if (!is_in_range) {
      return reject_row(
          row, fmt::format("the sparse vector has index={}, expected ascending indices below {}", index, size));
    }
    const auto coordinate = static_cast<std::size_t>(index);
    if (values.is_null(entry)) return reject_null(row, coordinate);
    values.visit_numbers(entry, 1, [&](auto value) { store_values(batch, value, row * size + coordinate); });
    min_coordinate = coordinate + 1;
  }
}

void RecordBatchReader::decode_ids(const ArrowColumn& ids, RowBatch& batch) {
  for (std::size_t row = 0; row < batch.ids.size(); ++row) {
    if (ids.is_null(row)) {
      reject_row(row, fmt::format("ID column {:?} is null", get_options().id_column));
      continue;
    }
    ids.format_id(row, batch.ids[row]);
    if (id_type_ == IdType::kString) check_id_encoding(row, batch.ids[row]);
  }
}

void RecordBatchReader::decode_weights(const ArrowColumn& weights, RowBatch& batch) {
  for (std::size_t row = 0; row < batch.weights.size(); ++row) {
    if (weights.is_null(row)) {
      reject_row(row, fmt::format("weight column {:?} is null", get_options().weight_column));
    } else {
      store_weight(batch, row, weights.get_number(row));
    }
  }
}

void RecordBatchReader::reject_null(std::size_t row, std::size_t coordinate) {
  reject_row(row, fmt::format("{} is null", describe_column(coordinate)));
}

std::unique_ptr<RowReader> open_arrow_stream_reader(ArrowArrayStream& stream, const std::filesystem::path& name,
                                                    const ReaderOptions& options) {
  return std::make_unique<StreamReader>(stream, name, options);
}

}  // namespace coreset
