#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/guarded.h"
#include "proto/relay_call.pb.h"

namespace coreset {

// One session's payloads and uploads while they cross the link in ranges, by transfer_id. Of those that have crossed,
// it keeps only the latest, for retries. Thread-safe.
class TransferTable {
 public:
  struct Contents {
    std::string bytes;
    std::uint64_t checksum = 0;
  };

  // Returns the payload, from `compute_payload` unless an earlier or concurrent call has computed it.
  std::shared_ptr<const Contents> prepare_payload(std::uint64_t transfer_id,
                                                  const std::function<std::string()>& compute_payload);

  // Returns a prepared payload or a complete upload, or null.
  [[nodiscard]] std::shared_ptr<const Contents> find_contents(std::uint64_t transfer_id) const;

  // Records that the last range of a payload has been sent.
  void finish_transfer(std::uint64_t transfer_id);

  // Stores a range of an upload, which may overlap others. Returns the upload if that completes it, and otherwise null.
  // Throws kInvalidArgument if the range does not fit.
  std::shared_ptr<const Contents> write_range(std::uint64_t transfer_id, const proto::WriteCall& write);

 private:
  struct Transfer {
    std::shared_ptr<std::mutex> compute_mutex = std::make_shared<std::mutex>();
    std::shared_ptr<const Contents> contents;
    // Of an incomplete upload.
    std::string prefix;
    std::multimap<std::uint64_t, std::string> later_ranges;  // By offset.
  };

  struct State {
    void finish_transfer(std::uint64_t transfer_id);

    std::map<std::uint64_t, Transfer> transfers;
    std::deque<std::uint64_t> finished_ids;  // Oldest first.
    std::uint64_t finished_bytes = 0;
  };

  Guarded<State> state_;
};

}  // namespace coreset
