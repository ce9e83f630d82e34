#pragma once

#include "storage/store/segment_store.h"

namespace coreset {

// Reads each object of reply.checksum_requests, and sends its checksums. Skips an unreadable one, which the next reply
// requests again. May rebuild indexes. See catalog/commands/imported_checksums.h.
void report_imported_checksums(const StoreContext& context, const proto::CatalogReply& reply, CatalogClient& catalog);

}  // namespace coreset
