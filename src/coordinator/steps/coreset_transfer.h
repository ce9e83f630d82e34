#pragma once

#include <atomic>
#include <cstdint>
#include <future>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "algorithm/plan/job_plan.h"
#include "coordinator/relay_client/region_client.h"
#include "coordinator/results/sample_decoder.h"

namespace coreset {

// Downloads the sample from every region into the job's blobs, in the background. A part that is already
// stored is not fetched again. Not thread-safe.
class CoresetTransfer {
 public:
  // Each region's log must end with its coreset plan. The references must outlive the object.
  CoresetTransfer(JobOperation& operation, const RegionClients& regions, const JobPlan& plan,
                  std::span<const proto::CoresetPlan> coreset_plans);
  // Stops the operation if downloads are still running, and waits for them.
  ~CoresetTransfer();

  [[nodiscard]] const proto::StoredSample& get_sample(std::size_t region) const { return streams_[region].sample; }

  // Both wait for the download, and may be called concurrently for different regions.
  [[nodiscard]] const SampleDecoder& get_decoder(std::size_t region);
  [[nodiscard]] DecodedPart decode_part(std::size_t region, std::size_t part_index);

  // Returns each blob's checksum by key. Requires that every part has been decoded.
  [[nodiscard]] const std::map<std::string, std::uint64_t>& list_checksums() const { return checksums_; }

 private:
  struct RegionStream {
    proto::StoredSample sample;
    std::shared_future<void> anchors;
    std::vector<std::shared_future<void>> parts;
    std::unique_ptr<SampleDecoder> decoder;
  };

  // Starts a task that waits for `predecessor`, if that is valid, then stores the call's payload under `key`.
  std::shared_future<void> start_download(RegionClient& region, const char* step, std::string key,
                                          proto::RelayRequest call, std::shared_future<void> predecessor);

  JobOperation& operation_;
  std::size_t dimension_;
  std::size_t download_count_ = 0;
  std::atomic<std::size_t> finished_count_ = 0;
  std::map<std::string, std::uint64_t> checksums_;  // Each task writes only its own value.
  std::vector<RegionStream> streams_;
};

}  // namespace coreset
