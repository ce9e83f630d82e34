#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <vector>

#include "algorithm/coreset/sample_assembly.h"
#include "algorithm/plan/slices.h"
#include "coordinator/results/decoded_parts.h"
#include "coordinator/steps/part_fetch.h"

namespace coreset {

struct RegionCoresetRequest {
  std::vector<SliceSummary> slices;
  proto::CoresetPlan plan;
  // If set, it is in the relay's log and has `plan`.
  const proto::RegionHeader* inherited_header = nullptr;
  // The predictions of the region's anchors.
  const proto::EncodedAnchors* initial_centers = nullptr;
  // If set, it waits for a download of the anchors that has already begun.
  std::function<proto::EncodedAnchors()> wait_for_anchors;
};

class CoresetTransfer;

struct CoresetRequest {
  JobPlan plan;
  // With kProvisionalAttempt, the regions' slices are their first ones, and the parts are only stored.
  int attempt = 0;
  std::vector<RegionCoresetRequest> regions;
  std::vector<double> stratum_factors;
  bool can_reuse_rows = false;  // See JobSources.
  // If set, it has the same regions, and may still be running.
  const CoresetTransfer* provisional = nullptr;
};

struct PartLocation {
  std::size_t region = 0;
  std::size_t slice = 0;
  std::size_t part_index = 0;
  PartRange range;
  double age = 0;
  double expected_row_count = 0;
  // Of the request that downloads it. Unset if the job had or linked the part when the transfer began.
  std::optional<std::size_t> batch_index;
};

// Gives the job the blobs of its coreset, in the background. It links those that the source of its plan has, and has
// the relays send the others, without the rows that an earlier job or attempt stored. Thread-safe.
class CoresetTransfer final : public CoresetSampler {
 public:
  // The references, and what the request points to, must outlive the object.
  CoresetTransfer(JobOperation& operation, const RegionClients& regions, DecodedParts& decoded_parts,
                  CoresetRequest request)
      : CoresetTransfer(operation, regions, decoded_parts, std::move(request), /*should_download=*/true) {}
  // Stops the operation if downloads are still running, and waits for them.
  ~CoresetTransfer() override;

  // Asks the relays for the first batches of an inherited coreset while they collect their reservoirs, which
  // saves a later transfer of `request` a round trip. No part depends on the stratum factors, so it may lack them.
  static void prefetch_batches(JobOperation& operation, const RegionClients& regions, DecodedParts& decoded_parts,
                               CoresetRequest request);

  [[nodiscard]] const CoresetRequest& get_request() const { return request_; }
  // In ascending order of fraction, after the priority parts, which is about their order of arrival.
  [[nodiscard]] std::span<const PartLocation> list_parts() const { return parts_; }
  [[nodiscard]] std::uint64_t get_row_count() const override;

  // The others wait for the downloads that they need.
  [[nodiscard]] const RegionKeys& get_keys(std::size_t region) const;
  [[nodiscard]] const PartCodec& get_codec(std::size_t region) const;
  [[nodiscard]] const RegionWeights& get_weights(std::size_t region) const;
  // `part` is an element of list_parts(). Both download it again if its blob is damaged.
  [[nodiscard]] std::shared_ptr<const RowAttributes> read_attributes(const PartLocation& part) const;
  [[nodiscard]] std::shared_ptr<const PartRows> read_part(const PartLocation& part) const;
  [[nodiscard]] CoresetSample read_rows(SampleRange range) override;
  [[nodiscard]] SearchedSample read_searched_rows(SampleRange range, Float64MatrixView centers) override;
  [[nodiscard]] DeliveredError get_delivered_error() const;
  void wait_for_parts() const;
  // Returns the rows that did not cross a link. Reads each part that has not been read.
  [[nodiscard]] proto::Reuse count_reused_rows() const;

 private:
  struct BatchProgress {
    std::stop_source end;  // Signaled once the batch is complete or its stream has failed.
    std::atomic<bool> is_complete = false;
  };

  struct RegionDownload {
    RegionClient& client;
    std::size_t log_size;
    std::optional<std::string> header;  // Until header_task has decoded it.
    std::optional<RegionKeys> keys;
    std::shared_future<void> header_task;
    std::shared_ptr<const PartCodec> codec;
    std::shared_future<void> totals_task;
    proto::CoresetOutcome outcome;
    std::optional<RegionWeights> weights;
    std::optional<RowCache> cache;
    bool has_provisional_rows = false;  // In `cache`.
    std::vector<std::vector<const PartLocation*>> batches;
    std::deque<BatchProgress> batch_progress;
    std::vector<std::shared_future<void>> stream_tasks;  // Each downloads every kStreamCount-th batch.
  };

  // Without `should_download`, it only links the stored parts and plans the batches.
  CoresetTransfer(JobOperation& operation, const RegionClients& regions, DecodedParts& decoded_parts,
                  CoresetRequest request, bool should_download);

  [[nodiscard]] bool is_provisional() const { return request_.attempt == kProvisionalAttempt; }
  // Returns a request without an operation.
  [[nodiscard]] proto::RelayRequest make_request(std::size_t region) const;
  std::shared_future<void> start_task(std::function<void()> task);
  void join_tasks();
  void list_region_parts(std::size_t region);
  // Returns the keys of the headers and parts that the job then has.
  std::set<std::string> link_blobs();
  void plan_batches(std::size_t region, const std::set<std::string>& stored_keys);
  void check_free_space(std::size_t new_header_count) const;
  [[nodiscard]] proto::RegionHeader fetch_header(std::size_t region) const;
  void download_header(std::size_t region, bool is_stored);
  void download_totals(std::size_t region);
  void download_stream(std::size_t region, std::size_t stream_index);
  void wait_for_batch(std::size_t region, std::size_t batch_index) const;
  // Waits for the parts that may share rows with `part`, which is of a later transfer.
  void wait_for_overlapping_parts(const PartLocation& part) const;
  [[nodiscard]] RowCache::CachedParts find_cached_parts(std::size_t region, std::size_t batch_index) const;
  [[nodiscard]] PartFetch plan_fetch(std::span<const PartLocation* const> parts) const;
  void download_batch(std::size_t region, std::size_t batch_index);
  void download_parts(std::span<const PartLocation* const> parts, const RowCache::CachedParts& cached) const;
  // Returns the rows of load(blobs, key, codec), a shared pointer to a DecodedPart.
  template <typename Load>
  auto load_or_download_part(const PartLocation& part, const Load& load) const;
  [[nodiscard]] std::vector<SampledPart> read_sampled_parts(SampleRange range);
  void finish_download(std::size_t part_count);

  JobOperation& operation_;
  DecodedParts& decoded_parts_;
  CoresetRequest request_;
  std::vector<std::unique_ptr<BlobReader>> cached_jobs_;
  std::vector<PartLocation> parts_;
  std::deque<RegionDownload> downloads_;
  std::atomic<std::size_t> open_download_count_ = 0;
  mutable Guarded<std::map<const PartLocation*, proto::Reuse>> reuses_;
};

}  // namespace coreset
