#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "algorithm/coreset/sample_assembly.h"
#include "kernels/nearest/center_index.h"
#include "proto/result.pb.h"

namespace coreset {

// Caches the nearest centers of parts' rows, for the latest centers. The search is exact, so no result depends on the
// earlier calls. Parallel, and not thread-safe.
class PartLabels {
 public:
  // `stored` is from encode_labels(). Its parts need no search among the same centers.
  void restore_labels(const proto::StoredLabels& stored);

  // Labels the rows of those `parts` that it has not cached for `centers`.
  void add_parts(std::span<const std::shared_ptr<const CompactPart>> parts, MatrixView centers);

  // Returns find_nearest_centers(rows, centers), where `rows` are those of assemble_sample(parts).
  [[nodiscard]] Assignment label_sample(std::span<const SampledPart> parts, RowView rows, MatrixView centers);

  // Returns the labels of the parts that label_sample() has read for the latest centers.
  [[nodiscard]] proto::StoredLabels encode_labels() const;

 private:
  // Returns nothing unless the labels fit `part` and the latest `k` centers.
  std::optional<Buffer<std::uint32_t>> take_restored_labels(const CompactPart& part, std::size_t k);

  std::optional<CenterIndex> index_;
  std::uint64_t centers_checksum_ = 0;
  std::uint64_t restored_checksum_ = 0;
  // By CompactPart::identifier.
  std::map<std::uint64_t, Assignment> assignments_;
  std::map<std::uint64_t, Buffer<std::uint32_t>> restored_labels_;
  std::set<std::uint64_t> sampled_parts_;
};

}  // namespace coreset
