#include "algorithm/plan/slices.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <unordered_map>
#include <unordered_set>

#include "base/hash.h"
#include "base/parallel.h"
#include "base/partition_digest.h"
#include "base/partition_order.h"
#include "catalog/state/partition_runs.h"

namespace coreset {
namespace {

struct Arrival {
  bool operator<(const Arrival& other) const {
    return generation != other.generation ? generation < other.generation : is_partition_before(name, other.name);
  }

  std::uint32_t generation = 0;
  std::string_view name;
};

struct Member {
  std::uint32_t site_index;
  std::uint32_t partition_index;
};

struct Group {
  Arrival arrival;  // Of the newest member.
  std::vector<Member> members;
  std::uint64_t row_count = 0;
};

std::uint64_t hash_partition(const std::string& site, const PinnedPartition& partition) {
  return compute_checksum(partition.digest, compute_checksum(partition.name, compute_checksum(site)));
}

// Returns the non-empty slices of `earlier`, followed by one group for each name of the other partitions.
std::vector<Group> group_partitions(const RegionPartitions& region, const proto::StoredRegionSlices& earlier,
                                    std::uint32_t generation) {
  std::vector<Group> groups;
  std::unordered_map<std::uint64_t, std::size_t> group_indexes;
  for (const proto::StoredSlice& slice : earlier.slices()) {
    for (const std::uint64_t hash : slice.partition_hashes()) group_indexes[hash] = groups.size();
    groups.push_back({.arrival = {slice.generation(), slice.last_name()}});
  }
  std::unordered_map<std::string_view, Group> named_groups;
  for (std::uint32_t site = 0; site < region.sites.size(); ++site) {
    for (std::uint32_t index = 0; const PinnedPartition& partition : region.sites[site].partitions) {
      const auto known = group_indexes.find(hash_partition(region.sites[site].site, partition));
      Group& group = known != group_indexes.end()
                         ? groups[known->second]
                         : named_groups.try_emplace(partition.name, Arrival{generation, partition.name}).first->second;
      group.members.push_back({site, index++});
      group.row_count += partition.row_count;
    }
  }
  std::erase_if(groups, [](const Group& group) { return group.members.empty(); });
  const auto earlier_count = std::ssize(groups);
  groups.append_range(named_groups | std::views::values | std::views::as_rvalue);
  std::sort(groups.begin() + earlier_count, groups.end(),
            [](const Group& left, const Group& right) { return left.arrival < right.arrival; });
  return groups;
}

std::vector<Group> join_small_groups(std::vector<Group> groups, double min_share) {
  double max_row_count = 0;
  for (const Group& group : groups) max_row_count += static_cast<double>(group.row_count);
  max_row_count *= min_share;
  std::vector<Group> joined;
  for (Group& group : groups) {
    if (joined.empty() || static_cast<double>(joined.back().row_count + group.row_count) > max_row_count) {
      joined.push_back(std::move(group));
      continue;
    }
    joined.back().arrival = group.arrival;
    joined.back().members.append_range(group.members);
    joined.back().row_count += group.row_count;
  }
  return joined;
}

void append_slice(const RegionPartitions& region, Group& group, RegionSlices& slices) {
  std::ranges::sort(group.members, {}, [&](const Member& member) {
    return std::pair<std::string_view, std::uint32_t>(region.sites[member.site_index].site, member.partition_index);
  });
  SliceSummary& summary = slices.summaries.emplace_back();
  proto::Slice& slice = *slices.list.add_slices();
  proto::StoredSlice& stored = *slices.stored.add_slices();
  std::string contents;
  const auto is_same_site = [](const Member& left, const Member& right) { return left.site_index == right.site_index; };
  for (const auto members : group.members | std::views::chunk_by(is_same_site)) {
    const SitePartitions& site = region.sites[members.front().site_index];
    std::vector<std::uint32_t> indexes;
    std::vector<std::uint32_t> numbers;
    for (const Member& member : members) {
      const PinnedPartition& partition = site.partitions[member.partition_index];
      indexes.push_back(member.partition_index + 1);
      numbers.push_back(partition.number);
      summary.weight += partition.weight;
      stored.add_partition_hashes(hash_partition(site.site, partition));
      for (const std::string* field : {&site.site, &partition.name, &partition.digest}) {
        append_value(contents, static_cast<std::uint32_t>(field->size()));
        contents += *field;
      }
    }
    proto::SliceSite& entry = *slice.add_sites();
    entry.set_site_index(members.front().site_index);
    for (const std::uint32_t value : encode_partition_runs(std::move(indexes))) entry.add_index_runs(value);
    for (const std::uint32_t value : encode_partition_runs(std::move(numbers))) entry.add_number_runs(value);
  }
  summary.digest = compute_digest(contents);
  slice.set_digest(summary.digest);
  stored.set_digest(summary.digest);
  stored.set_generation(group.arrival.generation);
  stored.set_last_name(group.arrival.name);
}

void set_ages(std::span<RegionSlices> regions) {
  std::map<Arrival, std::vector<SliceSummary*>> arrivals;
  double total_weight = 0;
  for (RegionSlices& region : regions) {
    for (const auto [summary, stored] : std::views::zip(region.summaries, region.stored.slices())) {
      arrivals[{stored.generation(), stored.last_name()}].push_back(&summary);
      total_weight += summary.weight;
    }
  }
  double later_weight = 0;
  for (const auto& summaries : arrivals | std::views::values | std::views::reverse) {
    for (SliceSummary* summary : summaries) summary->age = later_weight > 0 ? later_weight / total_weight : 0;
    for (const SliceSummary* summary : summaries) later_weight += summary->weight;
  }
}

}  // namespace

std::vector<RegionSlices> divide_into_slices(std::span<const RegionPartitions> regions,
                                             std::span<const proto::StoredRegionSlices> earlier, double min_share) {
  std::uint32_t generation = 0;
  for (const proto::StoredRegionSlices& region : earlier) {
    for (const proto::StoredSlice& slice : region.slices()) generation = std::max(generation, slice.generation() + 1);
  }
  std::vector<RegionSlices> result(regions.size());
  run_parallel(regions.size(), [&](std::size_t index) {
    const auto& kept = earlier.empty() ? proto::StoredRegionSlices::default_instance() : earlier[index];
    result[index].stored.set_region(regions[index].region);
    for (Group& group : join_small_groups(group_partitions(regions[index], kept, generation), min_share))
      append_slice(regions[index], group, result[index]);
    for (SliceSummary& summary : result[index].summaries)
      summary.is_inherited = std::ranges::contains(kept.slices(), summary.digest, &proto::StoredSlice::digest);
  });
  set_ages(result);
  return result;
}

double compute_new_weight_share(std::span<const RegionPartitions> regions,
                                std::span<const proto::StoredRegionSlices> earlier) {
  double total_weight = 0;
  double new_weight = 0;
  for (const auto [region, kept] : std::views::zip(regions, earlier)) {
    std::unordered_set<std::uint64_t> hashes;
    for (const proto::StoredSlice& slice : kept.slices()) hashes.insert_range(slice.partition_hashes());
    for (const SitePartitions& site : region.sites) {
      for (const PinnedPartition& partition : site.partitions) {
        total_weight += partition.weight;
        if (!hashes.contains(hash_partition(site.site, partition))) new_weight += partition.weight;
      }
    }
  }
  return new_weight > 0 ? new_weight / total_weight : 0;
}

}  // namespace coreset
