#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "proto/catalog_entry.pb.h"

namespace coreset {

// The ingests of tables into one dataset. An ingest counts from its first commit on, for every site that it covers:
// also for those that have failed, or that needed no command.
class TableHistory {
 public:
  struct Record {
    proto::TableIngest ingest;
    // Of the first entry with the same selection's digest.
    std::uint64_t first_index = 0;
  };

  void add_ingest(std::uint64_t index, std::string_view site, const proto::TableIngest& ingest);

  // Returns 0 if no command of that selection has committed. `site` is one of its sites.
  [[nodiscard]] std::uint64_t find_first_index(std::string_view site, const proto::TableSelection& selection) const;
  // Returns the ingests that cover `site`. The pointers are valid until the next add_ingest.
  [[nodiscard]] std::vector<const Record*> list_records(std::string_view site) const;

 private:
  // By their constant site, or by the empty name if they span sites.
  std::map<std::string, std::vector<Record>, std::less<>> records_;
};

}  // namespace coreset
