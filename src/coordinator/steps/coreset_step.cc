#include "coordinator/steps/coreset_step.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>

#include "base/message.h"

namespace coreset {
namespace {

// Per region. A part of cached rows is small, so this many are needed to hide the round trips.
constexpr std::size_t kStreamCount = 8;
constexpr std::size_t kDecoderCount = 8;
// Of a part's expected row count. The hashes of a much larger coreset would take more bytes than its rows save.
constexpr std::uint64_t kMaxCachedRowRatio = 4;

}  // namespace

CoresetTransfer::CoresetTransfer(JobOperation& operation, const RegionClients& regions, CoresetRequest request)
    : operation_(operation),
      request_(std::move(request)),
      cached_jobs_(operation.dependencies.context.open_cached_jobs()) {
  operation.progress.start_step("coreset");
  std::vector<BlobReader*> cache_sources;
  if (request_.attempt > 0) cache_sources.push_back(&operation.dependencies.context);
  for (const auto& job : cached_jobs_) cache_sources.push_back(job.get());

  for (std::size_t region = 0; region < regions.size(); ++region) {
    proto::RelayLogEntry entry;
    const proto::PartLayout& layout = (*entry.mutable_coreset_plan() = request_.plans[region]).layout();
    RegionClient& client = *regions[region];
    client.append_entry(entry);
    downloads_.emplace_back(client, client.get_log_size()).part_tasks.resize(get_part_count(layout));
    for (std::size_t index = 0; index < get_part_count(layout); ++index) {
      parts_.push_back({region, index, get_part_range(layout, index),
                        get_part_key(request_.attempt, client.get_region().name(), index)});
    }
  }
  std::ranges::stable_sort(
      parts_, {}, [](const PartLocation& part) { return std::pair(!part.range.is_priority, part.range.end_fraction); });

  boost::scope::scope_exit join_started_tasks([this] { join_tasks(); });
  for (RegionDownload& download : downloads_) {
    download.cache_task = start_task([&download, cache_sources, this] {
      download.cache.emplace(cache_sources, download.client.get_region().name(), request_.dimension);
    });
    download.header_task = start_task([this, &download] { download_header(download); });
  }
  for (const PartLocation& part : parts_)
    downloads_[part.region].part_tasks[part.part_index] = start_task([this, &part] { download_part(part); });
  join_started_tasks.set_active(false);
}

CoresetTransfer::~CoresetTransfer() { join_tasks(); }

void CoresetTransfer::join_tasks() {
  const auto join_task = [](const std::shared_future<void>& task) {
    if (task.valid()) task.wait();
  };
  if (finished_part_count_ < parts_.size()) operation_.stop_tasks();
  for (const RegionDownload& download : downloads_) {
    join_task(download.cache_task);
    join_task(download.header_task);
    std::ranges::for_each(download.part_tasks, join_task);
  }
}

std::shared_future<void> CoresetTransfer::start_task(std::function<void()> task) {
  return operation_.dependencies.runtime.start_task([this, task = std::move(task)] { operation_.run_task(task); });
}

void CoresetTransfer::download_header(RegionDownload& download) {
  JobContext& context = operation_.dependencies.context;
  const std::string key = get_header_key(request_.attempt, download.client.get_region().name());
  std::optional<std::string> blob = context.load_blob(key);
  if (!blob) {
    proto::RelayRequest request;
    request.mutable_header();
    auto header = parse_message<proto::RegionHeader>(download.client.call_relay("coreset", request, download.log_size));
    if (!header.has_initial_centers()) *header.mutable_initial_centers() = request_.initial_centers;
    context.store_blob(key, blob.emplace(header.SerializeAsString()));
  }
  download.codec = std::make_unique<PartCodec>(parse_message<proto::RegionHeader>(*blob));
}

std::optional<proto::EncodedPart> CoresetTransfer::fetch_part(const PartLocation& part, const CachedParts& cached) {
  RegionDownload& download = downloads_[part.region];
  proto::RelayRequest request;
  request.mutable_part()->set_part_index(part.part_index);
  for (const proto::EncodedPart& cached_part : cached.parts)
    request.mutable_part()->add_cached_parts()->set_digest(cached_part.digest());
  const auto call_relay = [&] {
    return parse_message<proto::PartReply>(download.client.call_relay("coreset", request, download.log_size));
  };
  proto::PartReply reply = call_relay();
  if (reply.has_part() && reply.part().reused_row_count() == 0) return std::move(*reply.mutable_part());

  QuantizedRows cached_rows;
  try {
    cached_rows = cached.decode_rows();
  } catch (const Error&) {
    return std::nullopt;
  }
  if (!reply.has_part()) {
    for (std::size_t row = 0, index = 0; proto::CachedPart& listed : *request.mutable_part()->mutable_cached_parts()) {
      const std::size_t end = row + cached.parts[index++].attributes().row_count();
      for (; row < end; ++row) listed.add_hashes(cached_rows.compute_hash(row));
    }
    reply = call_relay();
  }
  return get_codec(part.region).complete_part(std::move(reply), cached_rows);
}

void CoresetTransfer::download_part(const PartLocation& part) {
  RegionDownload& download = downloads_[part.region];
  if (part.part_index >= kStreamCount) download.part_tasks[part.part_index - kStreamCount].get();
  JobContext& context = operation_.dependencies.context;
  std::optional<proto::EncodedPart> encoded = context.load_blob(part.key).transform(parse_message<proto::EncodedPart>);
  if (!encoded) {
    download.cache_task.get();
    const double row_count = static_cast<double>(request_.plans[part.region].expected_row_count()) *
                             (part.range.end_fraction - part.range.first_fraction);
    encoded = fetch_part(part, download.cache->find_parts(part.range, kMaxCachedRowRatio * std::llround(row_count)));
    if (!encoded) encoded = fetch_part(part, {});
    context.store_blob(part.key, encoded.value().SerializeAsString());
  }
  reused_row_count_ += encoded->reused_row_count();
  reused_size_bytes_ += encoded->reused_row_count() > 0 ? encoded->reused_rows().size() : 0;
  operation_.progress.advance_transfer(1 / static_cast<double>(parts_.size()));
  if (++finished_part_count_ == parts_.size()) operation_.progress.finish_step("coreset");
}

std::vector<std::string> CoresetTransfer::list_header_keys() const {
  std::vector<std::string> keys;
  keys.reserve(downloads_.size());
  for (const RegionDownload& download : downloads_)
    keys.push_back(get_header_key(request_.attempt, download.client.get_region().name()));
  return keys;
}

std::uint64_t CoresetTransfer::get_row_count() const {
  std::uint64_t row_count = 0;
  for (const proto::CoresetPlan& plan : request_.plans) row_count += plan.expected_row_count();
  return row_count;
}

const PartCodec& CoresetTransfer::get_codec(std::size_t region) const {
  downloads_[region].header_task.get();
  return *downloads_[region].codec;
}

PartRows CoresetTransfer::read_part(const PartLocation& part) const {
  downloads_[part.region].part_tasks[part.part_index].get();
  return load_part(operation_.dependencies.context, part.key, get_codec(part.region));
}

CoresetSample CoresetTransfer::read_rows(SampleRange range) {
  const auto [first_fraction, end_fraction, end_age] = range;
  std::vector<PartLocation> parts = parts_;
  std::erase_if(parts, [&](const PartLocation& part) {
    return !part.range.is_priority && !part.range.overlaps({false, first_fraction, end_fraction});
  });
  std::vector<SampledPart> samples(parts.size());
  run_concurrently(operation_.dependencies.runtime, parts.size(), kDecoderCount, [&](std::size_t index) {
    operation_.run_task([&] {
      const bool is_priority = parts[index].range.is_priority;
      const PartCodec& codec = get_codec(parts[index].region);
      const PartRows rows = read_part(parts[index]);
      samples[index] = sample_part(codec, rows, codec.rescale_weights(rows.attributes, is_priority),
                                   {is_priority, first_fraction, end_fraction});
    });
  });
  CoresetSample sample{assemble_sample(samples, request_.dimension)};
  sample.roles.resize(sample.rows.weights.size());
  return sample;
}

DeliveredError CoresetTransfer::get_delivered_error() const {
  DeliveredError error;
  for (std::size_t region = 0; region < downloads_.size(); ++region) {
    error.anchor_cost += get_codec(region).get_header().anchor_cost();
    error.variance += get_codec(region).get_header().variance();
    error.noise_cost += get_codec(region).get_header().noise_cost();
  }
  return error;
}

proto::Reuse CoresetTransfer::wait_for_parts() const {
  for (const RegionDownload& download : downloads_) {
    download.header_task.get();
    for (const auto& task : download.part_tasks) task.get();
  }
  proto::Reuse reuse;
  reuse.set_row_count(reused_row_count_);
  reuse.set_size_bytes(reused_size_bytes_);
  return reuse;
}

}  // namespace coreset
