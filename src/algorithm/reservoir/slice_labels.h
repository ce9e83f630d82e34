#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "algorithm/reservoir/slice_writer.h"
#include "kernels/nearest/exact_label_tracker.h"

// The exact labels of one slice's rows. docs/encodings.md describes the bytes.
namespace coreset {

void write_slice_labels(const SavedLabels& labels, std::uint64_t slice_checksum, const ByteSink& sink);

// Returns a view of `bytes` with first_row = 0, or nothing if they are damaged, not aligned to 8 bytes, or of another
// version or slice.
[[nodiscard]] std::optional<SavedLabels> open_slice_labels(std::string_view bytes, std::uint64_t slice_checksum,
                                                           std::size_t row_count);

// Keeps a label file for each slice of a reservoir. It may lose, damage or keep an older version of any. Thread-safe.
class LabelCache {
 public:
  struct File {
    std::string_view bytes;  // Empty if there is no file.
    std::shared_ptr<const void> owner;
  };

  virtual ~LabelCache() = default;

  [[nodiscard]] virtual File open_file(std::size_t slice_index) = 0;
  // Replaces the file with what write() gives its sink.
  virtual void store_file(std::size_t slice_index, const std::function<void(const ByteSink&)>& write) = 0;
};

}  // namespace coreset
