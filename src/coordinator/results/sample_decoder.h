#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "codec/residual_codec.h"
#include "coordinator/relay_client/job_context.h"
#include "proto/result.pb.h"

namespace coreset {

// Throws kDataLoss if `key` is missing.
std::string load_required_blob(BlobReader& blobs, const std::string& key);

struct DecodedBlock {
  DecodedRows rows;
  bool is_priority = false;
};
// A part's rows are the concatenation of its blocks.
using DecodedPart = std::vector<DecodedBlock>;

// Decodes the stored parts of one region's sample. Thread-safe.
class SampleDecoder {
 public:
  // `blobs` must outlive the decoder, and hold the sample's anchors and first part.
  SampleDecoder(BlobReader& blobs, proto::StoredSample sample, std::size_t dimension);

  [[nodiscard]] MatrixView get_anchors() const { return anchors_; }
  [[nodiscard]] DecodedPart decode_part(std::size_t part_index) const;

 private:
  BlobReader& blobs_;
  proto::StoredSample sample_;
  Matrix anchors_;
  std::vector<std::unique_ptr<ResidualCodec>> codecs_;  // Null for a tier without rows.
};

}  // namespace coreset
