// The handlers of the routes that read and change the catalog (docs/api.md).
#pragma once

#include "coordinator/api/api_call.h"

namespace coreset {

HttpResponse list_datasets(const Call& call);
HttpResponse get_dataset(const Call& call);
HttpResponse list_partitions(const Call& call);
HttpResponse get_site_version(const Call& call);
HttpResponse retire_site(const Call& call);

// Returns encode_report(record) with each site's partitions and files.
[[nodiscard]] Json encode_full_report(const CatalogState& state, const proto::JobRecord& record);

}  // namespace coreset
