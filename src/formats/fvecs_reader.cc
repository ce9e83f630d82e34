#include "formats/fvecs_reader.h"

#include <bit>

#include "formats/input_file.h"
#include "formats/validating_reader.h"

namespace coreset {
namespace {

class FvecsReader final : public ValidatingReader {
 public:
  FvecsReader(const std::filesystem::path& path, const ReaderOptions& options)
      : ValidatingReader(path, options), file_(path) {
    if (file_.get_size_bytes() > 0) set_columns(file_.read_value<std::uint32_t>(0));
  }

  [[nodiscard]] std::optional<FlatLayout> get_flat_layout() const override {
    if (get_dimension() == 0 || get_options().skip_invalid_rows) return std::nullopt;
    return FlatLayout{get_path(), sizeof(std::uint32_t), get_stride_bytes(),
                      file_.get_size_bytes() / get_stride_bytes()};
  }

 private:
  [[nodiscard]] std::uint64_t get_stride_bytes() const { return (get_dimension() + 1) * sizeof(float); }

  bool decode_batch(RowBatch& batch) override {
    const std::uint64_t first_row = get_next_row_index();
    const std::uint64_t offset = first_row * get_stride_bytes();
    const std::uint64_t remaining_size = file_.get_size_bytes() - offset;
    if (remaining_size == 0) return false;
    const std::size_t row_count = std::min(get_batch_row_count(), remaining_size / get_stride_bytes());
    if (row_count == 0) {
      check_dimension(first_row, file_.read_value<std::uint32_t>(offset));
      refuse_file("the file is truncated: row {} has size_bytes={}, expected {}", first_row, remaining_size,
                  get_stride_bytes());
    }
    const std::size_t dimension = get_dimension();
    words_.resize(row_count * (dimension + 1));
    file_.read_bytes(offset, std::as_writable_bytes(std::span(words_)));
    begin_batch(batch, row_count);
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::span<const float> words(&words_[row * (dimension + 1)], dimension + 1);
      check_dimension(first_row + row, std::bit_cast<std::uint32_t>(words[0]));
      store_values(batch, words.subspan(1), row * dimension);
    }
    return true;
  }

  // Such a row cannot be skipped: it is indistinguishable from damage, after which row boundaries are unknown.
  void check_dimension(std::uint64_t row_index, std::uint32_t dimension) const {
    if (dimension == get_dimension()) return;
    refuse_file("row {} has dimension={}, expected {} as in row 0", row_index, dimension, get_dimension());
  }

  InputFile file_;
  Buffer<float> words_;
};

}  // namespace

std::unique_ptr<RowReader> open_fvecs_reader(const std::filesystem::path& path, const ReaderOptions& options) {
  return std::make_unique<FvecsReader>(path, options);
}

}  // namespace coreset
