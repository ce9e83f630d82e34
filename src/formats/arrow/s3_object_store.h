#pragma once

#include "formats/object_store.h"

namespace coreset {

ObjectStore& get_s3_object_store();

}  // namespace coreset
