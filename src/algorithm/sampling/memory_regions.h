#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "algorithm/reservoir/cell_factors.h"
#include "algorithm/sampling/plan_validity.h"
#include "algorithm/sampling/region_totals.h"
#include "algorithm/sampling/reservoir_collector.h"
#include "algorithm/sampling/sampling_driver.h"
#include "algorithm/sampling/site_sampler.h"
#include "base/error.h"
#include "base/parallel.h"

// Runs the sampling steps in one process, for tests.
namespace coreset {

// Keeps a relay's slices from one job to the next.
class MemorySliceCache final : public SliceCache {
 public:
  Contents open_slice(const std::string& key) override {
    const auto file = files.find(key);
    return file == files.end() ? Contents() : Contents{{file->second->data(), file->second->size()}, file->second};
  }

  std::unique_ptr<Writer> create_slice(const std::string& key) override {
    return std::make_unique<MemoryWriter>(files[key] = std::make_shared<Buffer<char>>());
  }

  std::unique_ptr<Writer> create_temporary_file() override {
    return std::make_unique<MemoryWriter>(temporary_files.emplace_back(std::make_shared<Buffer<char>>()));
  }

  void check_space(std::uint64_t size_bytes) override { checked_sizes.push_back(size_bytes); }
  void report_damage() override {}

  std::vector<std::uint64_t> checked_sizes;
  std::vector<std::shared_ptr<Buffer<char>>> temporary_files;
  std::map<std::string, std::shared_ptr<Buffer<char>>> files;

 private:
  struct MemoryWriter final : Writer {
    explicit MemoryWriter(std::shared_ptr<Buffer<char>> buffer) : file(std::move(buffer)) {}

    void append_bytes(std::string_view bytes) override { file->append_range(bytes); }
    Contents commit_file() override { return {{file->data(), file->size()}, file}; }

    std::shared_ptr<Buffer<char>> file;
  };
};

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

  void run_together(const std::function<void()>& first, const std::function<void()>& second) override {
    first();
    second();
  }

  std::string call_site(std::size_t site, const proto::SamplingRequest& request,
                        std::uint64_t max_reply_bytes) override {
    std::string reply = sites[site].handle_request(request);
    check_argument(reply.size() <= max_reply_bytes, "reply_size_bytes={}, expected at most {}", reply.size(),
                   max_reply_bytes);
    return reply;
  }

  std::deque<SiteSampler> sites;
  ReservoirInputs inputs;
  std::optional<proto::RegionHeader> inherited_header;
  MemorySliceCache cache;
  std::optional<ReservoirCollector> collector;
};

class MemoryRegions final : public RegionChannel {
 public:
  // Deals `sources`, which must outlive the object, to the regions in rotation.
  MemoryRegions(std::span<const SegmentSource* const> sources, std::size_t region_count, const proto::JobSetup& job)
      : regions(region_count), partitions(region_count) {
    const auto allocate_scratch = [](std::size_t size_bytes, std::size_t /*total_size_bytes*/) {
      const auto buffer = std::make_shared<Buffer<char>>(size_bytes);
      return std::shared_ptr<char>(buffer, buffer->data());
    };
    for (std::size_t site = 0; site < sources.size(); ++site) {
      MemoryRegion& region = regions[site % region_count];
      region.sites.emplace_back(*sources[site], job, allocate_scratch, seed_cache, "job");
      *region.inputs.setup.mutable_job() = job;
      region.inputs.setup.add_versions()->set_row_count(job.row_count());
      auto& listed = partitions[site % region_count].sites.emplace_back(std::to_string(site)).partitions;
      for (const SnapshotSegment& segment : sources[site]->list_segments()) {
        if (segment.first_partition_row == 0) listed.push_back({segment.partition, segment.summary, 1});
        listed.back().row_count += segment.row_count;
        listed.back().weight += static_cast<double>(segment.row_count);
      }
    }
  }

  [[nodiscard]] std::vector<std::size_t> list_site_counts() const override {
    std::vector<std::size_t> site_counts(regions.size());
    std::ranges::transform(regions, site_counts.begin(), &MemoryRegion::get_site_count);
    return site_counts;
  }

  void append_entry(const proto::SamplingEntry& entry) override {
    for (MemoryRegion& region : regions) {
      region.inputs.log.append_entry(entry);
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
        replies.push_back(fetch_region_total(SamplingPlan(region.inputs.setup.job()), request, region, slots));
        continue;
      }
      ReservoirCollector& collector = region.collector.emplace(region.inputs, region.cache);
      proto::ReservoirSummary summary = collector.collect_reservoir(region, request.collect());
      if (region.inherited_header && summary.outcome() == proto::ReservoirSummary::COLLECTED)
        summary.set_forecast(forecast_plan(collector.get_sample(), *region.inherited_header).SerializeAsString());
      replies.push_back(summary.SerializeAsString());
    }
    return replies;
  }

  void prepare_reservoirs(std::span<const RegionSlices> slices, std::span<const double> /*row_counts*/,
                          double /*mean_cost*/) override {
    for (std::size_t region = 0; region < regions.size(); ++region) regions[region].inputs.slices = slices[region].list;
  }

  SeedCache seed_cache;
  std::deque<MemoryRegion> regions;
  std::vector<RegionPartitions> partitions;
  std::size_t call_count = 0;
};

}  // namespace coreset
