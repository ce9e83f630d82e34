#include "relay/region_operation.h"

#include "base/message.h"
#include "proto/protocol.pb.h"
#include "rpc/site_status.h"

namespace coreset {

proto::RegionStatus poll_sites(const proto::RegionOperation& request, std::uint64_t epoch, Transport& transport,
                               Runtime& runtime) {
  std::vector<proto::SiteStatus> statuses(request.sites_size());
  run_concurrently(runtime, statuses.size(), statuses.size(), [&](std::size_t index) {
    const std::string& site = request.sites(static_cast<int>(index));
    const bool has_other_holder = request.holders().contains(site);
    proto::SiteOperation operation = request.operation();
    if (has_other_holder) operation.set_replica_of(site);
    proto::SiteRequest site_request;
    site_request.set_epoch(epoch);
    site_request.set_site_operation(operation.SerializeAsString());
    try {
      ByteCount byte_count;
      const std::string reply =
          transport.call(has_other_holder ? request.holders().at(site) : site, site_request.SerializeAsString(),
                         {.max_reply_bytes = 2 * kMaxSiteStatusBytes}, byte_count);
      statuses[index] = parse_message<proto::SiteStatus>(parse_message<proto::SiteReply>(reply).payload());
    } catch (const Error& error) {
      statuses[index] = make_unreachable_status(error);
    }
  });
  proto::RegionStatus reply;
  reply.mutable_sites()->Assign(statuses.begin(), statuses.end());
  return reply;
}

}  // namespace coreset
