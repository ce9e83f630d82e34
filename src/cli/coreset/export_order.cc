#include "cli/coreset/export_order.h"

#include <chrono>
#include <sstream>
#include <string>
#include <utility>

#include "base/error.h"
#include "formats/arrow/input_checks.h"

namespace coreset {
namespace {

constexpr const char* kMetadataKey = "coreset.export_order";

}  // namespace

ExportOrder::ExportOrder(CatalogClient& catalog, std::uint64_t operation_index, std::filesystem::path output_path)
    : catalog_(catalog),
      watermark_(catalog.send_request({}).position()),
      rank_(operation_index > 0 ? 2 * operation_index : 2 * watermark_.index() + 1),
      output_path_(std::move(output_path)) {
  if (operation_index > 0) return;
  initial_metadata_ = find_parquet_metadata(output_path_, kMetadataKey);
  start_unix_ns_ = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

ParquetMetadata ExportOrder::encode_metadata() const {
  return {{kMetadataKey, fmt::format("{} {} {} {}", rank_, watermark_.index(), watermark_.hash(), start_unix_ns_)}};
}

bool ExportOrder::has_later_export() const {
  std::uint64_t rank = 0;
  std::uint64_t index = 0;
  std::uint64_t hash = 0;
  std::int64_t start_unix_ns = 0;
  const std::optional<std::string> metadata = find_parquet_metadata(output_path_, kMetadataKey);
  std::istringstream fields(metadata.value_or(""));
  if (!(fields >> rank >> index >> hash >> start_unix_ns) || rank < rank_) return false;
  if (rank == rank_ && (start_unix_ns <= start_unix_ns_ || metadata == initial_metadata_)) return false;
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
