#pragma once

#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <cstdint>
#include <memory>
#include <span>

namespace coreset {

// For a column of INT32, INT64, FLOAT or DOUBLE.
template <typename Visitor>
void visit_number_column(parquet::ColumnReader& column, const Visitor& visit) {
  switch (column.type()) {
    case parquet::Type::INT32:
      return visit(static_cast<parquet::Int32Reader&>(column));
    case parquet::Type::INT64:
      return visit(static_cast<parquet::Int64Reader&>(column));
    case parquet::Type::FLOAT:
      return visit(static_cast<parquet::FloatReader&>(column));
    default:
      return visit(static_cast<parquet::DoubleReader&>(column));
  }
}

// Reads one column chunk of floats or signed integers by value index, on condition that it has no null and no empty
// list up to the last value read. It decodes no levels, and decompresses only the pages that it needs. Not thread-safe.
//
// Throws parquet::ParquetException if the chunk is damaged or too short.
class ParquetValueCursor {
 public:
  static constexpr std::size_t kBufferValueCount = 2048;

  ParquetValueCursor(parquet::ParquetFileReader& file, int group_index, int leaf_index);
  ParquetValueCursor(const ParquetValueCursor&) = delete;
  ParquetValueCursor& operator=(const ParquetValueCursor&) = delete;

  [[nodiscard]] static bool supports_column(const parquet::ColumnDescriptor& column);

  // Whether read_values accepts this position. The cursor moves only forward.
  [[nodiscard]] bool can_reach(int group_index, std::uint64_t value_index) const {
    return group_index == group_index_ && value_index >= position_;
  }
  // Subtracts `origin` before it rounds. That is empty, or has one value for all of `output`, or one for each.
  void read_values(std::uint64_t first_value_index, std::span<float> output, std::span<const double> origin);

 private:
  void read_next_values(std::span<float> output, std::span<const double> origin);

  int group_index_;
  // Value indexes: the next to be read, the first that is needed, and the bounds of the last page seen.
  std::uint64_t position_ = 0;
  std::uint64_t target_ = 0;
  std::uint64_t page_begin_ = 0;
  std::uint64_t page_end_ = 0;
  std::shared_ptr<parquet::RowGroupReader> group_;
  std::shared_ptr<parquet::ColumnReader> column_;
};

}  // namespace coreset
