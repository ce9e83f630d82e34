#pragma once

#include <deque>
#include <memory>

#include "formats/table/arrow_column.h"
#include "formats/table/table_reader.h"

namespace coreset {

// Decodes Arrow record batches, whether they come from a Parquet file, an IPC stream or a data frame.
class RecordBatchReader : public TableReader {
 public:
  [[nodiscard]] IdType get_id_type() const final { return id_type_; }
  [[nodiscard]] std::string get_tensor_layout() const final { return tensor_layout_; }
  [[nodiscard]] bool is_tensor_permuted() const final { return !tensor_coordinates_.empty(); }
  [[nodiscard]] std::string get_id_format() const final { return id_format_; }

 protected:
  struct Records {
    ArrowOwner<ArrowArray> array;
    std::uint64_t first_row_index = 0;
  };

  using TableReader::TableReader;

  // A subclass's constructor calls these in order. The first moves from `schema`, and returns the ascending indexes of
  // the fields that are read. If `omits_unused_fields` is set, record batches hold only those.
  std::vector<std::size_t> select_fields(ArrowSchema& schema, bool omits_unused_fields);
  void find_dimension();

  // Whether decoding reorders or changes the stored numbers of a feature.
  [[nodiscard]] bool has_converted_features() const;

  // Called before any field is selected. By default, loads record batches until one has rows.
  virtual bool has_rows();

  // Loads the next record batch on the way to the row `row_index`, or returns false at the end. The row precedes the
  // last record batch only after select_rows.
  virtual bool load_records(std::uint64_t row_index, Records& records) = 0;

 private:
  bool decode_batch(RowBatch& batch) final;
  bool append_records(std::uint64_t row_index);
  [[nodiscard]] ArrowColumn get_column(const Records& records, std::size_t field_index, std::size_t offset) const;
  void check_vector_has_no_competitors() const;
  void check_tensors_match_model() const;
  void decode_scalars(const Records& records, std::size_t offset, RowBatch& batch);
  void decode_list(const ArrowColumn& lists, std::size_t row, RowBatch& batch);
  void decode_spark_vector(const ArrowColumn& vectors, std::size_t row, RowBatch& batch);
  void decode_ids(const ArrowColumn& ids, RowBatch& batch);
  void decode_weights(const ArrowColumn& weights, RowBatch& batch);
  void reject_null(std::size_t row, std::size_t coordinate);

  std::unique_ptr<ArrowOwner<ArrowSchema>> schema_;
  std::vector<std::size_t> child_indexes_;  // By field index: the index among the columns of a record batch.
  IdType id_type_ = IdType::kNone;
  std::string id_format_;
  std::string tensor_layout_;
  std::vector<std::size_t> tensor_coordinates_;  // By stored index. Empty unless a tensor's dimensions are permuted.
  std::deque<Records> loaded_records_;           // Consecutive. Only the constructor loads more than one.
};

// Moves from `stream`. `name` stands for it in error messages.
std::unique_ptr<RowReader> open_arrow_stream_reader(ArrowArrayStream& stream, const std::filesystem::path& name,
                                                    const ReaderOptions& options);

}  // namespace coreset
