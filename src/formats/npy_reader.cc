#include "formats/npy_reader.h"

#include "formats/validating_reader.h"

namespace coreset {
namespace {

// A Fortran-order file takes one read per column and block, so a block is much larger than a batch.
constexpr std::size_t kFortranBlockSizeBytes = std::size_t{16} << 20;

template <typename T>
class NpyReader final : public ValidatingReader {
 public:
  NpyReader(const std::filesystem::path& path, const ReaderOptions& options, std::unique_ptr<InputFile> file,
            NpyHeader header)
      : ValidatingReader(path, options), file_(std::move(file)), header_(std::move(header)) {
    set_columns(header_.column_count);
    if (!header_.is_fortran_order) return;
    RangeGroup columns;
    const std::uint64_t size_bytes = header_.row_count * sizeof(T);
    for (std::uint64_t column = 0; column < header_.column_count; ++column)
      columns.push_back({header_.data_offset_bytes + column * size_bytes, size_bytes});
    file_->plan_reads({&columns, 1});
  }

  [[nodiscard]] std::optional<FlatLayout> get_flat_layout() const override {
    constexpr std::optional<ValueType> kType = find_value_type<T>();
    if (!kType || header_.is_big_endian || header_.is_fortran_order || get_options().skip_invalid_rows)
      return std::nullopt;
    return FlatLayout{get_path(), header_.data_offset_bytes, get_dimension() * sizeof(T), header_.row_count, *kType};
  }

  [[nodiscard]] std::optional<std::vector<std::uint64_t>> get_row_group_sizes() const override {
    return std::vector{header_.row_count};
  }

 private:
  bool decode_batch(RowBatch& batch) override {
    const std::uint64_t first_row = get_next_row_index();
    if (first_row == header_.row_count) return false;
    header_.is_fortran_order ? decode_fortran_order(batch, first_row) : decode_c_order(batch, first_row);
    return true;
  }

  void decode_c_order(RowBatch& batch, std::uint64_t first_row) {
    begin_batch(batch, std::min(get_batch_row_count(), header_.row_count - first_row));
    const std::span<float> output = batch.rows.get_mutable_view().get_values();
    if constexpr (std::is_same_v<T, float>) {
      read_npy_values(*file_, header_, first_row * get_dimension(), output);
    } else {
      values_.resize(output.size());
      read_npy_values<T>(*file_, header_, first_row * get_dimension(), values_);
      store_values<T>(batch, values_, 0);
    }
  }

  void decode_fortran_order(RowBatch& batch, std::uint64_t first_row) {
    const std::size_t dimension = get_dimension();
    if (first_row < block_first_row_ || first_row >= block_first_row_ + block_row_count_) {
      block_first_row_ = first_row;
      // An odd stride keeps the columns in different cache sets.
      block_row_count_ = std::min((kFortranBlockSizeBytes / sizeof(T) / dimension) | 1, header_.row_count - first_row);
      values_.resize(block_row_count_ * dimension);
      for (std::size_t column = 0; column < dimension; ++column) {
        read_npy_values(*file_, header_, column * header_.row_count + first_row,
                        std::span(&values_[column * block_row_count_], block_row_count_));
      }
    }
    const std::size_t offset = first_row - block_first_row_;
    const std::size_t row_count = std::min(get_batch_row_count(), block_row_count_ - offset);
    begin_batch(batch, row_count);
    visit_column_tiles(dimension, row_count, [&](std::size_t column, std::size_t row, std::size_t count) {
      store_values<T>(batch, {&values_[column * block_row_count_ + offset + row], count}, row * dimension + column,
                      dimension);
    });
  }

  std::unique_ptr<InputFile> file_;
  NpyHeader header_;
  Buffer<T> values_;
  std::uint64_t block_first_row_ = 0;
  std::size_t block_row_count_ = 0;
};

}  // namespace

std::unique_ptr<RowReader> open_npy_reader(const std::filesystem::path& path, const ReaderOptions& options) {
  auto file = std::make_unique<InputFile>(path, options.is_ingested);
  const NpyHeader header = read_npy_header(*file, path);
  return open_array_reader(path, options, std::move(file), header);
}

std::unique_ptr<RowReader> open_array_reader(const std::filesystem::path& path, const ReaderOptions& options,
                                             std::unique_ptr<InputFile> file, const NpyHeader& header) {
  std::unique_ptr<RowReader> reader;
  visit_npy_type(header.type_code, [&]<typename T>(T /*value*/) {
    reader = std::make_unique<NpyReader<T>>(path, options, std::move(file), header);
  });
  return reader;
}

}  // namespace coreset
