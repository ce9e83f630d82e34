#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/sampling/index_sample.h"
#include "algorithm/sampling/sample_header.h"
#include "algorithm/sampling/sensitivity.h"
#include "algorithm/seeding/seed_list.h"
#include "proto/sampling.pb.h"
#include "proto/setup.pb.h"

namespace coreset {

// A site's side of the measure, seed, count and sample steps. Each reply is a pure function of the request, the
// applied entries and the rows. Malformed entries and requests throw kInvalidArgument. Not thread-safe.
class SiteSampler {
 public:
  // `source` must outlive the sampler.
  SiteSampler(const SegmentSource& source, const proto::JobSetup& setup, ScratchAllocator allocate_scratch);
  SiteSampler(const SiteSampler&) = delete;
  SiteSampler& operator=(const SiteSampler&) = delete;

  // After an exception the sampler is unusable.
  void apply_entry(const proto::SamplingEntry& entry);

  [[nodiscard]] std::string handle_request(const proto::SamplingRequest& request);

  // Returns rows of the sample: transformed, times the value scale, and without -0.
  [[nodiscard]] Matrix read_sampled_rows(std::span<const std::uint32_t> sample_indexes);
  [[nodiscard]] const SampleHeader& get_header(std::uint32_t sample_index);

 private:
  struct Sample {
    std::vector<SampleHeader> headers;
    std::vector<double> weights;
    std::vector<RowLocation> locations;
    std::shared_ptr<char> memory;
    std::vector<float*> values;  // In `memory`, or null if reading the row again is cheaper than keeping it.
  };

  [[nodiscard]] IndexSample& get_rows();
  [[nodiscard]] const RateTable& get_rates() const;
  // Applies all seeds, and returns compute_part(chunk) for each chunk, computed in parallel.
  template <typename ComputePart>
  auto map_chunks(const ComputePart& compute_part);
  [[nodiscard]] proto::SiteCandidates draw_seeds(const proto::DrawRequest& request);
  [[nodiscard]] proto::CellCounts count_cells();
  [[nodiscard]] proto::DepthCheck check_depth();
  [[nodiscard]] const Sample& get_sample();
  void keep_stored_rows(Sample& sample) const;
  // Both call visit_row(i, values) with the row at `sample_indexes[i]`, concurrently. The second passes the values of
  // read_sampled_rows.
  void visit_stored_rows(const Sample& sample, std::span<const std::uint32_t> sample_indexes,
                         const IndexReader::RowVisitor& visit_row) const;
  void visit_sampled_rows(std::span<const std::uint32_t> sample_indexes, const IndexReader::RowVisitor& visit_row);
  void hash_values(Sample& sample);
  [[nodiscard]] proto::SamplePage read_page(std::uint32_t first_sample_index);
  [[nodiscard]] std::string encode_rows(std::span<const std::uint32_t> sample_indexes);

  SamplingPlan plan_;
  std::uint64_t seed_;
  double value_scale_;
  ScratchAllocator allocate_scratch_;
  IndexReader reader_;
  std::optional<IndexSample> rows_;
  SeedList seeds_;
  CellAssignment assignment_;
  // Every later entry clears these.
  std::optional<RateTable> rates_;
  std::optional<Sample> sample_;
};

}  // namespace coreset
