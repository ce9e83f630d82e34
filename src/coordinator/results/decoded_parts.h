#pragma once

#include <cstddef>
#include <future>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "algorithm/coreset/part_searches.h"
#include "algorithm/coreset/sample_assembly.h"
#include "base/guarded.h"
#include "base/runtime.h"
#include "coordinator/results/stored_parts.h"

namespace coreset {

template <typename Rows>
struct DecodedPart {
  Rows rows;
  // Of the blob, and of its reused rows.
  proto::Reuse size;
  proto::Reuse reused_size;
};

// Both throw kDataLoss or kInvalidArgument if the blob with `key` is missing or damaged.
DecodedPart<PartRows> load_part(BlobReader& blobs, const std::string& key, const PartCodec& codec);
// Decodes no values. The attributes are in the order of the decoded rows.
DecodedPart<RowAttributes> load_part_attributes(BlobReader& blobs, const std::string& key, const PartCodec& codec);

// The headers of a running job, and the parts that its samples have read and share, by key. No result depends on what
// it holds. Thread-safe.
class DecodedParts {
 public:
  explicit DecodedParts(Runtime& runtime) : runtime_(runtime) {}
  ~DecodedParts() { clear_parts(); }

  // Starts to decode the headers of `source`, which must outlive the object, and to decode and search the parts that
  // a warm start reads. May be called once.
  void start_prefetch(const SourceJob& source);

  // `header` is the blob with `key`.
  [[nodiscard]] std::shared_ptr<const PartCodec> decode_header(const std::string& key, const std::string& header);
  // Throws as load_part, unless it has the part.
  [[nodiscard]] std::shared_ptr<const DecodedPart<CompactPart>> read_part(
      BlobReader& blobs, const std::string& key, const std::shared_ptr<const PartCodec>& codec);
  // See PartSearches.
  [[nodiscard]] SearchResult search_sample(std::span<const SampledPart> parts, RowView rows,
                                           Float64MatrixView centers) {
    return searches_.lock()->search_sample(parts, rows, centers);
  }
  // Frees the searches' index.
  void clear_searches() { *searches_.lock() = {}; }
  // Ends the prefetch, and frees everything. Not thread-safe.
  void clear_parts();

 private:
  // Locked while its value is decoded.
  template <typename T>
  using Slot = std::shared_ptr<Guarded<std::shared_ptr<const T>>>;

  struct State {
    std::map<std::string, Slot<PartCodec>> codecs;
    std::map<std::string, Slot<DecodedPart<CompactPart>>> parts;
  };

  void prefetch_parts(const SourceJob& source);

  Runtime& runtime_;
  Guarded<State> state_;
  Guarded<PartSearches> searches_;
  std::stop_source stop_source_;
  std::shared_future<void> prefetch_task_;
};

}  // namespace coreset
