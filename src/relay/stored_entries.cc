#include "relay/stored_entries.h"

#include <fmt/format.h>

#include "relay/sample_handlers.h"

namespace coreset {
namespace {

std::string make_entry_key(std::string_view digest) { return fmt::format("entry {}", digest); }

}  // namespace

void store_entry(const StepContext& context, std::string_view entry) {
  SliceStore& store = context.shared_states.slice_store;
  const SliceOwner owner = get_slice_owner(context);
  const std::string key = make_entry_key(EntryCache::compute_digest(entry));
  if (const auto file = store.open_file(owner, key); file && file->get_bytes() == entry) return;
  store.try_write_file(owner, key, [&](SliceSink& sink) { sink.append_bytes(entry); });
}

void cache_entry(const StepContext& context, const proto::RelayLogEntry& entry) {
  const std::string bytes = entry.SerializeAsString();
  context.shared_states.entry_cache.add_entry(bytes, context.client.get_job_id());
  store_entry(context, bytes);
}

void load_entries(const proto::LogSuffix& suffix, std::string_view job_id, SharedStates& shared_states) {
  for (const proto::JobLogEntry& entry : suffix.entries()) {
    if (!entry.has_cache_digest() || shared_states.entry_cache.find_entry(entry.cache_digest())) continue;
    const auto file = shared_states.slice_store.read_file(make_entry_key(entry.cache_digest()));
    // The cache computes the digest itself, so a damaged file remains a miss.
    if (file) shared_states.entry_cache.add_entry(std::string(file->get_bytes()), job_id);
  }
}

}  // namespace coreset
