#include "catalog/state/table_history.h"

#include <algorithm>
#include <ranges>

namespace coreset {
namespace {

std::string_view get_scope(std::string_view site, const proto::TableSelection& selection) {
  return selection.spans_sites() ? std::string_view() : site;
}

}  // namespace

void TableHistory::add_ingest(std::uint64_t index, std::string_view site, const proto::TableIngest& ingest) {
  const proto::TableSelection& selection = ingest.selection();
  std::vector<Record>& records = records_[std::string(get_scope(site, selection))];
  const auto is_same_ingest = [&](const Record& record) {
    return record.ingest.selection().digest() == selection.digest() &&
           record.ingest.SerializeAsString() == ingest.SerializeAsString();
  };
  if (std::ranges::any_of(records | std::views::reverse, is_same_ingest)) return;
  const std::uint64_t first_index = find_first_index(site, selection);
  records.push_back({ingest, first_index == 0 ? index : first_index});
}

std::uint64_t TableHistory::find_first_index(std::string_view site, const proto::TableSelection& selection) const {
  const auto entry = records_.find(get_scope(site, selection));
  if (entry == records_.end()) return 0;
  for (const Record& record : entry->second | std::views::reverse) {
    if (record.ingest.selection().digest() == selection.digest()) return record.first_index;
  }
  return 0;
}

std::vector<const TableHistory::Record*> TableHistory::list_records(std::string_view site) const {
  std::vector<const Record*> covering;
  for (const std::string_view scope : {std::string_view(), site}) {
    const auto entry = records_.find(scope);
    if (entry == records_.end()) continue;
    for (const Record& record : entry->second) {
      if (!std::ranges::contains(record.ingest.selection().excluded_sites(), site)) covering.push_back(&record);
    }
  }
  return covering;
}

}  // namespace coreset
