#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "algorithm/reservoir/reservoir.h"
#include "algorithm/reservoir/slice_format.h"

namespace coreset {

// Appends bytes to a file or a string.
using ByteSink = std::function<void(std::string_view bytes)>;

// Encodes the reservoir rows of one slice. The bytes are a pure function of the calls. Not thread-safe, and unusable
// after a call has thrown.
class SliceWriter {
 public:
  // `key` names the slice and its plan, including `anchors`, which outlive the writer.
  SliceWriter(std::string_view key, MatrixView anchors, ByteSink sink);

  // Appends `rows` in stable order of their anchor labels. Ignores their anchor_costs and slice_offsets. A row is
  // stored as an int8 residual from its anchor, whose error joins its noise cost, unless that would more than double
  // the noise cost. Parallel. Throws kInvalidArgument if a column has another size than `rows.points`, or a label is no
  // anchor.
  void append_rows(const Reservoir& rows);

  // Ends the slice. `totals` is any summary of it, such as its cell totals.
  void finish_slice(std::string_view totals);

 private:
  void append_bytes(std::string_view bytes);

  std::uint64_t key_checksum_;
  MatrixView anchors_;
  ByteSink sink_;
  std::vector<SliceBlockEntry> blocks_;
  std::string page_;  // The bytes that the sink has yet to get.
};

}  // namespace coreset
