#include "codec/quantized_rows.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/random.h"
#include "codec/bit_packing.h"
#include "codec/trellis_code.h"
#include "kernels/distance_lanes.h"

namespace coreset {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::size_t kPrefixSize = sizeof(kFormatVersion) + sizeof(std::uint64_t) + 2 * sizeof(std::uint32_t);

// The packed points and the packed offsets follow.
struct RecordHeader {
  RowPrecision precision;
  std::uint8_t point_width = 0;
  std::uint8_t offset_width = 0;
};
static_assert(sizeof(RecordHeader) == 6);

RecordHeader read_header(std::string_view record) {
  RecordHeader header;
  std::memcpy(&header, record.data(), sizeof(header));
  return header;
}

bool are_finite(std::span<const std::int32_t> float_bits) {
  constexpr std::int32_t kExponentMask = 0x7f800000;
  return std::ranges::count_if(float_bits, [](std::int32_t bits) { return (~bits & kExponentMask) == 0; }) == 0;
}

}  // namespace

void check_step_exponent(std::int64_t step_exponent) {
  check_argument(
      step_exponent == kExactStepExponent || (step_exponent >= kMinStepExponent && step_exponent <= kMaxStepExponent),
      "invalid row precision: step_exponent={}, expected {} to {}, or {}", step_exponent, kMinStepExponent,
      kMaxStepExponent, kExactStepExponent);
}

std::string_view QuantizedRows::get_record(std::size_t row) const {
  const std::size_t end = row + 1 < record_starts_.size() ? record_starts_[row + 1] : records_.size();
  return {records_.data() + record_starts_[row], records_.data() + end};
}

RowPrecision QuantizedRows::get_precision(std::size_t row) const { return read_header(get_record(row)).precision; }

std::uint64_t QuantizedRows::compute_hash(std::size_t row) const {
  return mix_bits(compute_checksum(get_record(row)) ^ mix_bits(mix_bits(seed_) + dimension_));
}

void QuantizedRows::check_quantizer(std::size_t dimension, std::uint64_t seed) const {
  check_argument(record_starts_.empty() || (dimension_ == dimension && seed_ == seed),
                 "cannot use quantized rows: dimension={} and seed={}, expected {} and {}", dimension_, seed_,
                 dimension, seed);
}

void QuantizedRows::adopt_quantizer(const QuantizedRows& source) {
  if (dimension_ == 0) {
    dimension_ = source.dimension_;
    seed_ = source.seed_;
  }
  source.check_quantizer(dimension_, seed_);
}

void QuantizedRows::append_row(const QuantizedRows& source, std::size_t row) {
  adopt_quantizer(source);
  record_starts_.push_back(records_.size());
  records_.append(source.get_record(row));
}

void QuantizedRows::append_rows(const QuantizedRows& source) {
  adopt_quantizer(source);
  for (const std::size_t start : source.record_starts_) record_starts_.push_back(records_.size() + start);
  records_.append(source.records_);
}

void QuantizedRows::append_blocks(std::span<const QuantizedRows> blocks) {
  std::size_t size = records_.size();
  std::size_t row_count = get_row_count();
  for (const QuantizedRows& block : blocks) {
    size += block.records_.size();
    row_count += block.get_row_count();
  }
  records_.reserve(size);
  record_starts_.reserve(row_count);
  for (const QuantizedRows& block : blocks) append_rows(block);
}

void QuantizedRows::append_scattered_rows(std::span<const RowReference> rows) {
  constexpr std::size_t kPrefetchRowCount = 8;
  for (const RowReference& reference : rows) adopt_quantizer(*reference.source);
  std::vector<std::string_view> records(rows.size());
  std::size_t size = records_.size();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    records[index] = rows[index].source->get_record(rows[index].row);
    size += records[index].size();
  }
  records_.reserve(size);
  for (std::size_t index = 0; index < rows.size(); ++index) {
    prefetch_values<char>(records[std::min(index + kPrefetchRowCount, rows.size() - 1)]);
    record_starts_.push_back(records_.size());
    records_.append(records[index]);
  }
}

void QuantizedRows::append_integers(RowPrecision precision, std::span<const std::int32_t> points,
                                    std::span<const std::int32_t> offsets) {
  const RecordHeader header{precision, static_cast<std::uint8_t>(compute_packed_width(points)),
                            static_cast<std::uint8_t>(compute_packed_width(offsets))};
  const int max_point_width = precision.is_exact() ? 0 : kMaxPointWidth;
  check_argument(header.point_width <= max_point_width, "invalid quantized row: point_width={}, expected at most {}",
                 header.point_width, max_point_width);
  check_argument(!precision.is_exact() || are_finite(offsets), "invalid exact row: a value is NaN or infinite");
  record_starts_.push_back(records_.size());
  append_value(records_, header);
  append_packed(points, header.point_width, records_);
  append_packed(offsets, header.offset_width, records_);
}

void QuantizedRows::remove_last_row() {
  records_.resize(record_starts_.back());
  record_starts_.pop_back();
}

bool QuantizedRows::has_offsets(std::size_t row) const { return read_header(get_record(row)).offset_width != 0; }

void QuantizedRows::read_points(std::size_t row, std::span<std::int32_t> points) const {
  const std::string_view record = get_record(row);
  read_packed(record.data() + sizeof(RecordHeader), read_header(record).point_width, points);
}

void QuantizedRows::read_offsets(std::size_t row, std::span<std::int32_t> offsets) const {
  const std::string_view record = get_record(row);
  const RecordHeader header = read_header(record);
  read_packed(record.data() + sizeof(header) + get_packed_size(dimension_, header.point_width), header.offset_width,
              offsets);
}

std::string QuantizedRows::serialize() const {
  std::string bytes;
  bytes.reserve(kPrefixSize + records_.size());
  append_value(bytes, kFormatVersion);
  append_value(bytes, seed_);
  append_value(bytes, static_cast<std::uint32_t>(dimension_));
  append_value(bytes, static_cast<std::uint32_t>(get_row_count()));
  bytes.append(records_);
  return bytes;
}

QuantizedRows QuantizedRows::parse(std::string_view bytes, std::size_t dimension) {
  ByteReader reader(bytes, "quantized rows");
  const auto version = reader.read_value<std::uint8_t>();
  check_argument(version == kFormatVersion, "cannot decode quantized rows: format_version={}, expected {}", version,
                 kFormatVersion);
  QuantizedRows rows(dimension, reader.read_value<std::uint64_t>());
  const auto stored_dimension = reader.read_value<std::uint32_t>();
  const auto row_count = reader.read_value<std::uint32_t>();
  check_argument(row_count == 0 || stored_dimension == dimension,
                 "cannot decode quantized rows: dimension={}, expected {}", stored_dimension, dimension);
  rows.records_.reserve(reader.get_remaining_size());
  std::vector<std::int32_t> integers(kTrellisMemory + 2 * dimension);
  const auto points = std::span(integers).subspan(kTrellisMemory, dimension);
  for (std::size_t row = 0; row < row_count; ++row) {
    const auto [precision, point_width, offset_width] = reader.read_value<RecordHeader>();
    check_step_exponent(precision.step_exponent);
    const auto offsets = std::span(integers).last(offset_width == 0 ? 0 : dimension);
    read_packed(reader.read_bytes(get_packed_size(dimension, point_width)).begin(), point_width, points);
    read_packed(reader.read_bytes(get_packed_size(dimension, offset_width)).begin(), offset_width, offsets);
    std::int32_t syndrome = 0;
    for (const std::int32_t& point : points) {
      syndrome |= (point & 1) ^ predict_parity([&](int lag) { return (&point)[-lag]; });
    }
    check_argument(syndrome == 0, "cannot decode quantized rows: row={} is not a trellis path", row);
    rows.append_integers(precision, points, offsets);  // Repacks, so that equal rows have equal hashes.
  }
  reader.check_end();
  return rows;
}

std::size_t QuantizedRows::get_max_serialized_size(std::size_t row_count, std::size_t dimension) {
  return kPrefixSize + row_count * (sizeof(RecordHeader) + get_packed_size(dimension, kMaxPointWidth) +
                                    get_packed_size(dimension, 32));
}

}  // namespace coreset
