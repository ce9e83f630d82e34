#include "rpc/job_log.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"

namespace coreset {

void JobLog::append_entry(std::string entry) {
  digests_.push_back(compute_checksum(entry, digests_.back()));
  entries_.push_back(std::move(entry));
}

proto::LogSuffix JobLog::make_suffix(std::size_t size, std::size_t receiver_size) const {
  proto::LogSuffix suffix;
  suffix.set_first_index(static_cast<std::uint32_t>(std::min(size, receiver_size)));
  for (std::size_t index = suffix.first_index(); index < size; ++index) suffix.add_entries(entries_[index]);
  suffix.set_digest(digests_[size]);
  return suffix;
}

bool JobLog::merge_suffix(const proto::LogSuffix& suffix) {
  if (suffix.first_index() > entries_.size()) return false;
  const std::size_t shared_size = std::min(entries_.size(), get_prefix_size(suffix));
  const auto added = std::ranges::subrange(
      suffix.entries().begin() + static_cast<int>(shared_size - suffix.first_index()), suffix.entries().end());
  std::uint64_t digest = digests_[shared_size];
  for (const std::string& entry : added) digest = compute_checksum(entry, digest);
  if (digest != suffix.digest()) {
    throw Error(ErrorCode::kConflict, "cannot merge the job log: digest={:016x} at size={}, expected {:016x}", digest,
                get_prefix_size(suffix), suffix.digest());
  }
  for (const std::string& entry : added) append_entry(entry);
  return true;
}

}  // namespace coreset
