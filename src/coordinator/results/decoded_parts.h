#pragma once

#include <cstddef>
#include <future>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "base/guarded.h"
#include "base/runtime.h"
#include "coordinator/results/stored_parts.h"

namespace coreset {

struct DecodedPart {
  PartRows rows;
  // Of the blob, and of its reused rows.
  proto::Reuse size;
  proto::Reuse reused_size;
};

// The headers and parts that a running job has decoded, by key. After start_prefetch, it keeps the parts that samples
// read, up to a fixed size, so that each row is usually decoded once. No result depends on what it holds. Thread-safe.
class DecodedParts {
 public:
  explicit DecodedParts(Runtime& runtime) : runtime_(runtime) {}
  ~DecodedParts() { clear_parts(); }

  // Starts to decode the headers and first parts of `source`, which must outlive the object. May be called once.
  void start_prefetch(const SourceJob& source);

  // `header` is the blob with `key`.
  [[nodiscard]] std::shared_ptr<const PartCodec> decode_header(const std::string& key, const std::string& header);
  // Throws kDataLoss or kInvalidArgument if it lacks the part, and the blob is missing or damaged.
  [[nodiscard]] std::shared_ptr<const DecodedPart> read_part(BlobReader& blobs, const std::string& key,
                                                             const PartCodec& codec, const PartRange& range);
  // Ends the prefetch, frees everything, and keeps no further part. Not thread-safe.
  void clear_parts();

 private:
  // Locked while its value is decoded.
  template <typename T>
  using Slot = std::shared_ptr<Guarded<std::shared_ptr<const T>>>;

  struct State {
    std::map<std::string, Slot<PartCodec>> codecs;
    std::map<std::string, Slot<DecodedPart>> parts;
    std::ptrdiff_t free_bytes = 0;
  };

  void prefetch_parts(BlobReader& blobs);

  Runtime& runtime_;
  Guarded<State> state_;
  std::stop_source stop_source_;
  std::shared_future<void> prefetch_task_;
};

}  // namespace coreset
