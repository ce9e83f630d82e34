#include "coordinator/results/stored_centers.h"

#include <algorithm>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "coordinator/results/stored_parts.h"
#include "coordinator/results/version1_reader.h"

namespace coreset {
namespace {

constexpr const char* kCentersKey = "centers";
constexpr const char* kRoundingOffsetsKey = "rounding-offsets";
constexpr std::uint32_t kFloat32FormatVersion = 1;
constexpr std::uint32_t kCentersFormatVersion = 2;

proto::StoredCenters encode_centers(std::span<const double> values) {
  proto::StoredCenters stored;
  stored.set_format_version(kCentersFormatVersion);
  stored.set_centers(view_bytes(values));
  return stored;
}

Float64Matrix decode_centers(const std::string& blob, std::size_t dimension) {
  const auto stored = parse_message<proto::StoredCenters>(blob);
  const bool is_float64 = stored.format_version() == kCentersFormatVersion;
  check_argument(is_float64 || stored.format_version() == kFloat32FormatVersion,
                 "cannot read the stored centers: format_version={}, expected 1 to {}; upgrade this program",
                 stored.format_version(), kCentersFormatVersion);
  check_stored_fields(dimension > 0, "dimensions");
  return parse_as_float64(stored.centers(), is_float64, dimension, "stored centers");
}

}  // namespace

void store_centers(JobContext& context, Float64MatrixView centers, proto::JobResult& result) {
  const proto::StoredCenters stored = encode_centers(centers.get_values());
  context.store_blob(kCentersKey, stored.SerializeAsString());
  if (!std::ranges::contains(result.blob_keys(), kCentersKey)) result.add_blob_keys(kCentersKey);
  result.set_has_float64_centers(!is_float32(centers));
  result.set_center_count(centers.row_count);
  result.set_digest(fmt::format("{:016x}", compute_checksum(stored.centers(), compute_checksum(result.digest()))));
}

Float64Matrix load_centers(BlobReader& blobs, const proto::JobResult& result) {
  if (!std::ranges::contains(result.blob_keys(), kCentersKey))
    return convert_matrix<double>(
        decode_version1_centers(parse_message<proto::StoredResult>(load_required_blob(blobs, kResultKey))).get_view());
  return decode_centers(load_required_blob(blobs, kCentersKey), result.dimension());
}

void store_rounding_offsets(JobContext& context, std::span<const double> offsets, proto::JobResult& result) {
  if (offsets.empty()) return;
  context.store_blob(kRoundingOffsetsKey, encode_centers(offsets).SerializeAsString());
  result.add_blob_keys(kRoundingOffsetsKey);
}

std::vector<double> load_rounding_offsets(BlobReader& blobs, std::size_t dimension) {
  const std::optional<std::string> blob = blobs.load_blob(kRoundingOffsetsKey);
  if (!blob) return {};
  const Float64Matrix offsets = decode_centers(*blob, dimension);
  check_stored_fields(offsets.get_row_count() == 1, "rounding offsets");
  return {std::from_range, offsets.get_row(0)};
}

}  // namespace coreset
