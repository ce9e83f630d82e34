#pragma once

#include <cstdint>
#include <set>

#include "base/error.h"
#include "storage/store/segment_store.h"

namespace coreset {

// Returns whether a failed read of an object shows damage. An unavailable disk does, and an unavailable object store
// does not.
[[nodiscard]] bool indicates_damage(const Error& error, bool reads_object_store);

// Checks the objects' files as a job does before it reads rows. Omits those that are superseded or known to be damaged.
// Throws only kCancelled.
[[nodiscard]] std::set<std::uint64_t> list_objects_with_lost_files(
    const StoreContext& context, const google::protobuf::RepeatedPtrField<proto::LiveObject>& live_objects);

}  // namespace coreset
