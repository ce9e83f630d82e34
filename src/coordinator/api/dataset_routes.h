// The handlers of the routes that read and change the catalog (docs/api.md).
#pragma once

#include "coordinator/api/api_call.h"

namespace coreset {

HttpResponse list_datasets(const Call& call);
HttpResponse get_dataset(const Call& call);
HttpResponse list_partitions(const Call& call);
HttpResponse get_site_version(const Call& call);
HttpResponse retire_site(const Call& call);
HttpResponse confirm_restore(const Call& call);

// A holder's calls. Their bodies are the messages of proto/catalog.proto.
HttpResponse get_holder_version(const Call& call);
HttpResponse reserve_holder_version(const Call& call);
HttpResponse record_holder_version(const Call& call);
HttpResponse accept_holder_version(const Call& call);
HttpResponse get_holder_retention(const Call& call);

// Returns encode_report(record) with each site's partitions and files.
[[nodiscard]] Json encode_full_report(Catalog& catalog, const proto::JobRecord& record);

}  // namespace coreset
