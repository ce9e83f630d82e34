// The handlers of the routes of operations (docs/api.md).
#pragma once

#include "coordinator/routes/api_call.h"

namespace coreset {

HttpResponse submit_ingest_operation(const Call& call);
HttpResponse submit_drop_operation(const Call& call);
HttpResponse submit_export_operation(const Call& call);
HttpResponse list_operations(const Call& call);
HttpResponse get_operation(const Call& call);
// Throws kConflict unless the operation still waits for the site's result.
HttpResponse confirm_running_site(const Call& call);
HttpResponse complete_site_export(const Call& call);
HttpResponse cancel_operation(const Call& call);

}  // namespace coreset
