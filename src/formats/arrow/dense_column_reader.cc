#include "formats/arrow/dense_column_reader.h"

#include <arrow/buffer.h>
#include <parquet/column_page.h>
#include <parquet/exception.h>

#include <algorithm>
#include <array>
#include <span>
#include <string>
#include <utility>

#include "formats/arrow/parquet_value_cursor.h"

namespace coreset {
namespace {

// Keeps the levels in the L1 cache.
constexpr std::int64_t kLevelBufferSize = 4096;
// Bounds what a damaged footer can allocate, and keeps list offsets within 32 bits.
constexpr std::int64_t kMaxBatchValueCount = std::int64_t{1} << 24;

const parquet::arrow::SchemaField* get_leaf(const parquet::arrow::SchemaField& field) {
  return field.field->type()->id() == arrow::Type::LIST ? field.children.data() : &field;
}

std::shared_ptr<arrow::Buffer> allocate_bytes(std::int64_t size_bytes) {
  PARQUET_ASSIGN_OR_THROW(auto buffer, arrow::AllocateBuffer(size_bytes));
  return buffer;
}

}  // namespace

// Ends at the first page that is not dense, so that the values of the others can be read without their levels.
class DenseColumnReader::DensePageReader final : public parquet::PageReader {
 public:
  DensePageReader(std::unique_ptr<parquet::PageReader> pages, const parquet::ColumnDescriptor& column,
                  std::int64_t values_per_row)
      : pages_(std::move(pages)), column_(column), values_per_row_(values_per_row) {}

  std::shared_ptr<parquet::Page> NextPage() override {
    std::shared_ptr<parquet::Page> page = pages_->NextPage();
    if (const auto* data_page = dynamic_cast<const parquet::DataPage*>(page.get()))
      is_dense_ = is_dense_ && has_dense_levels(*data_page);
    return is_dense_ ? page : nullptr;
  }
  void set_max_page_header_size(std::uint32_t size_bytes) override { pages_->set_max_page_header_size(size_bytes); }

  [[nodiscard]] bool is_dense() const { return is_dense_; }

 private:
  // All that determines a page's levels, and those that it should have.
  struct EncodedLevels {
    std::int64_t first_position = 0;  // Within its row.
    int value_count = 0;
    std::array<int, 3> format{};
    std::string bytes;

    bool operator==(const EncodedLevels&) const = default;
  };

  bool has_dense_levels(const parquet::DataPage& page) {
    const std::int16_t max_repetition = column_.max_repetition_level();
    const std::int16_t max_definition = column_.max_definition_level();
    parquet::LevelDecoder repetitions;
    parquet::LevelDecoder definitions;
    EncodedLevels levels{.first_position = position_, .value_count = page.num_values()};
    if (levels.value_count < 0) return false;
    int size_bytes = 0;
    if (const auto* header = dynamic_cast<const parquet::DataPageV1*>(&page)) {
      levels.format = {1, header->repetition_level_encoding(), header->definition_level_encoding()};
      if (max_repetition > 0) {
        size_bytes = repetitions.SetData(header->repetition_level_encoding(), max_repetition, page.num_values(),
                                         page.data(), page.size());
      }
      if (max_definition > 0) {
        size_bytes += definitions.SetData(header->definition_level_encoding(), max_definition, page.num_values(),
                                          page.data() + size_bytes, page.size() - size_bytes);
      }
    } else {
      const auto& second_header = dynamic_cast<const parquet::DataPageV2&>(page);
      const int repetition_size_bytes = second_header.repetition_levels_byte_length();
      const int definition_size_bytes = second_header.definition_levels_byte_length();
      if (std::min(repetition_size_bytes, definition_size_bytes) < 0 ||
          repetition_size_bytes > page.size() - definition_size_bytes) {
        return false;
      }
      levels.format = {2, repetition_size_bytes, definition_size_bytes};
      size_bytes = repetition_size_bytes + definition_size_bytes;
      if (max_repetition > 0)
        repetitions.SetDataV2(repetition_size_bytes, max_repetition, page.num_values(), page.data());
      if (max_definition > 0) {
        definitions.SetDataV2(definition_size_bytes, max_definition, page.num_values(),
                              page.data() + repetition_size_bytes);
      }
    }
    levels.bytes.assign(reinterpret_cast<const char*>(page.data()), size_bytes);
    position_ = (position_ + levels.value_count) % values_per_row_;
    // Pages of one size have the same levels, which are then decoded once.
    if (levels == verified_levels_) return true;
    const bool is_dense = (max_definition == 0 || has_levels(definitions, levels, max_definition, max_definition)) &&
                          (max_repetition == 0 || has_levels(repetitions, levels, 0, max_repetition));
    if (is_dense) verified_levels_ = std::move(levels);
    return is_dense;
  }

  // Whether each row's first value has `first_level`, and every other one `other_level`.
  bool has_levels(parquet::LevelDecoder& decoder, const EncodedLevels& page, std::int16_t first_level,
                  std::int16_t other_level) const {
    std::array<std::int16_t, kLevelBufferSize> buffer;
    std::int64_t row_start = (values_per_row_ - page.first_position) % values_per_row_;
    for (std::int64_t begin = 0; begin < page.value_count; begin += kLevelBufferSize) {
      const auto count = static_cast<int>(std::min(kLevelBufferSize, page.value_count - begin));
      if (decoder.Decode(count, buffer.data()) != count) return false;
      for (; first_level != other_level && row_start < begin + count; row_start += values_per_row_) {
        if (std::exchange(buffer[row_start - begin], other_level) != first_level) return false;
      }
      int difference = 0;
      for (const std::int16_t level : std::span(buffer).first(count)) difference |= level ^ other_level;
      if (difference != 0) return false;
    }
    return true;
  }

  std::unique_ptr<parquet::PageReader> pages_;
  const parquet::ColumnDescriptor& column_;
  std::int64_t values_per_row_;
  std::int64_t position_ = 0;  // Of the next page's first value within its row.
  EncodedLevels verified_levels_;
  bool is_dense_ = true;
};

DenseColumnReader::DenseColumnReader(parquet::ParquetFileReader& file, int group_index,
                                     const parquet::arrow::SchemaField& field)
    : field_(field), group_(file.RowGroup(group_index)), remaining_row_count_(group_->metadata()->num_rows()) {
  const int leaf_index = get_leaf(field)->column_index;
  const std::int64_t value_count = group_->metadata()->ColumnChunk(leaf_index)->num_values();
  if (remaining_row_count_ <= 0 || value_count <= 0 || value_count % remaining_row_count_ != 0) return;
  values_per_row_ = value_count / remaining_row_count_;
  if (field.is_leaf() && values_per_row_ != 1) return;
  const parquet::ColumnDescriptor* column = file.metadata()->schema()->Column(leaf_index);
  auto pages = std::make_unique<DensePageReader>(group_->GetColumnPageReader(leaf_index), *column, values_per_row_);
  pages_ = pages.get();
  column_ = parquet::ColumnReader::Make(column, std::move(pages));
}

bool DenseColumnReader::supports_field(const parquet::SchemaDescriptor& schema,
                                       const parquet::arrow::SchemaField& field) {
  // Arrow stores these types as Parquet does.
  constexpr auto kTypes = std::to_array<std::pair<arrow::Type::type, parquet::Type::type>>({
      {arrow::Type::FLOAT, parquet::Type::FLOAT},
      {arrow::Type::DOUBLE, parquet::Type::DOUBLE},
      {arrow::Type::INT32, parquet::Type::INT32},
      {arrow::Type::INT64, parquet::Type::INT64},
  });
  const parquet::arrow::SchemaField& leaf = *get_leaf(field);
  return leaf.is_leaf() && std::ranges::contains(kTypes, std::pair(leaf.field->type()->id(),
                                                                   schema.Column(leaf.column_index)->physical_type()));
}

std::shared_ptr<arrow::Array> DenseColumnReader::read_rows(std::int64_t row_count) {
  if (!column_ || row_count <= 0 || values_per_row_ > kMaxBatchValueCount / row_count) return nullptr;
  const std::shared_ptr<arrow::DataType>& value_type = get_leaf(field_)->field->type();
  const std::int64_t value_count = row_count * values_per_row_;
  const std::shared_ptr<arrow::Buffer> values = allocate_bytes(value_count * value_type->byte_width());
  for (std::int64_t begin = 0, count = 0; begin < value_count; begin += count) {
    visit_number_column(*column_, [&]<typename Reader>(Reader& column) {
      column.ReadBatch(value_count - begin, nullptr, nullptr, values->mutable_data_as<typename Reader::T>() + begin,
                       &count);
    });
    if (count == 0) return nullptr;
  }
  remaining_row_count_ -= row_count;
  // The last list may continue in the next page, which HasNext checks.
  if (column_->HasNext() != (remaining_row_count_ > 0) || !pages_->is_dense()) return nullptr;
  auto numbers = arrow::ArrayData::Make(value_type, value_count, {nullptr, values}, /*null_count=*/0);
  if (field_.is_leaf()) return arrow::MakeArray(numbers);
  const std::shared_ptr<arrow::Buffer> offsets = allocate_bytes((row_count + 1) * std::int64_t{sizeof(std::int32_t)});
  for (std::int64_t row = 0; row <= row_count; ++row)
    offsets->mutable_data_as<std::int32_t>()[row] = static_cast<std::int32_t>(row * values_per_row_);
  return arrow::MakeArray(
      arrow::ArrayData::Make(field_.field->type(), row_count, {nullptr, offsets}, {numbers}, /*null_count=*/0));
}

}  // namespace coreset
