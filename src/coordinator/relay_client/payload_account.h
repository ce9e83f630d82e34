#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/protocol.pb.h"

namespace coreset {

// Bounds the payload bytes that one relay session has sent without the coordinator having received them. The session
// never sends more payload, in sum, than the highest limit that it has been given, and each reply reports that sum. A
// failed call's reservation is therefore reused by its repetition, as far as the relay did not spend it.
// Not thread-safe.
class PayloadAccount {
 public:
  PayloadAccount() = default;
  explicit PayloadAccount(const proto::StoredPayloadAccount& stored)
      : limit_(stored.byte_limit()),
        received_bytes_(stored.received_bytes()),
        unanswered_bytes_(stored.unanswered_bytes()) {}

  // Open calls count as unanswered.
  [[nodiscard]] proto::StoredPayloadAccount make_stored() const {
    proto::StoredPayloadAccount stored;
    stored.set_byte_limit(limit_);
    stored.set_received_bytes(received_bytes_);
    stored.set_unanswered_bytes(unanswered_bytes_ + open_bytes_);
    return stored;
  }

  // Returns the limit that lets every open call, including this one, have its payload.
  std::uint64_t open_call(std::uint64_t max_payload_bytes) {
    open_bytes_ += max_payload_bytes;
    limit_ = std::max(limit_, std::max(reported_bytes_, received_bytes_) + open_bytes_);
    return limit_;
  }

  // `unanswered_bytes` is the part of `max_payload_bytes` that the relay may have sent in vain, or may still send.
  void close_call(std::uint64_t max_payload_bytes, std::uint64_t received_bytes, std::uint64_t unanswered_bytes) {
    open_bytes_ -= max_payload_bytes;
    received_bytes_ = std::min(limit_, received_bytes_ + received_bytes);
    unanswered_bytes_ += unanswered_bytes;
  }

  // Replies may arrive out of order.
  void record_report(std::uint64_t sent_bytes) { reported_bytes_ = std::clamp(sent_bytes, reported_bytes_, limit_); }

  [[nodiscard]] std::uint64_t bound_unreceived_bytes(bool includes_open_calls) const {
    return std::min(unanswered_bytes_ + (includes_open_calls ? open_bytes_ : 0), limit_ - received_bytes_);
  }

 private:
  std::uint64_t limit_ = 0;  // At least received_bytes_ and reported_bytes_.
  std::uint64_t received_bytes_ = 0;
  std::uint64_t unanswered_bytes_ = 0;
  std::uint64_t open_bytes_ = 0;
  std::uint64_t reported_bytes_ = 0;
};

}  // namespace coreset
