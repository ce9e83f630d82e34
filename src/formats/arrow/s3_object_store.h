#pragma once

#include "formats/object_store.h"

namespace coreset {

// A provider for set_object_store_provider.
ObjectStore& get_s3_object_store();

}  // namespace coreset
