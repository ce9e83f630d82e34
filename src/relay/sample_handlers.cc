#include "relay/sample_handlers.h"

#include <tuple>
#include <utility>

#include "algorithm/sampling/region_totals.h"
#include "base/error.h"
#include "relay/anchor_handler.h"
#include "relay/step_handlers.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

class RelaySiteChannel final : public SiteChannel {
 public:
  explicit RelaySiteChannel(StepContext& context)
      : sites_(context.get_sites()), access_(context.access), runtime_(context.runtime) {}

  [[nodiscard]] std::size_t get_site_count() const override { return sites_.get_site_count(); }

  void fill_slots(SiteSlots& slots, const std::function<std::string(std::size_t)>& fetch_slot) override {
    sites_.fill_slots(access_, slots, fetch_slot);
  }

  void run_streams(std::span<const RowStream> streams, const std::function<void(std::size_t)>& fetch_stream) override {
    sites_.run_streams(access_, streams, fetch_stream);
  }

  void run_together(const std::function<void()>& first, const std::function<void()>& second) override {
    run_concurrently(runtime_, 2, 2, [&](std::size_t index) { (index == 0 ? first : second)(); });
  }

  std::string call_site(std::size_t site, const proto::SamplingRequest& request,
                        std::uint64_t max_reply_bytes) override {
    proto::SiteRequest site_request;
    *site_request.mutable_sampling() = request;
    return sites_.call_site(access_, get_step_name(request), site, std::move(site_request), max_reply_bytes);
  }

 private:
  const RegionSites& sites_;
  SiteAccess& access_;
  Runtime& runtime_;
};

class StoredSlices final : public SliceCache {
 public:
  explicit StoredSlices(const StepContext& context)
      : store_(context.shared_states.slice_store), owner_(get_slice_owner(context)) {}

  Contents open_slice(const std::string& key) override { return view_file(store_.open_file(owner_, add_version(key))); }

  ByteSink create_slice(const std::string& key) override {
    sink_ = store_.create_file(owner_, add_version(key));
    return [this](std::string_view bytes) { sink_->append_bytes(bytes); };
  }

  Contents commit_slice() override { return view_file(std::exchange(sink_, nullptr)->commit_file()); }

 private:
  static std::string add_version(const std::string& key) { return fmt::format("slice {} {}", kProtocolVersion, key); }
  static Contents view_file(const std::shared_ptr<const SliceFile>& file) {
    return {file ? file->get_bytes() : std::string_view(), file};
  }

  SliceStore& store_;
  SliceOwner owner_;
  std::unique_ptr<SliceSink> sink_;
};

ReservoirInputs read_inputs(const StepContext& context) {
  ReservoirInputs inputs{.setup = context.get_sites().get_setup(),
                         .slices = context.get_entry(proto::RelayLogEntry::kSlices).slices()};
  for (const proto::RelayLogEntry* entry : context.log) {
    if (entry->has_sampling()) inputs.log.append_entry(entry->sampling());
  }
  if (const auto* entry = context.find_entry(proto::RelayLogEntry::kInheritedHeader)) {
    inputs.predictions = entry->inherited_header().initial_centers();
    inputs.anchors = entry->inherited_header().anchors();
  } else if (const auto* centers = context.find_entry(proto::RelayLogEntry::kInitialCenters)) {
    inputs.predictions = centers->initial_centers();
  }
  return inputs;
}

}  // namespace

struct SampleState {
  // Starts or continues a request. A late copy of an earlier one is refused, since it would make the sites start over.
  void advance_position(const StepContext& context, const proto::SamplingRequest& request) {
    const std::tuple position(context.access.epoch, context.access.seed_log_size, request.operation_case(),
                              request.draw().round());
    if (position < latest_position) {
      throw Error(ErrorCode::kConflict, "cannot serve step={} in epoch={}: a later request has superseded it",
                  get_step_name(request), context.access.epoch);
    }
    std::get<0>(latest_position) = context.access.epoch;
    if (std::exchange(latest_position, position) != position) replies.clear();
  }

  const proto::ReservoirSummary& collect_reservoir(StepContext& context, const proto::CollectRequest& limits) {
    if (sample != nullptr) return summary;
    proto::SamplingRequest request;
    request.mutable_collect();
    advance_position(context, request);
    if (!collector) collector.emplace(read_inputs(context), slices.emplace(context));
    RelaySiteChannel sites(context);
    try {
      summary = collector->collect_reservoir(sites, limits);
    } catch (const BlockedRequest&) {
      throw;
    } catch (...) {
      collector.reset();
      throw;
    }
    if (summary.outcome() != proto::ReservoirSummary::COLLECTED) return summary;
    RegionSample& collected = collector->get_sample();
    if (const auto* entry = context.find_entry(proto::RelayLogEntry::kInheritedHeader))
      summary.set_forecast(forecast_coreset(collected, entry->inherited_header()).SerializeAsString());
    sample = &collected;
    return summary;
  }

  std::tuple<std::uint64_t, std::size_t, proto::SamplingRequest::OperationCase, std::uint32_t> latest_position;
  SiteSlots replies;
  std::optional<StoredSlices> slices;
  std::optional<ReservoirCollector> collector;
  proto::ReservoirSummary summary;
  RegionSample* sample = nullptr;  // In `collector`, once it is complete.
};

SliceOwner get_slice_owner(const StepContext& context) {
  return {context.client.get_job_id(), context.get_sites().get_setup().pin_index()};
}

RegionSample& collect_sample(StepContext& context) {
  const auto state = context.states.sample.lock();
  const auto outcome = state->collect_reservoir(context, {}).outcome();
  check_argument(state->sample != nullptr, "cannot use the reservoir: outcome={}", std::to_underlying(outcome));
  return *state->sample;
}

std::string handle_sampling(StepContext& context) {
  const proto::SamplingRequest& request = context.request.sampling();
  const auto state = context.states.sample.lock();
  if (request.has_collect()) return state->collect_reservoir(context, request.collect()).SerializeAsString();
  RelaySiteChannel sites(context);
  state->advance_position(context, request);
  return fetch_region_total(SamplingPlan(context.get_sites().get_setup().job()), request, sites, state->replies);
}

}  // namespace coreset
