#include "formats/object_store.h"

#include "base/error.h"

namespace coreset {
namespace {

ObjectStore& (*object_store_provider)() = nullptr;

}  // namespace

void set_object_store_provider(ObjectStore& (*provider)()) { object_store_provider = provider; }

ObjectStore& get_object_store() {
  check_argument(object_store_provider != nullptr, "this program cannot read an s3:// URI");
  return object_store_provider();
}

}  // namespace coreset
