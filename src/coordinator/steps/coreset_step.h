#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/coreset/coreset_sampler.h"
#include "coordinator/relay_client/region_client.h"
#include "coordinator/results/row_cache.h"

namespace coreset {

struct CoresetRequest {
  int attempt = 0;
  std::size_t dimension = 0;
  std::vector<proto::CoresetPlan> plans;  // Per region.
  proto::EncodedAnchors initial_centers;  // As in the anchor step.
};

struct PartLocation {
  std::size_t region = 0;
  std::size_t part_index = 0;
  PartRange range;
  std::string key;
};

// Has the relays select the coreset, and downloads it into the job's blobs in the background. Rows that an earlier job
// or attempt stored do not cross the links again, and neither does a stored part. Thread-safe.
class CoresetTransfer final : public CoresetSampler {
 public:
  // The references must outlive the object.
  CoresetTransfer(JobOperation& operation, const RegionClients& regions, CoresetRequest request);
  // Stops the operation if downloads are still running, and waits for them.
  ~CoresetTransfer() override;

  // In ascending order of fraction, after the priority parts, which is about their order of arrival.
  [[nodiscard]] std::span<const PartLocation> list_parts() const { return parts_; }
  [[nodiscard]] std::vector<std::string> list_header_keys() const;
  [[nodiscard]] std::uint64_t get_row_count() const override;

  // The others wait for the downloads that they need.
  [[nodiscard]] const PartCodec& get_codec(std::size_t region) const;
  [[nodiscard]] PartRows read_part(const PartLocation& part) const;
  [[nodiscard]] CoresetSample read_rows(SampleRange range) override;
  [[nodiscard]] DeliveredError get_delivered_error() const;
  proto::Reuse wait_for_parts() const;

 private:
  struct RegionDownload {
    RegionClient& client;
    std::size_t log_size;
    std::shared_future<void> cache_task;
    std::optional<RowCache> cache;
    std::shared_future<void> header_task;
    std::unique_ptr<const PartCodec> codec;
    std::vector<std::shared_future<void>> part_tasks;
  };

  std::shared_future<void> start_task(std::function<void()> task);
  void join_tasks();
  void download_header(RegionDownload& download);
  void download_part(const PartLocation& part);
  // Returns nothing if `cached` is damaged.
  std::optional<proto::EncodedPart> fetch_part(const PartLocation& part, const CachedParts& cached);

  JobOperation& operation_;
  CoresetRequest request_;
  std::vector<std::unique_ptr<BlobReader>> cached_jobs_;
  std::vector<PartLocation> parts_;
  std::deque<RegionDownload> downloads_;
  std::atomic<std::size_t> finished_part_count_ = 0;
  std::atomic<std::uint64_t> reused_row_count_ = 0;
  std::atomic<std::uint64_t> reused_size_bytes_ = 0;
};

}  // namespace coreset
