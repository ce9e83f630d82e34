// The handlers of the routes that read and change the catalog (docs/api.md).
#pragma once

#include "coordinator/routes/api_call.h"

namespace coreset {

HttpResponse list_datasets(const Call& call);
HttpResponse get_dataset(const Call& call);
HttpResponse delete_dataset(const Call& call);
HttpResponse list_partitions(const Call& call);
HttpResponse get_site_version(const Call& call);
HttpResponse retire_site(const Call& call);

// Returns encode_report(record) with the requested page of each site's partitions, and their files.
[[nodiscard]] Json encode_full_report(const Call& call, const proto::JobRecord& record);

}  // namespace coreset
