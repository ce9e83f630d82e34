#include "storage/store/imported_checksums.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/row_checksum.h"
#include "storage/partitions/snapshot.h"

namespace coreset {
namespace {

// The object has the partition's rows in their order, but perhaps from other files than those of `checksums`.
void compute_checksums(const StoreContext& context, proto::ObjectChecksums& checksums) {
  const proto::ObjectHeader header = read_object_header(context.directory, checksums.object_id());
  const Snapshot snapshot(context, {}, header.schema(), {&header.entry()});
  const std::unique_ptr<RowReader> reader = snapshot.open_reader();
  RowBatch batch;
  std::size_t row = 0;
  for (proto::PartitionFile& file : *checksums.mutable_files()) {
    RowSetHash hash;
    for (std::uint64_t file_row = 0; file_row < file.row_count(); ++file_row, ++row) {
      for (; row == batch.rows.get_row_count(); row = 0) {
        check_argument(reader->read_batch(batch), "it has fewer rows than its partition");
      }
      const std::uint64_t checksum = compute_checksum(batch.rows.get_row(row));
      hash.add_row(checksum, checksum, batch, row);
    }
    file.set_float32_set_checksum(hash.float32_lane);
    file.set_feature_set_checksum(hash.feature_lane);
  }
  // The reader has verified the rows only at its end.
  while (reader->read_batch(batch)) continue;
}

}  // namespace

void report_imported_checksums(const StoreContext& context, const proto::CatalogReply& reply, CatalogClient& catalog) {
  for (const proto::ObjectChecksums& requested : reply.checksum_requests()) {
    proto::CatalogRequest request;
    try {
      compute_checksums(context, *request.mutable_checksums() = requested);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kCancelled) throw;
      spdlog::debug("cannot yet compute the checksums of object_id={:016x}: {}", requested.object_id(), error.what());
      continue;
    }
    catalog.send_request(request);
  }
}

}  // namespace coreset
