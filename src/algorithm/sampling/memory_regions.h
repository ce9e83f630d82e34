#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "algorithm/sampling/cell_factors.h"
#include "algorithm/sampling/region_totals.h"
#include "algorithm/sampling/reservoir_collector.h"
#include "algorithm/sampling/sampling_driver.h"
#include "algorithm/sampling/site_sampler.h"
#include "base/error.h"
#include "base/parallel.h"

// Runs the sampling steps in one process, for tests.
namespace coreset {

class MemoryRegion final : public SiteChannel {
 public:
  [[nodiscard]] std::size_t get_site_count() const override { return sites.size(); }

  void fill_slots(SiteSlots& slots, const std::function<std::string(std::size_t)>& fetch_slot) override {
    slots.resize(sites.size());
    run_parallel(slots.size(), [&](std::size_t site) {
      if (!slots[site]) slots[site] = fetch_slot(site);
    });
  }

  void run_streams(std::span<const RowStream> streams, const std::function<void(std::size_t)>& fetch_stream) override {
    for (std::size_t index = 0; index < streams.size(); ++index) fetch_stream(index);
  }

  std::string call_site(std::size_t site, const proto::SamplingRequest& request,
                        std::uint64_t max_reply_bytes) override {
    std::string reply = sites[site].handle_request(request);
    check_argument(reply.size() <= max_reply_bytes, "reply_size_bytes={}, expected at most {}", reply.size(),
                   max_reply_bytes);
    return reply;
  }

  std::deque<SiteSampler> sites;
  Reservoir reservoir;
};

class MemoryRegions final : public RegionChannel {
 public:
  // Deals `sources`, which must outlive the object, to the regions in rotation.
  MemoryRegions(std::span<const SegmentSource* const> sources, std::size_t region_count, const proto::JobSetup& job)
      : regions(region_count) {
    *setup_.mutable_job() = job;
    const auto allocate_scratch = [](std::size_t size_bytes, std::size_t /*total_size_bytes*/) {
      const auto buffer = std::make_shared<Buffer<char>>(size_bytes);
      return std::shared_ptr<char>(buffer, buffer->data());
    };
    for (std::size_t site = 0; site < sources.size(); ++site) {
      regions[site % region_count].sites.emplace_back(*sources[site], job, allocate_scratch);
      setup_.add_versions()->set_row_count(job.row_count());
    }
  }

  [[nodiscard]] std::vector<std::size_t> list_site_counts() const override {
    std::vector<std::size_t> site_counts(regions.size());
    std::ranges::transform(regions, site_counts.begin(), &MemoryRegion::get_site_count);
    return site_counts;
  }

  void append_entry(const proto::SamplingEntry& entry) override {
    rates_ = entry.rates();
    for (MemoryRegion& region : regions) {
      run_parallel(region.sites.size(), [&](std::size_t site) { region.sites[site].apply_entry(entry); });
    }
  }

  std::vector<std::string> call_regions(std::span<const proto::SamplingRequest> requests) override {
    ++call_count;
    std::vector<std::string> replies;
    for (MemoryRegion& region : regions) {
      const proto::SamplingRequest& request = requests[replies.size()];
      if (!request.has_collect()) {
        SiteSlots slots;
        replies.push_back(fetch_region_total(SamplingPlan(setup_.job()), request, region, slots));
        continue;
      }
      setup_.set_region_index(replies.size());
      PrefaultedMemory memory(estimate_reservoir_size_bytes(setup_));
      ReservoirCollector collector(setup_, rates_);
      region.reservoir = collector.collect_reservoir(region, memory);
      replies.push_back(collector.get_summary().SerializeAsString());
    }
    return replies;
  }

  std::vector<MemoryRegion> regions;
  std::size_t call_count = 0;

 private:
  proto::RegionSetup setup_;
  proto::SamplingRates rates_;
};

}  // namespace coreset
