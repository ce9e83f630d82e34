#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "base/guarded.h"
#include "proto/copy.pb.h"
#include "storage/store/scrubber.h"
#include "storage/store/segment_store.h"

namespace coreset {

// A node's side of the transfers that its relays drive (docs/copies.md). Thread-safe.
class CopyHandler {
 public:
  // The arguments must outlive the object. `scrubber` may be null.
  CopyHandler(const SegmentStore& store, Runtime& runtime, CatalogClientFactory open_catalog, Scrubber* scrubber)
      : store_(store), runtime_(runtime), open_catalog_(std::move(open_catalog)), scrubber_(scrubber) {}

  // A transfer ends with its last step, and with any failure.
  [[nodiscard]] proto::CopyReply handle_request(const proto::CopyRequest& request);
  // Ends the transfers whose relay has stopped calling.
  void expire_transfers();

 private:
  struct Transfer;

  std::shared_ptr<Transfer> take_transfer(const proto::CopyRequest& request);
  proto::CopyReply read_chunk(Transfer& transfer);

  const SegmentStore& store_;
  Runtime& runtime_;
  CatalogClientFactory open_catalog_;
  Scrubber* scrubber_;
  // By transfer_id. A call removes its transfer while it runs.
  Guarded<std::map<std::uint64_t, std::shared_ptr<Transfer>>> transfers_;
};

}  // namespace coreset
