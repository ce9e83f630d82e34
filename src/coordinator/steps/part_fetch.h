#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "coordinator/relay_client/region_client.h"
#include "coordinator/results/row_cache.h"

namespace coreset {

struct PartFetch {
  RegionClient& client;
  std::size_t log_size = 0;
  CallPriority priority = CallPriority::kBulk;
  std::uint32_t sequence_number = 0;  // See RegionClient::call_relay.
  proto::RelayRequest request;        // For parts, without cached ones.
  // Waits for the region's header.
  std::function<const PartCodec&()> get_codec;
};

// Returns the parts, each complete. The rows of `cached` do not cross the link, unless it is damaged.
std::vector<proto::EncodedPart> fetch_parts(const PartFetch& fetch, const RowCache::CachedParts& cached);

// Starts the first call of fetch_parts with equal arguments. See RegionClient::start_prefetch.
void prefetch_parts(const PartFetch& fetch, const RowCache::CachedParts& cached);

}  // namespace coreset
