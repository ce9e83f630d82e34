#include "rpc/job_log.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/hash.h"
#include "base/weak_cache.h"

namespace coreset {
namespace {

// The logs of all regions have the same centers and seeds.
std::shared_ptr<const std::string> share_entry(std::string entry) {
  constexpr std::size_t kMinSharedSizeBytes = 64 << 10;
  static WeakCache<std::uint64_t, std::string> shared_entries;
  auto owned = std::make_shared<const std::string>(std::move(entry));
  if (owned->size() < kMinSharedSizeBytes) return owned;
  auto shared = shared_entries.share_value(compute_checksum(*owned), [&] { return owned; });
  return shared == owned || *shared == *owned ? shared : owned;
}

}  // namespace

void JobLog::append_entry(std::string entry, proto::EntryScope scope) {
  digests_.push_back(compute_checksum(entry, digests_.back()));
  std::string cache_digest = scope == proto::ENTRY_SCOPE_INHERITED ? EntryCache::compute_digest(entry) : "";
  if (entry.size() <= cache_digest.size()) cache_digest.clear();
  entries_.emplace_back(share_entry(std::move(entry)), scope, std::move(cache_digest));
}

proto::LogSuffix JobLog::make_suffix(std::size_t size, const LogReceiver& receiver) const {
  proto::LogSuffix suffix;
  suffix.set_first_index(static_cast<std::uint32_t>(std::min(size, receiver.log_size)));
  for (const Entry& entry : entries_ | std::views::take(size) | std::views::drop(suffix.first_index())) {
    proto::JobLogEntry& sent = *suffix.add_entries();
    sent.set_scope(entry.scope);
    if (entry.cache_digest.empty() || receiver.lacks_cached_entries) {
      sent.set_contents(*entry.bytes);
    } else {
      sent.set_cache_digest(entry.cache_digest);
    }
  }
  suffix.set_digest(digests_[size]);
  return suffix;
}

std::optional<proto::LogGap> JobLog::merge_suffix(const proto::LogSuffix& suffix, std::string_view job_id,
                                                  EntryCache& cache) {
  proto::LogGap gap;
  gap.set_log_size(static_cast<std::uint32_t>(entries_.size()));
  if (suffix.first_index() > entries_.size()) return gap;
  const std::size_t shared_size = std::min(entries_.size(), get_prefix_size(suffix));
  std::vector<std::pair<std::string, proto::EntryScope>> added;
  std::uint64_t digest = digests_[shared_size];
  for (const proto::JobLogEntry& sent : suffix.entries() | std::views::drop(shared_size - suffix.first_index())) {
    std::optional<std::string> bytes =
        sent.has_cache_digest() ? cache.find_entry(sent.cache_digest()) : sent.contents();
    gap.set_lacks_cached_entries(!bytes);
    if (!bytes) return gap;
    digest = compute_checksum(*bytes, digest);
    added.emplace_back(std::move(*bytes), sent.scope());
  }
  if (digest != suffix.digest()) {
    throw Error(ErrorCode::kConflict, "cannot merge the job log: digest={:016x} at size={}, expected {:016x}", digest,
                get_prefix_size(suffix), suffix.digest());
  }
  for (auto& [bytes, scope] : added) {
    if (scope != proto::ENTRY_SCOPE_JOB) cache.add_entry(bytes, job_id);
    append_entry(std::move(bytes), scope);
  }
  return std::nullopt;
}

}  // namespace coreset
