#include "relay/transfer_table.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

// Finished transfers are dropped while they exceed both.
constexpr std::uint64_t kMaxFinishedBytes = 16 << 20;
constexpr std::size_t kMaxFinishedCount = 8;

}  // namespace

void TransferTable::State::finish_transfer(std::uint64_t transfer_id) {
  const auto position = transfers.find(transfer_id);
  if (position == transfers.end() || !position->second.contents || std::ranges::contains(finished_ids, transfer_id))
    return;
  finished_ids.push_back(transfer_id);
  finished_bytes += position->second.contents->bytes.size();
  while (finished_bytes > kMaxFinishedBytes && finished_ids.size() > kMaxFinishedCount) {
    finished_bytes -= transfers.extract(finished_ids.front()).mapped().contents->bytes.size();
    finished_ids.pop_front();
  }
}

std::shared_ptr<const TransferTable::Contents> TransferTable::prepare_payload(
    std::uint64_t transfer_id, const std::function<std::string()>& compute_payload) {
  const std::shared_ptr<std::mutex> mutex = state_.lock()->transfers[transfer_id].compute_mutex;
  const std::lock_guard lock(*mutex);
  if (auto contents = find_contents(transfer_id)) return contents;
  const auto contents = std::make_shared<Contents>(compute_payload());
  contents->checksum = compute_checksum(contents->bytes);
  state_.lock()->transfers[transfer_id].contents = contents;
  return contents;
}

std::shared_ptr<const TransferTable::Contents> TransferTable::find_contents(std::uint64_t transfer_id) const {
  const auto state = state_.lock();
  const auto position = state->transfers.find(transfer_id);
  return position == state->transfers.end() ? nullptr : position->second.contents;
}

void TransferTable::finish_transfer(std::uint64_t transfer_id) { state_.lock()->finish_transfer(transfer_id); }

std::shared_ptr<const TransferTable::Contents> TransferTable::write_range(std::uint64_t transfer_id,
                                                                          const proto::WriteCall& write) {
  const std::uint64_t total_bytes = write.total_size_bytes();
  check_argument(total_bytes <= kMaxTransferBytes && write.offset() <= total_bytes &&
                     write.range().size() <= total_bytes - write.offset(),
                 "cannot store a range: offset={} and size_bytes={} with total_size_bytes={}, expected at most {}",
                 write.offset(), write.range().size(), total_bytes, kMaxTransferBytes);
  const auto state = state_.lock();
  Transfer& upload = state->transfers[transfer_id];
  if (upload.contents) return nullptr;
  auto& ranges = upload.later_ranges;
  ranges.emplace(write.offset(), write.range());
  while (!ranges.empty() && ranges.begin()->first <= upload.prefix.size()) {
    const auto range = ranges.extract(ranges.begin());
    upload.prefix.append(range.mapped(), std::min(range.mapped().size(), upload.prefix.size() - range.key()));
  }
  if (upload.prefix.size() < total_bytes) return nullptr;
  const auto contents = upload.contents = std::make_shared<const Contents>(std::exchange(upload.prefix, {}));
  state->finish_transfer(transfer_id);
  return contents;
}

}  // namespace coreset
