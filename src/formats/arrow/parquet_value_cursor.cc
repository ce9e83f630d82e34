#include "formats/arrow/parquet_value_cursor.h"

#include <parquet/exception.h>
#include <parquet/metadata.h>

#include <algorithm>
#include <array>

namespace coreset {

ParquetValueCursor::ParquetValueCursor(parquet::ParquetFileReader& file, int group_index, int leaf_index)
    : group_index_(group_index), group_(file.RowGroup(group_index)) {
  std::unique_ptr<parquet::PageReader> pages = group_->GetColumnPageReader(leaf_index);
  pages->set_data_page_filter([this](const parquet::DataPageStats& page) {
    page_begin_ = page_end_;
    page_end_ += static_cast<std::uint64_t>(page.num_values);
    return page_end_ <= target_;
  });
  column_ = parquet::ColumnReader::Make(file.metadata()->schema()->Column(leaf_index), std::move(pages));
}

bool ParquetValueCursor::supports_column(const parquet::ColumnDescriptor& column) {
  const parquet::Type::type type = column.physical_type();
  if (type != parquet::Type::INT32 && type != parquet::Type::INT64) {
    return type == parquet::Type::FLOAT || type == parquet::Type::DOUBLE;
  }
  const parquet::LogicalType& logical_type = *column.logical_type();
  return (logical_type.is_none() || logical_type.is_int()) && column.sort_order() == parquet::SortOrder::SIGNED;
}

void ParquetValueCursor::read_next_values(std::span<float> output, std::span<const double> origin) {
  while (!output.empty()) {
    std::int64_t count = 0;
    visit_number_column(*column_, [&]<typename Reader>(Reader& column) {
      if constexpr (std::is_same_v<typename Reader::T, float>) {
        if (origin.empty()) return void(column.ReadBatch(std::ssize(output), nullptr, nullptr, output.data(), &count));
      }
      std::array<typename Reader::T, kBufferValueCount> buffer;
      column.ReadBatch(std::min(std::ssize(output), std::ssize(buffer)), nullptr, nullptr, buffer.data(), &count);
      std::transform(buffer.begin(), buffer.begin() + count, output.begin(),
                     [](auto value) { return static_cast<float>(value); });
      for (std::int64_t index = 0; !origin.empty() && index < count; ++index) {
        const double value = origin[origin.size() == 1 ? 0 : index];
        if (value != 0) output[index] = static_cast<float>(static_cast<double>(buffer[index]) - value);
      }
    });
    if (count == 0) throw parquet::ParquetException("row group ", group_index_, " ends at value_index=", position_);
    position_ += static_cast<std::uint64_t>(count);
    output = output.subspan(count);
    if (origin.size() > 1) origin = origin.subspan(count);
  }
}

void ParquetValueCursor::read_values(std::uint64_t first_value_index, std::span<float> output,
                                     std::span<const double> origin) {
  target_ = first_value_index;
  if (target_ >= page_end_) {
    if (position_ < page_end_) {
      const auto count = static_cast<std::int64_t>(page_end_ - position_);
      visit_number_column(*column_, [&](auto& column) { column.Skip(count); });
    }
    // Loads the page of the target.
    position_ = column_->HasNext() ? page_begin_ : page_end_;
  }
  std::array<float, kBufferValueCount> buffer;
  while (position_ < target_)
    read_next_values(std::span(buffer).first(std::min(buffer.size(), target_ - position_)), {});
  read_next_values(output, origin);
}

}  // namespace coreset
