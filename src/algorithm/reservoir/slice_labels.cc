#include "algorithm/reservoir/slice_labels.h"

#include <array>

#include "base/bytes.h"
#include "base/hash.h"

namespace coreset {
namespace {

constexpr std::uint32_t kVersion = 1;

struct Header {
  std::uint32_t version;
  std::uint32_t center_count;
  std::uint64_t checksum;
};

std::array<std::string_view, 4> list_arrays(const SavedLabels& labels) {
  return {view_bytes(labels.center_checksums), view_bytes(labels.labels), view_bytes(labels.costs),
          view_bytes(labels.other_costs)};
}

std::uint64_t compute_file_checksum(const SavedLabels& labels, std::uint64_t checksum) {
  for (const std::string_view array : list_arrays(labels)) checksum = compute_checksum(array, checksum);
  return checksum;
}

template <typename T>
std::span<const T> view_array(ByteReader& reader, std::size_t count) {
  return {reinterpret_cast<const T*>(reader.read_bytes(count, sizeof(T)).data()), count};
}

}  // namespace

void write_slice_labels(const SavedLabels& labels, std::uint64_t slice_checksum, const ByteSink& sink) {
  sink(view_bytes(std::array{Header{kVersion, static_cast<std::uint32_t>(labels.center_checksums.size()),
                                    compute_file_checksum(labels, slice_checksum)}}));
  for (const std::string_view array : list_arrays(labels)) sink(array);
}

std::optional<SavedLabels> open_slice_labels(std::string_view bytes, std::uint64_t slice_checksum,
                                             std::size_t row_count) {
  if (bytes.size() < sizeof(Header) || reinterpret_cast<std::uintptr_t>(bytes.data()) % alignof(Header) != 0)
    return std::nullopt;
  ByteReader reader(bytes, "a label file");
  const auto header = reader.read_value<Header>();
  constexpr std::size_t kRowSizeBytes = sizeof(std::uint32_t) + 2 * sizeof(float);
  if (header.version != kVersion ||
      reader.get_remaining_size() != header.center_count * sizeof(std::uint64_t) + row_count * kRowSizeBytes)
    return std::nullopt;
  const SavedLabels labels{.center_checksums = view_array<std::uint64_t>(reader, header.center_count),
                           .labels = view_array<std::uint32_t>(reader, row_count),
                           .costs = view_array<float>(reader, row_count),
                           .other_costs = view_array<float>(reader, row_count)};
  if (compute_file_checksum(labels, slice_checksum) != header.checksum) return std::nullopt;
  return labels;
}

}  // namespace coreset
