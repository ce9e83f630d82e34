#include "simulation/workload.h"

#include <algorithm>
#include <sstream>

#include "base/error.h"
#include "base/hash.h"
#include "base/random.h"
#include "coordinator/admission/job_admission.h"

namespace coreset {
namespace {

constexpr std::uint64_t kClusterCount = 6;
constexpr std::uint64_t kIngestRowCount = 200;
constexpr std::uint32_t kMessageRowCount = 500;
constexpr std::uint32_t kFirstOffsetWorkloadIndex = 24;
// A cluster is 4 to 8 float32 values wide at this offset.
constexpr std::int64_t kValueOffset = 1 << 21;

class WorkloadRows final : public RowSource {
 public:
  explicit WorkloadRows(std::string_view description) {
    std::istringstream(std::string(description)) >> seed_ >> row_count_ >> dimension_ >> value_offset_ >>
        inlier_spread_;
  }

  [[nodiscard]] std::uint64_t get_row_count() const override { return row_count_; }
  [[nodiscard]] std::size_t get_dimension() const override { return dimension_; }

  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const override {
    for (std::size_t index = 0; index < row_indexes.size(); ++index) {
      const bool is_duplicate = row_indexes[index] % 50 == 7;
      RandomStream noise{is_duplicate ? 0 : seed_, is_duplicate ? 0 : row_indexes[index]};
      const std::uint64_t cluster = noise.draw_index(kClusterCount);
      RandomStream center{cluster};
      const auto offset = static_cast<double>(cluster % 2 == 0 ? value_offset_ : -value_offset_);
      const double spread = row_indexes[index] % 997 == 3 ? 60 : inlier_spread_;
      for (float& value : output.get_row(index)) {
        value = static_cast<float>(offset + 3 * center.draw_uniform() + spread * (noise.draw_uniform() - 0.5));
      }
    }
  }

 private:
  std::uint64_t seed_ = 0;
  std::uint64_t row_count_ = 0;
  std::size_t dimension_ = 0;
  std::int64_t value_offset_ = 0;
  double inlier_spread_ = 1;
};

}  // namespace

std::uint64_t Workload::get_added_row_count(const std::string& site, std::uint64_t version) const {
  const std::uint64_t row_count = row_counts.at(site);
  return version == 1 ? row_count / 2 : version == 2 ? row_count - row_count / 2 : kIngestRowCount;
}

std::string Workload::describe_rows(const std::string& site, std::uint64_t version, std::uint64_t row_count) const {
  return fmt::format("{} {} {} {} {}", RandomStream{index, compute_checksum(site), version}.draw_bits(), row_count,
                     dimension, value_offset, inlier_spread);
}

Workload make_workload(std::uint32_t index, MomentFault moment_fault) {
  struct Shape {
    std::uint32_t dimension;
    std::uint64_t row_count;
  };
  constexpr Shape kShapes[] = {{5, 600}, {24, 3000}, {128, 12'000}, {5, 600}, {24, 3000}, {128, 3000}};
  const Shape shape = kShapes[index % std::size(kShapes)];
  RandomStream random{index};
  Workload workload{.dimension = shape.dimension, .index = index, .moment_fault = moment_fault};
  workload.value_offset = index >= kFirstOffsetWorkloadIndex ? kValueOffset : 0;
  workload.parameters.set_dataset(kDefaultDataset);
  workload.parameters.set_k(2 + random.draw_index(7));
  workload.parameters.set_epsilon(0.2);
  workload.parameters.set_seed(index);
  workload.parameters.set_allow_empty_sites(true);
  workload.parameters.set_should_standardize(index % 8 == 3 || index % 8 == 7);
  workload.parameters.set_is_cosine(index % 8 >= 6);
  workload.parameters.set_site_timeout_seconds(kDefaultSiteTimeoutSeconds);
  workload.config.coordinators = {{.name = "coordinator", .role = NodeRole::kCoordinator}};
  workload.config.limits.max_concurrent_jobs = 1 + random.draw_index(2);
  workload.config.limits.max_message_row_count = kMessageRowCount;

  std::uint64_t total_share = 0;
  const std::uint64_t region_count = 1 + random.draw_index(3);
  for (std::uint64_t region_index = 0; region_index < region_count; ++region_index) {
    const std::string name = fmt::format("region{}", region_index);
    RegionConfig& region = workload.config.regions.emplace_back(name, region_index == 1);
    for (std::uint64_t relay = 0, count = random.draw_index(3) == 0 ? 1 : 2; relay < count; ++relay) {
      region.relays.push_back(
          {.name = fmt::format("{}/relay{}", name, relay), .role = NodeRole::kRelay, .region = name});
    }
    for (std::uint64_t site = 0, count = 1 + random.draw_index(4); site < count; ++site) {
      region.sites.push_back({.name = fmt::format("{}/site{}", name, site), .role = NodeRole::kSite, .region = name});
      const std::uint64_t share = total_share == 0 ? 3 : random.draw_index(6);
      workload.row_counts[region.sites.back().name] = share;
      total_share += share;
    }
  }
  for (auto& [site, row_count] : workload.row_counts) row_count = row_count * shape.row_count / total_share;
  workload.ingest_site = workload.config.regions.front().sites.front().name;
  return workload;
}

Workload make_partitioned_workload(std::uint32_t index) {
  // These have the largest shape, and indexes of their own.
  Workload workload = make_workload(2 + 6 * index);
  workload.index += kWorkloadCount;
  workload.partition_count = 3;
  workload.row_counts[workload.ingest_site] += 4000;
  return workload;
}

std::unique_ptr<RowSource> open_workload_rows(std::string_view description) {
  return std::make_unique<WorkloadRows>(description);
}

}  // namespace coreset
