// What the nodes that take part in an operation share.
#pragma once

#include <cstddef>
#include <string_view>
#include <utility>

#include "base/error.h"
#include "proto/operation.pb.h"

namespace coreset {

// Bounds a serialized SiteStatus, and so an operation's record and its traffic between regions.
inline constexpr std::size_t kMaxSiteStatusBytes = 2048;

inline proto::SiteStatus make_error_status(ErrorCode code, std::string_view message,
                                           proto::SiteStatus::State state = proto::SiteStatus::STATE_FAILED) {
  proto::SiteStatus status;
  status.set_state(state);
  status.set_error_code(std::to_underlying(code));
  status.set_error_message(message.substr(0, kMaxSiteStatusBytes - 32));
  return status;
}

inline proto::SiteStatus make_unreachable_status(const Error& error) {
  return make_error_status(error.get_code(), error.what(), proto::SiteStatus::STATE_UNREACHABLE);
}

// Whether the command has failed, and another attempt may succeed.
inline bool is_transient_failure(const proto::SiteStatus& status) {
  return status.state() == proto::SiteStatus::STATE_FAILED &&
         status.error_code() == std::to_underlying(ErrorCode::kUnavailable);
}

}  // namespace coreset
