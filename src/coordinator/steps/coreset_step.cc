#include "coordinator/steps/coreset_step.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "algorithm/budget/coordinator_resources.h"
#include "algorithm/coreset/anchor_weights.h"
#include "algorithm/coreset/part_batches.h"
#include "algorithm/solver/coreset_solver.h"
#include "base/hash.h"
#include "base/message.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// Per region. A reply of cached rows is small, so this many are needed to hide the round trips.
constexpr std::size_t kStreamCount = 8;
// The solver waits for the header and the first batches, so they share the relay with no others. The others do not
// wait for those batches' ranges: one stalled connection would leave the link idle.
constexpr std::size_t kFirstStreamCount = 2;
// Of the expected row count. The hashes of a much larger coreset would take more bytes than its rows save.
constexpr double kMaxCachedRowRatio = 4;

RegionKeys make_keys(const std::string& region, const RegionCoresetRequest& request, const std::string& header) {
  proto::PartIndex index;
  index.set_header_digest(compute_checksum(header));
  for (const SliceSummary& slice : request.slices) index.add_slice_digests(slice.digest);
  *index.mutable_layout() = request.plan.layout();
  return {region, std::move(index)};
}

// Returns nothing if the provisional header of `region` is missing or damaged.
std::optional<proto::EncodedAnchors> load_provisional_anchors(BlobReader& blobs, const std::string& region) {
  try {
    if (const auto keys = RegionKeys::load_keys(blobs, kProvisionalAttempt, region))
      return parse_message<proto::RegionHeader>(load_required_blob(blobs, keys->get_header_key())).anchors();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
  }
  return std::nullopt;
}

}  // namespace

CoresetTransfer::CoresetTransfer(JobOperation& operation, const RegionClients& regions, DecodedParts& decoded_parts,
                                 CoresetRequest request, bool should_download)
    : operation_(operation),
      decoded_parts_(decoded_parts),
      request_(std::move(request)),
      cached_jobs_(is_provisional() ? decltype(cached_jobs_)() : operation.dependencies.context.open_cached_jobs()) {
  if (should_download) operation.progress.start_step("coreset");
  for (const auto [client, region] : std::views::zip(regions, request_.regions)) {
    if (region.inherited_header == nullptr && !is_provisional()) {
      proto::RelayLogEntry entry;
      *entry.mutable_coreset_plan() = region.plan;
      client->append_entry(entry);
    }
    downloads_.emplace_back(*client, client->get_log_size());
    list_region_parts(downloads_.size() - 1);
  }
  std::ranges::stable_sort(
      parts_, {}, [](const PartLocation& part) { return std::pair(!part.range.is_priority, part.range.end_fraction); });
  const std::set<std::string> stored_keys = link_blobs();
  for (std::size_t region = 0; region < regions.size(); ++region) plan_batches(region, stored_keys);
  if (!should_download) return;
  for (const RegionDownload& download : downloads_) open_download_count_ += 1 + download.batches.size();
  check_free_space(stored_keys.empty() ? regions.size() : 0);
  const auto stored_count = std::ranges::count_if(parts_, [](const PartLocation& part) { return !part.batch_index; });
  operation.progress.advance_transfer(static_cast<double>(stored_count) / static_cast<double>(parts_.size()));

  boost::scope::scope_exit join_started_tasks([this] { join_tasks(); });
  for (std::size_t region = 0; region < regions.size(); ++region) {
    RegionDownload& download = downloads_[region];
    const bool is_stored = download.keys && stored_keys.contains(download.keys->get_header_key());
    download.header_task = start_task([this, region, is_stored] { download_header(region, is_stored); });
    if (!is_provisional()) download.totals_task = start_task([this, region] { download_totals(region); });
    download.batch_progress.resize(download.batches.size());
    for (std::size_t index = 0; index < std::min(kStreamCount, download.batches.size()); ++index)
      download.stream_tasks.push_back(start_task([this, region, index] { download_stream(region, index); }));
  }
  join_started_tasks.set_active(false);
}

void CoresetTransfer::prefetch_batches(JobOperation& operation, const RegionClients& regions,
                                       DecodedParts& decoded_parts, CoresetRequest request) {
  const CoresetTransfer transfer(operation, regions, decoded_parts, std::move(request), /*should_download=*/false);
  for (const auto [region, download] : std::views::enumerate(transfer.downloads_)) {
    for (std::size_t index = 0; index < std::min(kStreamCount, download.batches.size()); ++index)
      prefetch_parts(transfer.plan_fetch(download.batches[index]), transfer.find_cached_parts(region, index));
  }
}

CoresetTransfer::~CoresetTransfer() { join_tasks(); }

void CoresetTransfer::join_tasks() {
  const auto join_task = [](const std::shared_future<void>& task) {
    if (task.valid()) task.wait();
  };
  if (open_download_count_ > 0) operation_.stop_tasks();
  for (const RegionDownload& download : downloads_) {
    join_task(download.header_task);
    join_task(download.totals_task);
    std::ranges::for_each(download.stream_tasks, join_task);
  }
}

proto::RelayRequest CoresetTransfer::make_request(std::size_t region) const {
  proto::RelayRequest request;
  if (!is_provisional()) return request;
  request.mutable_provisional()->set_slice_count(request_.regions[region].slices.size());
  *request.mutable_provisional()->mutable_plan() = request_.regions[region].plan;
  return request;
}

std::shared_future<void> CoresetTransfer::start_task(std::function<void()> task) {
  return operation_.dependencies.runtime.start_task([this, task = std::move(task)] { operation_.run_task(task); });
}

void CoresetTransfer::list_region_parts(std::size_t region) {
  const RegionCoresetRequest& request = request_.regions[region];
  const std::vector<double> shares = list_slice_shares(request.slices);
  for (std::size_t index = 0; index < get_part_count(request.plan.layout()); ++index) {
    for (std::size_t slice = 0; slice < shares.size(); ++slice) {
      parts_.push_back({region, slice, index, get_part_range(request.plan.layout(), index), request.slices[slice].age,
                        estimate_part_row_count(request.plan, index, shares[slice])});
    }
  }
}

std::set<std::string> CoresetTransfer::link_blobs() {
  JobContext& context = operation_.dependencies.context;
  std::vector<std::string> keys;
  for (auto [download, request] : std::views::zip(downloads_, request_.regions)) {
    const std::string& name = download.client.get_region().name();
    if (request.inherited_header != nullptr) {
      download.header = request.inherited_header->SerializeAsString();
    } else if (const auto stored = RegionKeys::load_keys(context, request_.attempt, name)) {
      download.header = load_required_blob(context, stored->get_header_key());
    }
    if (download.header)
      keys.push_back(download.keys.emplace(make_keys(name, request, *download.header)).get_header_key());
  }
  for (const PartLocation& part : parts_) {
    if (const auto& region_keys = downloads_[part.region].keys)
      keys.push_back(region_keys->get_part_key(part.slice, part.part_index));
  }
  return keys.empty() ? std::set<std::string>() : context.link_blobs(keys);
}

void CoresetTransfer::plan_batches(std::size_t region, const std::set<std::string>& stored_keys) {
  RegionDownload& download = downloads_[region];
  std::vector<PartLocation*> missing_parts;
  std::vector<ExpectedPart> expected_parts;
  for (PartLocation& part : parts_) {
    if (part.region != region) continue;
    if (download.keys && stored_keys.contains(download.keys->get_part_key(part.slice, part.part_index))) continue;
    missing_parts.push_back(&part);
    expected_parts.push_back({part.part_index, part.expected_row_count});
  }
  for (auto part = missing_parts.begin(); const std::size_t size : divide_into_batches(request_.plan, expected_parts)) {
    download.batches.emplace_back(part, part + static_cast<std::ptrdiff_t>(size));
    for (std::size_t index = 0; index < size; ++index) (*part++)->batch_index = download.batches.size() - 1;
  }

  RowCache& cache = download.cache.emplace(
      download.client.get_region().name(), request_.plan.dimension,
      std::set(std::from_range, request_.regions[region].slices | std::views::transform(&SliceSummary::digest)));
  JobContext& context = operation_.dependencies.context;
  if (!missing_parts.empty()) cache.add_job(context, request_.attempt);
  if (request_.provisional != nullptr) request_.provisional->downloads_[region].header_task.get();
  if (request_.attempt == 0) download.has_provisional_rows = cache.add_attempt(context, kProvisionalAttempt);
  if (missing_parts.empty()) return;
  for (const auto& job : cached_jobs_) cache.add_job(*job, kMaxAttemptCount);
}

void CoresetTransfer::check_free_space(std::size_t new_header_count) const {
  double row_count = 0;
  for (const PartLocation& part : parts_) row_count += part.batch_index ? part.expected_row_count : 0;
  const double row_bytes = estimate_coded_row_bytes(request_.plan, request_.regions.front().plan.explained_share());
  operation_.dependencies.context.check_free_space(
      estimate_result_bytes(request_.plan, row_count * row_bytes, new_header_count));
}

// The anchors are a request of their own, so that they cross the link while the relay trains the row model.
proto::RegionHeader CoresetTransfer::fetch_header(std::size_t region) const {
  const RegionDownload& download = downloads_[region];
  proto::RegionHeader header;
  std::optional<proto::EncodedAnchors> anchors;
  const auto call_relay = [&](proto::Empty* (proto::RelayRequest::*set_operation)()) {
    proto::RelayRequest request = make_request(region);
    (request.*set_operation)();
    return download.client.call_relay("coreset", request, download.log_size);
  };
  run_concurrently(operation_.dependencies.runtime, 2, 2, [&](std::size_t index) {
    operation_.run_task([&] {
      if (index == 0) {
        header = parse_message<proto::RegionHeader>(call_relay(&proto::RelayRequest::mutable_header));
        return;
      }
      if (const auto& wait_for_anchors = request_.regions[region].wait_for_anchors) anchors = wait_for_anchors();
      if (download.has_provisional_rows)
        anchors = load_provisional_anchors(operation_.dependencies.context, download.client.get_region().name());
      if (!anchors)
        anchors = parse_message<proto::EncodedAnchors>(call_relay(&proto::RelayRequest::mutable_anchor_points));
    });
  });
  *header.mutable_anchors() = std::move(anchors).value();
  return header;
}

void CoresetTransfer::download_header(std::size_t region, bool is_stored) {
  RegionDownload& download = downloads_[region];
  const std::string& name = download.client.get_region().name();
  if (!download.header) {
    proto::RegionHeader header = fetch_header(region);
    *header.mutable_initial_centers() = *request_.regions[region].initial_centers;
    download.keys = make_keys(name, request_.regions[region], download.header.emplace(header.SerializeAsString()));
  }
  const std::string header = std::exchange(download.header, std::nullopt).value();
  const std::string header_key = download.keys.value().get_header_key();
  const std::string index = download.keys.value().get_index().SerializeAsString();
  std::map<std::string, std::string_view> blobs{{get_index_key(request_.attempt, name), index}};
  if (!is_stored) blobs[header_key] = header;
  operation_.dependencies.context.store_blobs(blobs);
  if (is_provisional()) return finish_download(0);
  download.codec = decoded_parts_.decode_header(header_key, header);
}

void CoresetTransfer::download_totals(std::size_t region) {
  RegionDownload& download = downloads_[region];
  JobContext& context = operation_.dependencies.context;
  const std::string key = fmt::format("totals/{}/{}", request_.attempt, download.client.get_region().name());
  std::optional<std::string> payload = context.load_blob(key);
  if (!payload) {
    proto::RelayRequest request;
    request.mutable_coreset_totals();
    payload = download.client.call_relay("coreset", request, download.log_size);
    context.store_blob(key, *payload);
  }
  const auto totals = parse_message<proto::CoresetTotals>(*payload);
  download.outcome = totals.outcome();
  const std::size_t anchor_count = get_codec(region).get_anchors().row_count;
  download.weights.emplace(decode_anchor_weights(totals.anchor_weights(), anchor_count), anchor_count,
                           request_.stratum_factors);
  finish_download(0);
}

void CoresetTransfer::download_stream(std::size_t region, std::size_t stream_index) {
  auto batches = downloads_[region].batch_progress | std::views::enumerate | std::views::drop(stream_index) |
                 std::views::stride(kStreamCount);
  const boost::scope::scope_exit end_batches([&] {
    for (const auto [index, batch] : batches) batch.end.request_stop();
  });
  for (const auto [index, batch] : batches) {
    download_batch(region, index);
    batch.is_complete = true;
    batch.end.request_stop();
  }
}

void CoresetTransfer::wait_for_batch(std::size_t region, std::size_t batch_index) const {
  const RegionDownload& download = downloads_[region];
  const BatchProgress& batch = download.batch_progress[batch_index];
  while (!batch.end.stop_requested())
    operation_.dependencies.runtime.sleep_for(std::chrono::hours(1), batch.end.get_token());
  // Rethrows the stream's failure.
  if (!batch.is_complete) download.stream_tasks[batch_index % kStreamCount].get();
}

void CoresetTransfer::wait_for_overlapping_parts(const PartLocation& part) const {
  for (const PartLocation& other : parts_) {
    if (other.region == part.region && other.slice == part.slice && other.range.overlaps(part.range) &&
        other.batch_index)
      wait_for_batch(other.region, *other.batch_index);
  }
}

RowCache::CachedParts CoresetTransfer::find_cached_parts(std::size_t region, std::size_t batch_index) const {
  const RegionDownload& download = downloads_[region];
  const RegionCoresetRequest& request = request_.regions[region];
  const std::span<const PartLocation* const> parts = download.batches[batch_index];
  std::vector<RowCache::Query> queries;
  for (const PartLocation* part : parts) {
    queries.push_back({request.slices[part->slice].digest, part->range});
    if (request_.provisional != nullptr) request_.provisional->wait_for_overlapping_parts(*part);
  }
  // The cached rows of a changed slice are candidates for every missing part of their range.
  const std::vector<double> shares = list_slice_shares(request.slices);
  double share = 0;
  for (const PartLocation* part : download.batches | std::views::join) {
    if (part->part_index >= parts.front()->part_index && part->part_index <= parts.back()->part_index)
      share += shares[part->slice] * (part->range.end_fraction - part->range.first_fraction);
  }
  const double max_row_count =
      kMaxCachedRowRatio * (share * static_cast<double>(request.plan.expected_row_count()) + 1);
  return download.cache.value().find_parts(queries, std::llround(max_row_count));
}

void CoresetTransfer::download_batch(std::size_t region, std::size_t batch_index) {
  const RegionDownload& download = downloads_[region];
  if (batch_index >= kFirstStreamCount) download.header_task.get();
  download_parts(download.batches[batch_index], find_cached_parts(region, batch_index));
  finish_download(download.batches[batch_index].size());
}

PartFetch CoresetTransfer::plan_fetch(std::span<const PartLocation* const> parts) const {
  const std::size_t region = parts.front()->region;
  const RegionDownload& download = downloads_[region];
  // The few batches of an inherited plan take a few round trips of the link's time. The warm start's get the first one.
  const bool is_eager =
      request_.regions[region].inherited_header != nullptr && download.batches.size() < kStreamCount &&
      parts.front()->range.first_fraction < list_warm_ranges(get_row_count(), request_.plan.k).back().end_fraction;
  PartFetch fetch{download.client, download.log_size, is_eager ? CallPriority::kEagerBulk : CallPriority::kBulk,
                  // The header has 0. Batches start concurrently, and the solver needs the earliest ones first.
                  static_cast<std::uint32_t>(1 + parts.front()->batch_index.value_or(0)), make_request(region),
                  [this, region] -> const PartCodec& { return get_codec(region); }};
  const std::size_t slice_part_count = get_part_count(request_.regions[region].plan.layout());
  for (const PartLocation* part : parts)
    fetch.request.mutable_parts()->add_part_numbers(part->slice * slice_part_count + part->part_index);
  return fetch;
}

void CoresetTransfer::download_parts(std::span<const PartLocation* const> parts,
                                     const RowCache::CachedParts& cached) const {
  const std::size_t region = parts.front()->region;
  std::vector<std::string> values;
  for (const proto::EncodedPart& encoded : fetch_parts(plan_fetch(parts), cached))
    values.push_back(encoded.SerializeAsString());
  std::map<std::string, std::string_view> blobs;
  for (const auto [part, value] : std::views::zip(parts, values))
    blobs[get_keys(region).get_part_key(part->slice, part->part_index)] = value;
  operation_.dependencies.context.store_blobs(blobs);
}

void CoresetTransfer::finish_download(std::size_t part_count) {
  const bool is_last = --open_download_count_ == 0;
  if (is_provisional()) return;
  operation_.progress.advance_transfer(static_cast<double>(part_count) / static_cast<double>(parts_.size()));
  if (is_last) operation_.progress.finish_step("coreset");
}

std::uint64_t CoresetTransfer::get_row_count() const {
  std::uint64_t row_count = 0;
  for (const RegionCoresetRequest& region : request_.regions) row_count += region.plan.expected_row_count();
  return row_count;
}

const RegionKeys& CoresetTransfer::get_keys(std::size_t region) const {
  downloads_[region].header_task.get();
  return downloads_[region].keys.value();
}

const PartCodec& CoresetTransfer::get_codec(std::size_t region) const {
  downloads_[region].header_task.get();
  return *downloads_[region].codec;
}

const RegionWeights& CoresetTransfer::get_weights(std::size_t region) const {
  downloads_[region].totals_task.get();
  return downloads_[region].weights.value();
}

template <typename Load>
auto CoresetTransfer::load_or_download_part(const PartLocation& part, const Load& load) const {
  if (part.batch_index) wait_for_batch(part.region, *part.batch_index);
  const std::string key = get_keys(part.region).get_part_key(part.slice, part.part_index);
  const auto decode_part = [&](bool is_linked) {
    const auto decoded = load(operation_.dependencies.context, key, downloads_[part.region].codec);
    reuses_.lock()->try_emplace(&part, is_linked ? decoded->size : decoded->reused_size);
    return std::shared_ptr<const decltype(decoded->rows)>(decoded, &decoded->rows);
  };
  const RegionCoresetRequest& request = request_.regions[part.region];
  try {
    return decode_part(request_.can_reuse_rows && !part.batch_index && request.inherited_header != nullptr &&
                       request.slices[part.slice].is_inherited);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss && error.get_code() != ErrorCode::kInvalidArgument) throw;
    spdlog::warn("job_id={} downloads key={} again: {}", operation_.specification.job_id(), key, error.what());
  }
  download_parts(std::array{&part}, {});
  return decode_part(false);
}

std::shared_ptr<const PartRows> CoresetTransfer::read_part(const PartLocation& part) const {
  return load_or_download_part(part, [](BlobReader& blobs, const std::string& key, const auto& codec) {
    return std::make_shared<DecodedPart<PartRows>>(load_part(blobs, key, *codec));
  });
}

std::shared_ptr<const RowAttributes> CoresetTransfer::read_attributes(const PartLocation& part) const {
  return load_or_download_part(part, [](BlobReader& blobs, const std::string& key, const auto& codec) {
    return std::make_shared<DecodedPart<RowAttributes>>(load_part_attributes(blobs, key, *codec));
  });
}

std::vector<SampledPart> CoresetTransfer::read_sampled_parts(SampleRange range) {
  std::vector<const PartLocation*> parts;
  for (const PartLocation& part : parts_) {
    if (is_part_sampled(part.range, range)) parts.push_back(&part);
  }
  std::vector<SampledPart> samples(parts.size());
  // The stored parts are decoded while the others arrive.
  std::vector<std::size_t> order(std::from_range, std::views::iota(0UZ, parts.size()));
  std::ranges::stable_partition(order, [&](std::size_t index) { return !parts[index]->batch_index; });
  run_concurrently(operation_.dependencies.runtime, parts.size(), get_thread_count(), [&](std::size_t position) {
    operation_.run_task([&] {
      samples[order[position]].part =
          load_or_download_part(*parts[order[position]], std::bind_front(&DecodedParts::read_part, &decoded_parts_));
    });
  });
  for (auto [sample, part] : std::views::zip(samples, parts))
    sample = {&get_weights(part->region), part->range.is_priority, std::move(sample.part), part->age};
  run_parallel(samples.size(), [&](std::size_t index) {
    SampledPart& sample = samples[index];
    sample.select_rows(sample.region_weights->rescale_weights(sample.part->attributes, sample.is_priority), range);
  });
  return samples;
}

CoresetSample CoresetTransfer::read_rows(SampleRange range) {
  return assemble_sample(read_sampled_parts(range), request_.plan.dimension, /*should_match_anchors=*/true);
}

SearchedSample CoresetTransfer::read_searched_rows(SampleRange range, Float64MatrixView centers) {
  const std::vector<SampledPart> parts = read_sampled_parts(range);
  SearchedSample sample{assemble_sample(parts, request_.plan.dimension, /*should_match_anchors=*/true), {}};
  sample.search = decoded_parts_.search_sample(parts, sample.rows.points, centers);
  return sample;
}

DeliveredError CoresetTransfer::get_delivered_error() const {
  std::vector<proto::CoresetOutcome> outcomes;
  for (const RegionDownload& download : downloads_) {
    download.totals_task.get();
    outcomes.push_back(download.outcome);
  }
  return merge_outcomes(outcomes, request_.regions.front().plan);
}

void CoresetTransfer::wait_for_parts() const {
  if (request_.provisional != nullptr) request_.provisional->wait_for_parts();
  for (const RegionDownload& download : downloads_) {
    (is_provisional() ? download.header_task : download.totals_task).get();
    for (const auto& task : download.stream_tasks) task.get();
  }
}

proto::Reuse CoresetTransfer::count_reused_rows() const {
  // Only a job without cached jobs sends provisional rows.
  if (std::ranges::any_of(downloads_, &RegionDownload::has_provisional_rows)) return {};
  for (const PartLocation& part : parts_) {
    if (!reuses_.lock()->contains(&part)) std::ignore = read_attributes(part);
  }
  proto::Reuse total;
  for (const auto reuses = reuses_.lock(); const proto::Reuse& reuse : *reuses | std::views::values) {
    total.set_row_count(total.row_count() + reuse.row_count());
    total.set_size_bytes(total.size_bytes() + reuse.size_bytes());
  }
  return total;
}

}  // namespace coreset
