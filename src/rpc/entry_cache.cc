#include "rpc/entry_cache.h"

#include <algorithm>

#include "base/hash.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxEntryCount = 1024;
// A header, and the centers' differences of up to four times the first.
constexpr std::size_t kLargestEntryCount = 8;

}  // namespace

bool are_entries_retained(const proto::CacheRetention& retention, std::uint64_t job_checksum) {
  return std::ranges::contains(retention.job_checksums(), job_checksum) ||
         std::ranges::contains(retention.plan_source_checksums(), job_checksum);
}

std::string EntryCache::compute_digest(std::string_view entry) {
  XXH128_canonical_t digest;
  XXH128_canonicalFromHash(&digest, XXH3_128bits(entry.data(), entry.size()));
  return {std::begin(digest.digest), std::end(digest.digest)};
}

void EntryCache::add_entry(std::string_view entry, std::string_view job_id) {
  std::string digest = compute_digest(entry);
  const auto entries = entries_.lock();
  std::erase_if(*entries, [&](const auto& cached) { return cached.digest == digest; });
  entries->emplace_front(std::move(digest), std::string(entry), compute_checksum(job_id));
  std::size_t max_size_bytes = size_bytes_;
  for (const Entry& cached : *entries)
    max_size_bytes = std::max(max_size_bytes, kLargestEntryCount * cached.bytes.size());
  std::size_t size_bytes = 0;
  std::size_t count = 0;
  std::erase_if(*entries, [&](const auto& cached) {
    return (size_bytes += cached.bytes.size()) > max_size_bytes || ++count > kMaxEntryCount;
  });
}

std::optional<std::string> EntryCache::find_entry(std::string_view digest) {
  const auto entries = entries_.lock();
  const auto found = std::ranges::find_if(*entries, [&](const auto& cached) { return cached.digest == digest; });
  if (found == entries->end()) return std::nullopt;
  entries->splice(entries->begin(), *entries, found);
  return found->bytes;
}

void EntryCache::apply_retention(const proto::CacheRetention& retention) {
  std::erase_if(*entries_.lock(),
                [&](const Entry& cached) { return !are_entries_retained(retention, cached.job_checksum); });
}

}  // namespace coreset
