#pragma once

#include <string>
#include <vector>

#include "base/shared_bytes.h"
#include "proto/catalog_log.pb.h"

namespace coreset {

// What the catalog stores in one entry of the log, to which all of it is opaque.
struct LogPayload {
  std::string bytes;
  // Not empty. They stay until a later entry removes them, and are then null.
  std::vector<SharedBytes> attachments;
  // Of earlier entries. Every replica deletes them once this entry has committed. A replay omits this list.
  std::vector<proto::AttachmentId> removed_attachments;
};

}  // namespace coreset
