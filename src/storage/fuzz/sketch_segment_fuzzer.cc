// Resizes a valid sketch segment and overwrites bytes of it, as the input directs, then assigns its rows to seeds.
#include <cstdlib>

#include "base/bytes.h"
#include "base/error.h"
#include "base/parallel.h"
#include "base/random.h"
#include "kernels/sketch/cell_assignment.h"
#include "kernels/sketch/sketch_segment.h"

namespace coreset {
namespace {

// Includes sketches that are stored in float32 and in float64.
Buffer<char> make_valid_segment() {
  RandomStream random{1};
  std::vector<Sketch> sketches(80);
  for (std::size_t row = 0; row < sketches.size(); ++row) {
    for (double& value : sketches[row])
      value = row % 2 == 0 ? static_cast<float>(random.draw_normal()) : 1e50 * random.draw_normal();
  }
  return build_sketch_segment(sketches, kSketchDimension);
}

void read_segment(std::string_view input) {
  static const Buffer<char> kValidBytes = make_valid_segment();
  ByteReader reader(input, "input");
  Buffer<char> bytes((kValidBytes.size() + reader.read_value<std::uint16_t>()) % (2 * kValidBytes.size()), 0);
  std::copy_n(kValidBytes.begin(), std::min(bytes.size(), kValidBytes.size()), bytes.begin());
  while (!bytes.empty() && reader.get_remaining_size() >= 3) {
    const std::size_t offset = reader.read_value<std::uint16_t>() % bytes.size();
    bytes[offset] = reader.read_value<char>();
  }

  const SketchSegment segment(view_bytes(bytes));
  Buffer<char> state(CellAssignment::get_state_size_bytes(segment.get_row_count()));
  CellAssignment assignment({segment}, state, 1e-70);
  const std::array<Sketch, 3> seeds{Sketch{}, Sketch{1, 2}, Sketch{1e50}};
  assignment.add_seeds(std::span(seeds).first(1));
  assignment.add_seeds(std::span(seeds).subspan(1));
  for (std::size_t position = 0; position < segment.get_row_count(); ++position) {
    std::ignore = assignment.get_sketch(position);
    std::ignore = assignment.get_row_index(position);
    std::ignore = assignment.get_rounding_cost(position);
  }
  if (assignment.draw_position(0.5) >= segment.get_row_count()) std::abort();
}

}  // namespace
}  // namespace coreset

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  coreset::set_thread_count(1);
  try {
    coreset::read_segment(coreset::view_bytes(std::span(data, size)));
  } catch (const coreset::Error&) {
    return 0;
  }
  return 0;
}
