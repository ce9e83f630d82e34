#include "coordinator/steps/coreset_transfer.h"

#include "base/hash.h"
#include "codec/residual_codec.h"

namespace coreset {
namespace {

constexpr double kTransferProgressFraction = 0.65;

}  // namespace

CoresetTransfer::CoresetTransfer(JobOperation& operation, const RegionClients& regions, const JobPlan& plan,
                                 std::span<const proto::CoresetPlan> coreset_plans)
    : operation_(operation), dimension_(plan.dimension), streams_(regions.size()) {
  operation.progress.start_step("coreset");
  for (const proto::CoresetPlan& coreset_plan : coreset_plans) {
    download_count_ += coreset_plan.part_ends_size() + (coreset_plan.is_complete() ? 0 : 1);
  }
  for (std::size_t region = 0; region < regions.size(); ++region) {
    const proto::CoresetPlan& coreset_plan = coreset_plans[region];
    RegionStream& stream = streams_[region];
    if (!coreset_plan.is_complete()) {
      proto::RelayRequest call;
      call.mutable_anchors();
      stream.sample.set_anchors_key(fmt::format("anchors/{}", region));
      stream.anchors = start_download(*regions[region], "anchors", stream.sample.anchors_key(), call, {});
    }
    for (int part = 0; part < coreset_plan.part_ends_size(); ++part) {
      proto::RelayRequest call;
      call.mutable_part()->set_part_index(part);
      stream.sample.add_part_keys(fmt::format("part/0/{}/{}", region, part));
      stream.parts.push_back(
          start_download(*regions[region], "coreset", *stream.sample.part_keys().rbegin(), call,
                         part < kStreamCount ? std::shared_future<void>() : stream.parts[part - kStreamCount]));
    }
  }
}

CoresetTransfer::~CoresetTransfer() {
  if (finished_count_ < download_count_) operation_.stop_tasks();
  for (const RegionStream& stream : streams_) {
    if (stream.anchors.valid()) stream.anchors.wait();
    for (const auto& part : stream.parts) part.wait();
  }
}

std::shared_future<void> CoresetTransfer::start_download(RegionClient& region, const char* step, std::string key,
                                                         proto::RelayRequest call,
                                                         std::shared_future<void> predecessor) {
  std::uint64_t& checksum = checksums_[key];
  return operation_.dependencies.runtime.start_task([this, &checksum, &region, log_size = region.get_log_size(), step,
                                                     key = std::move(key), call = std::move(call),
                                                     predecessor = std::move(predecessor)] {
    operation_.run_task([&] {
      if (predecessor.valid()) predecessor.get();
      JobContext& context = operation_.dependencies.context;
      std::optional<std::string> payload = context.load_blob(key);
      if (!payload) context.store_blob(key, payload.emplace(region.call_relay(step, call, log_size)));
      checksum = compute_checksum(*payload);
      operation_.progress.advance_fraction(kTransferProgressFraction / static_cast<double>(download_count_));
      if (++finished_count_ == download_count_) operation_.progress.finish_step("coreset");
    });
  });
}

const SampleDecoder& CoresetTransfer::get_decoder(std::size_t region) {
  RegionStream& stream = streams_[region];
  if (!stream.decoder) {
    if (stream.anchors.valid()) stream.anchors.get();
    stream.parts.front().get();
    stream.decoder = std::make_unique<SampleDecoder>(operation_.dependencies.context, stream.sample, dimension_);
  }
  return *stream.decoder;
}

DecodedPart CoresetTransfer::decode_part(std::size_t region, std::size_t part_index) {
  const SampleDecoder& decoder = get_decoder(region);
  streams_[region].parts[part_index].get();
  return decoder.decode_part(part_index);
}

}  // namespace coreset
