#pragma once

#include "coordinator/routes/api_call.h"

namespace coreset {

// Returns the LabelingInput of one site in a done assign job. Throws kNotFound if the site's version was revoked.
HttpResponse get_labeling_input(const Call& call);

}  // namespace coreset
