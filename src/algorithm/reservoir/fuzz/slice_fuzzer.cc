#include <array>
#include <atomic>
#include <cstring>

#include "algorithm/reservoir/slice_labels.h"
#include "algorithm/reservoir/test_slices.h"
#include "base/bytes.h"
#include "base/fuzz_input.h"

namespace coreset {
namespace {

constexpr std::string_view kKey = "key";

struct Message {
  Matrix anchors;
  std::string slice;
  std::string labels;
  std::size_t row_count;
};

Message make_message(std::uint32_t row_count, std::size_t dimension) {
  RandomStream random{row_count};
  Message message{.anchors = draw_test_anchors(4, dimension, random), .row_count = row_count};
  const Reservoir rows = draw_test_rows(message.anchors, row_count, random);
  message.slice = write_test_slice(kKey, message.anchors, rows);
  ExactLabelTracker tracker(rows.points);
  tracker.assign(message.anchors);
  write_slice_labels(tracker.get_saved_labels(0, row_count), 0,
                     [&](std::string_view bytes) { message.labels.append(bytes); });
  return message;
}

// Makes the checksums of an edited slice valid, so that the edits reach its other checks.
void repair_checksums(const Message& message, std::string& bytes) {
  if (bytes.size() != message.slice.size()) return;
  const std::vector blocks = open_slice(kKey, message.anchors, message.slice, nullptr).value().blocks;
  std::size_t entries_offset = 0;
  for (const EncodedSlice::Block& block : blocks) entries_offset += block.bytes.size();
  for (std::size_t index = 0, offset = 0; index < blocks.size(); ++index) {
    char* entry_bytes = &bytes[entries_offset + index * sizeof(SliceBlockEntry)];
    auto entry = ByteReader({entry_bytes, sizeof(SliceBlockEntry)}, "an entry").read_value<SliceBlockEntry>();
    const SliceBlockLayout layout(entry, message.anchors.get_dimension());
    const std::string_view block = std::string_view(bytes).substr(offset, layout.end);
    entry.column_checksum = compute_checksum(block.substr(0, layout.rows));
    entry.row_checksum = compute_checksum(block.substr(std::min(layout.rows, block.size())));
    std::memcpy(entry_bytes, &entry, sizeof(entry));
    offset += block.size();
  }
  bytes.resize(bytes.size() - sizeof(SliceFooter::checksum));
  append_value(bytes, compute_checksum(std::string_view(bytes).substr(entries_offset), compute_checksum(kKey)));
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::array messages{make_message(0, 3), make_message(7, 33), make_message(1030, 2)};
  const Message& message = messages[input.message_index % messages.size()];
  const std::string labels = input.mutate_message(message.labels);
  check_invariant(open_slice_labels(labels, 0, message.row_count).has_value() == (labels == message.labels));
  std::string bytes = input.mutate_message(message.slice);
  check_invariant(open_slice(kKey, message.anchors, bytes, nullptr).has_value() == (bytes == message.slice));
  repair_checksums(message, bytes);
  if (const std::optional<EncodedSlice> slice = open_slice(kKey, message.anchors, bytes, nullptr)) {
    std::atomic<bool> is_damaged = false;
    const Reservoir reservoir = open_reservoir({&*slice, 1}, message.anchors, [&] { is_damaged = true; });
    try {
      check_invariant(read_all_rows(reservoir.points).get_row_count() == slice->row_count);
    } catch (const Error&) {
      check_invariant(is_damaged);
    }
  }
  return 0;
}
