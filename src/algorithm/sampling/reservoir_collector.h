#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/sampling/reservoir_assembly.h"
#include "algorithm/sampling/site_channel.h"
#include "base/prefaulted_memory.h"
#include "proto/setup.pb.h"

namespace coreset {

// Returns the size of a region's reservoir rows if its share of the sample is its share of the rows.
[[nodiscard]] std::size_t estimate_reservoir_size_bytes(const proto::RegionSetup& setup);

// Fetches a region's reservoir from its sites: first all headers, which give each distinct row its index, then each
// cell's reference row exactly, then the other rows' codes, and last the rows that failed to decode. Not thread-safe.
class ReservoirCollector {
 public:
  ReservoirCollector(const proto::RegionSetup& setup, const proto::SamplingRates& rates);

  // If `sites` throws, the next call continues from the rows received. May succeed only once.
  // Throws kInvalidArgument if too many rows cannot be decoded.
  [[nodiscard]] Reservoir collect_reservoir(SiteChannel& sites, PrefaultedMemory& memory);

  [[nodiscard]] std::size_t get_cell_count() const { return cell_count_; }
  // Requires a collected reservoir.
  [[nodiscard]] const proto::ReservoirSummary& get_summary() const { return summary_.value(); }

 private:
  // Per site, the indexes of the reservoir rows that it has yet to send.
  using PendingRows = std::vector<std::vector<std::uint32_t>>;

  void fetch_headers(SiteChannel& sites, PrefaultedMemory& memory);
  // Requests the last page of `rows`, and calls store_row(row, bytes) for each, in parallel. Returns their number.
  template <typename StoreRow>
  std::size_t fetch_page(SiteChannel& sites, std::size_t site, std::span<const std::uint32_t> rows, bool is_exact,
                         const StoreRow& store_row) const;
  void fetch_exact_rows(SiteChannel& sites, SiteSlots& slots);
  void fetch_coded_rows(SiteChannel& sites);
  [[nodiscard]] double estimate_sketch_rounding_cost() const;

  SamplingPlan plan_;
  std::uint64_t seed_;
  std::uint32_t region_index_;
  std::size_t cell_count_;
  std::vector<std::uint64_t> max_header_counts_;  // In one page of each site.

  std::vector<SiteHeaders> headers_;
  bool is_assembled_ = false;
  ReservoirAssembly assembly_;
  PendingRows exact_rows_;
  PendingRows coded_rows_;
  // The sites that have finished each phase.
  SiteSlots header_slots_;
  SiteSlots reference_slots_;
  SiteSlots code_slots_;
  SiteSlots resend_slots_;
  std::optional<proto::ReservoirSummary> summary_;
};

}  // namespace coreset
