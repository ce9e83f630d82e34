#include "sample_index/index_format.h"

#include "base/bytes.h"

namespace coreset {
namespace {

void append_moments(std::string& bytes, const ColumnMoments& moments) {
  append_value(bytes, moments.weight);
  bytes += view_bytes(moments.means);
  bytes += view_bytes(moments.scatters);
}

ColumnMoments read_moments(ByteReader& reader, std::size_t dimension) {
  const auto weight = reader.read_value<double>();
  if (weight == 0) return {};
  return {weight, reader.read_vector<double>(dimension), reader.read_vector<double>(dimension)};
}

void append_varint(std::string& bytes, std::size_t value) {
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  bytes += static_cast<char>(value);
}

std::uint32_t read_varint(ByteReader& reader) {
  std::uint32_t value = 0;
  for (int shift = 0; shift < 32; shift += 7) {
    const std::uint32_t byte = reader.read_value<std::uint8_t>();
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

}  // namespace

std::string encode_summary(const SegmentSummary& summary) {
  std::string bytes;
  append_value(bytes, summary.header);
  append_moments(bytes, summary.inliers);
  append_moments(bytes, summary.outliers);
  bytes += view_bytes(summary.block_priorities);
  return bytes;
}

SegmentSummary decode_summary(std::string_view bytes) {
  constexpr std::string_view kDescription = "a segment summary";
  ByteReader reader(bytes, kDescription);
  SegmentSummary summary{.header = reader.read_value<SummaryHeader>()};
  const SummaryHeader& header = summary.header;
  const auto record_type = static_cast<std::uint32_t>(header.record_type);
  check_argument(is_value_type(record_type) && header.format_version == get_index_format_version(header.record_type),
                 "cannot decode {}: format_version={} and record_type={}, expected {} with float32 or {}", kDescription,
                 header.format_version, record_type, kIndexFormatVersion, kNarrowIndexFormatVersion);
  check_argument(header.row_table_size_bytes >= get_priority_code_count(header),
                 "cannot decode {}: row_table_size_bytes={}, expected at least {}", kDescription,
                 header.row_table_size_bytes, get_priority_code_count(header));
  summary.inliers = read_moments(reader, header.dimension);
  summary.outliers = read_moments(reader, header.dimension);
  const std::size_t block_size = get_block_record_count(header.dimension);
  summary.block_priorities = reader.read_vector<float>((header.prefix_count + block_size - 1) / block_size);
  reader.check_end();
  return summary;
}

void append_occurrences(std::string& row_table, std::span<const std::uint32_t> occurrences) {
  std::size_t previous_row = 0;
  for (std::size_t row = 0; row < occurrences.size(); ++row) {
    if (occurrences[row] == 0) continue;
    append_varint(row_table, row - previous_row);
    append_varint(row_table, occurrences[row]);
    previous_row = row;
  }
}

Buffer<std::uint32_t> decode_occurrences(std::string_view bytes, std::size_t row_count) {
  Buffer<std::uint32_t> occurrences(row_count, 0);
  ByteReader reader(bytes, "occurrence numbers");
  for (std::size_t row = 0; reader.get_remaining_size() > 0;) {
    row += read_varint(reader);
    check_argument(row < row_count, "cannot decode occurrence numbers: row_index={}, expected below {}", row,
                   row_count);
    occurrences[row] = read_varint(reader);
  }
  return occurrences;
}

}  // namespace coreset
