#include "cli/coreset/export_order.h"

#include <sstream>
#include <string>

#include "base/error.h"
#include "formats/arrow/input_checks.h"

namespace coreset {
namespace {

constexpr const char* kMetadataKey = "coreset.export_order";

}  // namespace

ExportOrder::ExportOrder(CatalogClient& catalog, std::uint64_t operation_index)
    : catalog_(catalog),
      watermark_(catalog.send_request({}).position()),
      rank_(operation_index > 0 ? 2 * operation_index : 2 * watermark_.index() + 1) {}

ParquetMetadata ExportOrder::encode_metadata() const {
  return {{kMetadataKey, fmt::format("{} {} {}", rank_, watermark_.index(), watermark_.hash())}};
}

bool ExportOrder::has_later_export(const std::filesystem::path& path) const {
  std::uint64_t rank = 0;
  std::uint64_t index = 0;
  std::uint64_t hash = 0;
  std::istringstream fields(find_parquet_metadata(path, kMetadataKey).value_or(""));
  if (!(fields >> rank >> index >> hash) || rank <= rank_) return false;
  proto::CatalogRequest request;
  request.mutable_listing()->mutable_watermark()->set_index(index);
  request.mutable_listing()->mutable_watermark()->set_hash(hash);
  try {
    catalog_.send_request(request);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    return false;
  }
}

}  // namespace coreset
