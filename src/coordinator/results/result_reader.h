#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "base/matrix.h"
#include "coordinator/relay_client/job_context.h"

namespace coreset {

// Decodes the stored result of a done job. Thread-safe. Throws kDataLoss if a blob is missing or damaged.
class ResultReader {
 public:
  // `blobs` must outlive the reader.
  explicit ResultReader(BlobReader& blobs);
  ~ResultReader();

  // The job's own centers, from load_centers(), can differ from these.
  [[nodiscard]] MatrixView get_centers() const;
  // One weight per coreset row.
  [[nodiscard]] std::span<const double> get_weights() const;

  // The coreset's rows are the concatenation of its parts, each of which has at most about 64 MiB.
  [[nodiscard]] std::size_t get_part_count() const;
  [[nodiscard]] Matrix decode_part(std::size_t part_index) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
