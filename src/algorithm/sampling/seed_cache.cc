#include "algorithm/sampling/seed_cache.h"

#include <span>
#include <utility>

namespace coreset {

void SeedTables::extend_seeds(std::string_view bytes) {
  bytes.remove_prefix(encoded_seeds.size());
  seeds.append_seeds(bytes);
  assignment.add_seeds(std::span(seeds.get_sketches()).subspan(assignment.get_seed_count()));
  encoded_seeds += bytes;
}

std::shared_ptr<const SeedTables> SeedCache::find_tables(std::string_view encoded_seeds, double cost_scale) const {
  std::shared_ptr<const SeedTables> tables = entry_.lock()->tables;
  return tables && tables->cost_scale == cost_scale && tables->encoded_seeds == encoded_seeds ? tables : nullptr;
}

void SeedCache::store_tables(std::shared_ptr<const SeedTables> tables, std::string job_id) {
  *entry_.lock() = {std::move(tables), std::move(job_id)};
}

void SeedCache::apply_retention(const std::function<bool(const std::string&)>& is_retained) {
  if (const auto entry = entry_.lock(); !is_retained(entry->job_id)) *entry = {};
}

}  // namespace coreset
