#include "coordinator/steps/part_fetch.h"

#include <ranges>

#include "base/message.h"

namespace coreset {
namespace {

proto::RelayRequest make_request(const PartFetch& fetch, const RowCache::CachedParts& cached) {
  proto::RelayRequest request = fetch.request;
  for (const proto::EncodedPart& part : cached.parts)
    request.mutable_parts()->add_cached_parts()->set_digest(part.digest());
  return request;
}

}  // namespace

void prefetch_parts(const PartFetch& fetch, const RowCache::CachedParts& cached) {
  fetch.client.start_prefetch("coreset", make_request(fetch, cached), fetch.priority, fetch.sequence_number);
}

std::vector<proto::EncodedPart> fetch_parts(const PartFetch& fetch, const RowCache::CachedParts& cached) {
  proto::RelayRequest request = make_request(fetch, cached);
  proto::PartsRequest& parts_request = *request.mutable_parts();
  const auto call_relay = [&] {
    auto reply = parse_message<proto::PartsReply>(
        fetch.client.call_relay("coreset", request, fetch.log_size, fetch.priority, fetch.sequence_number));
    const bool may_lack_hashes = !cached.parts.empty() && parts_request.cached_parts(0).hashes().empty();
    check_argument(
        reply.parts_size() == parts_request.part_numbers_size() || (reply.parts().empty() && may_lack_hashes),
        "cannot use a relay's reply: part_count={}, expected {}", reply.parts_size(),
        parts_request.part_numbers_size());
    return reply;
  };
  proto::PartsReply reply = call_relay();
  if (!reply.parts().empty() &&
      std::ranges::max(reply.parts() | std::views::transform(&proto::EncodedPart::reused_row_count)) == 0)
    return {std::from_range, *reply.mutable_parts() | std::views::as_rvalue};

  check_argument(!cached.parts.empty(), "cannot use a relay's reply: it reuses rows, but cached_part_count=0");
  QuantizedRows cached_rows;
  try {
    cached_rows = cached.decode_rows();
  } catch (const Error&) {
    return fetch_parts(fetch, {});
  }
  if (reply.parts().empty()) {
    for (std::size_t row = 0;
         auto [listed, part] : std::views::zip(*parts_request.mutable_cached_parts(), cached.parts)) {
      for (const std::size_t end = row + part.attributes().row_count(); row < end; ++row)
        listed.add_hashes(cached_rows.compute_hash(row));
    }
    reply = call_relay();
  }
  return fetch.get_codec().complete_parts(std::move(reply), cached_rows);
}

}  // namespace coreset
