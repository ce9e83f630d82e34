#include "coordinator/results/stored_centers.h"

#include <algorithm>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "coordinator/results/stored_parts.h"
#include "migration/version1/version1_reader.h"

namespace coreset {
namespace {

constexpr const char* kCentersKey = "centers";
constexpr std::uint32_t kFloat32FormatVersion = 1;
// From format 3 on, a reader must apply the origin of the job's record.
constexpr std::uint32_t kCentersFormatVersion = 4;

}  // namespace

proto::StoredCenters encode_stored_centers(Float64MatrixView centers) {
  proto::StoredCenters stored;
  stored.set_format_version(kCentersFormatVersion);
  stored.set_is_float32(is_float32(centers));
  if (stored.is_float32()) {
    stored.set_centers(view_bytes(convert_matrix<float>(centers).get_view().get_values()));
  } else {
    stored.set_centers(view_bytes(centers.get_values()));
  }
  return stored;
}

void store_centers(JobContext& context, Float64MatrixView centers, proto::JobResult& result,
                   std::map<std::string, std::string_view> other_blobs) {
  const proto::StoredCenters stored = encode_stored_centers(centers);
  const std::string serialized = stored.SerializeAsString();
  other_blobs[kCentersKey] = serialized;
  context.store_blobs(other_blobs);
  result.add_blob_keys(kCentersKey);
  result.set_has_float64_centers(!stored.is_float32());
  result.set_center_count(centers.row_count);
  result.set_digest(fmt::format("{:016x}", compute_checksum(stored.centers(), compute_checksum(result.digest()))));
}

Float64Matrix load_centers(BlobReader& blobs, const proto::JobResult& result) {
  if (!std::ranges::contains(result.blob_keys(), kCentersKey))
    return convert_matrix<double>(
        decode_version1_centers(parse_message<proto::StoredResult>(load_required_blob(blobs, kResultKey))).get_view());
  return decode_stored_centers(parse_message<proto::StoredCenters>(load_required_blob(blobs, kCentersKey)),
                               result.dimension());
}

Float64Matrix decode_stored_centers(const proto::StoredCenters& stored, std::size_t dimension) {
  const bool is_float64 = stored.format_version() > kFloat32FormatVersion && !stored.is_float32();
  check_argument(stored.format_version() >= kFloat32FormatVersion && stored.format_version() <= kCentersFormatVersion,
                 "cannot read the stored centers: format_version={}, expected 1 to {}; upgrade this program",
                 stored.format_version(), kCentersFormatVersion);
  check_stored_fields(dimension > 0, "dimensions");
  return parse_as_float64(stored.centers(), is_float64, dimension, "stored centers");
}

}  // namespace coreset
