#include "algorithm/sampling/sampling_log.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "algorithm/plan/seed_list.h"
#include "base/error.h"

namespace coreset {

void SamplingLog::append_entry(const proto::SamplingEntry& entry) {
  std::erase_if(entries_, [&](const proto::SamplingEntry& earlier) {
    return entry.has_index_plan() || earlier.has_rates() ||
           (entry.has_first_seed() && (earlier.has_first_seed() || earlier.has_seeds()));
  });
  entries_.push_back(entry);
}

const proto::SamplingEntry& SamplingLog::get_last_entry(proto::SamplingEntry::EntryCase kind) const {
  const auto suffix = std::ranges::find_last(entries_, kind, &proto::SamplingEntry::entry_case);
  check_argument(!suffix.empty(), "cannot sample: the sites' log has no current entry of kind={}",
                 std::string_view(proto::SamplingEntry::descriptor()->FindFieldByNumber(kind)->name()));
  return suffix.front();
}

const proto::IndexPlan& SamplingLog::get_index_plan() const {
  return get_last_entry(proto::SamplingEntry::kIndexPlan).index_plan();
}

double SamplingLog::get_depth() const { return get_last_entry(proto::SamplingEntry::kDepth).depth(); }

std::size_t SamplingLog::get_cell_count() const {
  return get_last_entry(proto::SamplingEntry::kRates).rates().cell_rates().size() / sizeof(std::uint16_t);
}

std::vector<Sketch> SamplingLog::decode_seeds() const {
  SeedList seeds(/*cost_scale=*/1);
  for (const proto::SamplingEntry& entry : entries_)
    seeds.append_seeds(entry.has_first_seed() ? entry.first_seed() : entry.seeds());
  check_argument(seeds.get_size() == get_cell_count(), "cannot sample: seed_count={}, expected cell_count={}",
                 seeds.get_size(), get_cell_count());
  return seeds.get_sketches();
}

}  // namespace coreset
