#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "algorithm/plan/seed_list.h"
#include "base/guarded.h"
#include "kernels/sketch/cell_assignment.h"

namespace coreset {

// Decoded seeds, with the tables that assign rows to them. Const methods are thread-safe.
struct SeedTables {
  explicit SeedTables(double scale) : cost_scale(scale), seeds(scale), assignment(scale) {}

  // Decodes the seeds that it lacks. `bytes` starts with encoded_seeds. After an exception the object is unusable.
  void extend_seeds(std::string_view bytes);

  double cost_scale;
  std::string encoded_seeds;
  SeedList seeds;
  CellAssignment assignment;
};

// Holds the tables of the plan that a site has used last. Building them takes longer than sampling one new partition.
// Thread-safe.
class SeedCache {
 public:
  // Returns null unless the tables have exactly these seeds.
  [[nodiscard]] std::shared_ptr<const SeedTables> find_tables(std::string_view encoded_seeds, double cost_scale) const;
  void store_tables(std::shared_ptr<const SeedTables> tables, std::string job_id);
  // Seeds are traces of rows. Removes the tables unless is_retained(job_id) holds for the job that stored them last.
  void apply_retention(const std::function<bool(const std::string&)>& is_retained);

 private:
  struct Entry {
    std::shared_ptr<const SeedTables> tables;
    std::string job_id;
  };

  Guarded<Entry> entry_;
};

}  // namespace coreset
