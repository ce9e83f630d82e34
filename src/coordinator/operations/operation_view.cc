#include "coordinator/operations/operation_view.h"

#include <algorithm>

#include "base/error.h"

namespace coreset {
namespace {

std::string get_error_message(const proto::OperationSite& site, const proto::OperationRecord* stored) {
  const auto code = static_cast<ErrorCode>(site.status().error_code());
  if (stored != nullptr) {
    const auto entry = std::ranges::find(stored->sites(), site.name(), &proto::OperationSite::name);
    // A failure is stored before it commits, and a cancellation may commit in its place.
    if (entry != stored->sites().end() && entry->status().error_code() == site.status().error_code()) {
      return entry->status().error_message();
    }
  }
  if (code == ErrorCode::kCancelled) return "cancelled by a client";
  if (stored != nullptr && code == ErrorCode::kUnavailable) {
    return "the site has committed its rows, but no disk has them any longer; repeat the command to store them again";
  }
  return "the job store has lost the details of this operation, and repeating the command is safe";
}

}  // namespace

proto::OperationRecord merge_records(proto::OperationRecord logged, const proto::OperationRecord* stored) {
  for (proto::OperationSite& site : *logged.mutable_sites()) {
    if (site.status().state() != proto::SiteStatus::STATE_FAILED) continue;
    site.mutable_status()->set_error_message(get_error_message(site, stored));
  }
  if (stored == nullptr) return logged;
  *logged.mutable_parameters() = stored->parameters();
  *logged.mutable_feature_columns() = stored->feature_columns();
  return logged;
}

}  // namespace coreset
