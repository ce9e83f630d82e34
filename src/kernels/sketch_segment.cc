#include "kernels/sketch_segment.h"

#include <cstring>

#include "base/error.h"

namespace coreset {

void SketchSegmentBuilder::add_rows(MatrixView rows) {
  const std::size_t first = sketches_.size();
  check_argument(rows.row_count <= kMaxSegmentRowCount - first,
                 "cannot add rows to sketch segment: row_count={}, expected at most {}", first + rows.row_count,
                 kMaxSegmentRowCount);
  sketches_.resize(first + rows.row_count);
  projection_->project_rows(rows, std::span(sketches_).subspan(first));
}

Buffer<char> SketchSegmentBuilder::finish() {
  const std::array<std::uint64_t, 8> header = {1, sketches_.size()};
  Buffer<char> bytes(sizeof(header) + sketches_.size() * sizeof(Sketch));
  std::memcpy(bytes.data(), header.data(), sizeof(header));
  std::ranges::copy(sketches_, reinterpret_cast<Sketch*>(bytes.data() + sizeof(header)));
  sketches_ = Buffer<Sketch>();
  return bytes;
}

SketchSegment::SketchSegment(std::string_view bytes) {
  std::array<std::uint64_t, 8> header{};
  bytes.copy(reinterpret_cast<char*>(header.data()), sizeof(header));
  if (header[0] != 1 || header[1] > kMaxSegmentRowCount ||
      bytes.size() != sizeof(header) + header[1] * sizeof(Sketch)) {
    throw Error(ErrorCode::kDataLoss, "cannot open sketch segment: version={}, row_count={}, size_bytes={}", header[0],
                header[1], bytes.size());
  }
  row_count_ = header[1];
  sketches_ = reinterpret_cast<const Sketch*>(bytes.data() + sizeof(header));
}

}  // namespace coreset
