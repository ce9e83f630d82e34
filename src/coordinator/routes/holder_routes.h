// The handlers of a holder's calls to the catalog (docs/api.md).
#pragma once

#include "coordinator/routes/api_call.h"

namespace coreset {

// The bodies are the messages of proto/catalog_request.proto.
HttpResponse handle_catalog_request(const Call& call);
// The bodies are those of proto/holder_import.proto.
HttpResponse handle_holder_import(const Call& call);
HttpResponse list_holder_datasets(const Call& call);
HttpResponse list_site_versions(const Call& call);

}  // namespace coreset
