#include "relay/step_context.h"

#include <algorithm>

#include "base/error.h"

namespace coreset {

const proto::RelayLogEntry* StepContext::find_entry(proto::RelayLogEntry::EntryCase kind) const {
  const auto suffix = std::ranges::find_last(log, kind, &proto::RelayLogEntry::entry_case);
  return suffix.empty() ? nullptr : suffix.front();
}

const proto::RelayLogEntry& StepContext::get_entry(proto::RelayLogEntry::EntryCase kind) const {
  const proto::RelayLogEntry* entry = find_entry(kind);
  check_argument(entry != nullptr, "cannot serve the request: the log has no entry of kind={} (log_size={})",
                 std::string_view(proto::RelayLogEntry::descriptor()->FindFieldByNumber(kind)->name()), log.size());
  return *entry;
}

const RegionSites& StepContext::get_sites() const {
  check_argument(sites != nullptr, "cannot serve the request: the log has no setup (log_size={})", log.size());
  return *sites;
}

}  // namespace coreset
