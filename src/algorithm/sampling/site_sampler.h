#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/sampling/index_sample.h"
#include "algorithm/sampling/sample_header.h"
#include "algorithm/sampling/seed_cache.h"
#include "algorithm/sampling/sensitivity.h"
#include "catalog/state/partition_runs.h"
#include "proto/sampling.pb.h"
#include "proto/setup.pb.h"

namespace coreset {

// A site's side of the measure, seed, count and sample steps. Each reply is a pure function of the request, the
// applied entries and the rows, apart from read_size_bytes. A request that names slices reads only their partitions.
// Malformed entries and requests throw kInvalidArgument. Not thread-safe.
class SiteSampler {
 public:
  // `source` and `seed_cache` must outlive the sampler, which stores its final seeds there under `job_id`.
  SiteSampler(const SegmentSource& source, const proto::JobSetup& setup, ScratchAllocator allocate_scratch,
              SeedCache& seed_cache, std::string job_id);
  SiteSampler(const SiteSampler&) = delete;
  SiteSampler& operator=(const SiteSampler&) = delete;

  // After an exception the sampler is unusable.
  void apply_entry(const proto::SamplingEntry& entry);

  [[nodiscard]] std::string handle_request(const proto::SamplingRequest& request);

  // Returns rows of the sample: transformed, times the value scale, and without -0.
  [[nodiscard]] Matrix read_sampled_rows(const proto::SampledRowList& rows);

 private:
  struct SliceSample {
    std::uint32_t first_row = 0;  // In the Sample.
    proto::SampleTotals totals;
  };

  // The rows of the slices that requests have named, in the order of those requests.
  struct Sample {
    std::map<PartitionRuns, SliceSample> slices;
    std::vector<SampleHeader> headers;
    std::vector<double> weights;
    std::vector<RowLocation> locations;
    std::vector<std::shared_ptr<char>> memory;
    // In `memory`, or null if reading the row again is cheaper than keeping it.
    std::vector<float*> values;
    std::uint32_t loaded_row_count = 0;  // Those that have `values` and a value hash.
  };

  [[nodiscard]] IndexSample& get_rows();
  [[nodiscard]] const RateTable& get_rates() const;
  void clear_cells();
  // Returns the tables of encoded_seeds_.
  const SeedTables& update_tables();
  // Reads `segments`, and applies all seeds. Returns all chunks.
  std::span<const IndexSample::Chunk> update_chunks(std::span<const std::uint32_t> segments);
  // Returns compute_part(chunk) for the chunks of all segments, computed in parallel.
  template <typename ComputePart>
  auto map_chunks(const ComputePart& compute_part);
  [[nodiscard]] proto::SiteCandidates draw_seeds(const proto::DrawRequest& request);
  [[nodiscard]] proto::CellCounts count_cells();
  [[nodiscard]] proto::DepthCheck check_depth();
  // Returns the sample of each of `slices`, and reads the index of those that are new.
  std::vector<const SliceSample*> select_slices(const proto::SampledRowList& slices);
  [[nodiscard]] proto::SampleTotalsReply list_totals(const proto::SampledRowList& slices);
  // Returns the indexes of `rows` in sample_, in which they are then loaded.
  [[nodiscard]] std::vector<std::uint32_t> load_rows(const proto::SampledRowList& rows);
  void keep_stored_rows();
  void hash_values();
  // Both call visit_row(i, values) with the row of sample_ at `indexes[i]`, concurrently. The second passes the values
  // of read_sampled_rows.
  void visit_stored_rows(std::span<const std::uint32_t> indexes, const IndexReader::RowVisitor& visit_row) const;
  void visit_sampled_rows(std::span<const std::uint32_t> indexes, const IndexReader::RowVisitor& visit_row);
  [[nodiscard]] proto::SamplePage list_headers(const proto::SampledRowList& rows);
  [[nodiscard]] std::string encode_rows(const proto::SampledRowList& rows);

  SamplingPlan plan_;
  std::uint64_t seed_;
  double value_scale_;
  ScratchAllocator allocate_scratch_;
  IndexReader reader_;
  std::vector<std::uint32_t> first_segments_;  // Of each partition, followed by the segment count.
  std::optional<IndexSample> rows_;
  SeedCache& seed_cache_;
  std::string job_id_;
  std::string encoded_seeds_;
  // Of a prefix of encoded_seeds_, or null. The second has the same value unless the cache may share the tables.
  std::shared_ptr<const SeedTables> tables_;
  SeedTables* mutable_tables_ = nullptr;
  // Every later entry clears these.
  std::optional<RateTable> rates_;
  Sample sample_;
};

}  // namespace coreset
