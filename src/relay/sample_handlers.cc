#include "relay/sample_handlers.h"

#include <tuple>
#include <utility>

#include "algorithm/sampling/region_totals.h"
#include "algorithm/sampling/reservoir_collector.h"
#include "base/error.h"
#include "base/prefaulted_memory.h"
#include "relay/step_handlers.h"

namespace coreset {
namespace {

class RelaySiteChannel final : public SiteChannel {
 public:
  explicit RelaySiteChannel(StepContext& context) : sites_(context.get_sites()), access_(context.access) {}

  [[nodiscard]] std::size_t get_site_count() const override { return sites_.get_site_count(); }

  void fill_slots(SiteSlots& slots, const std::function<std::string(std::size_t)>& fetch_slot) override {
    sites_.fill_slots(access_, slots, fetch_slot);
  }

  void run_streams(std::span<const RowStream> streams, const std::function<void(std::size_t)>& fetch_stream) override {
    sites_.run_streams(access_, streams, fetch_stream);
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
};

}  // namespace

struct SharedSampleState {
  std::weak_ptr<PrefaultedMemory> latest_memory;  // Expires when its job is released.
};

struct SampleState {
  // The relay only waits while the sites read and seed, so it faults in the reservoir's memory then. It does not while
  // the previous job has its reservoir, which may be released before this job needs one.
  void prepare_memory(StepContext& context, bool is_required) {
    if (memory) return;
    const auto shared = context.shared_states.sample.lock();
    if (!is_required && !shared->latest_memory.expired()) return;
    shared->latest_memory = memory = std::make_shared<PrefaultedMemory>(
        is_required ? 0 : estimate_reservoir_size_bytes(context.get_sites().get_setup()));
  }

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

  std::tuple<std::uint64_t, std::size_t, proto::SamplingRequest::OperationCase, std::uint32_t> latest_position;
  SiteSlots replies;
  std::shared_ptr<PrefaultedMemory> memory;
  std::unique_ptr<ReservoirCollector> collector;
  std::optional<RegionSample> sample;
};

RegionSample& collect_sample(StepContext& context) {
  const proto::SamplingEntry& entry = context.get_entry(proto::RelayLogEntry::kSampling).sampling();
  check_argument(entry.has_rates(), "cannot sample: the sites' log does not end with sampling rates");
  const auto state = context.states.sample.lock();
  if (state->sample) return *state->sample;
  proto::SamplingRequest request;
  request.set_collect(true);
  state->advance_position(context, request);
  state->prepare_memory(context, /*is_required=*/true);
  if (!state->collector)
    state->collector = std::make_unique<ReservoirCollector>(context.get_sites().get_setup(), entry.rates());
  RelaySiteChannel sites(context);
  return state->sample.emplace(state->collector->collect_reservoir(sites, *state->memory),
                               state->collector->get_cell_count());
}

std::string handle_sampling(StepContext& context) {
  const proto::SamplingRequest& request = context.request.sampling();
  if (request.has_collect()) {
    std::ignore = collect_sample(context);
    return context.states.sample.lock()->collector->get_summary().SerializeAsString();
  }
  RelaySiteChannel sites(context);
  const auto state = context.states.sample.lock();
  state->advance_position(context, request);
  if (!request.has_measure()) state->prepare_memory(context, /*is_required=*/false);
  return fetch_region_total(SamplingPlan(context.get_sites().get_setup().job()), request, sites, state->replies);
}

}  // namespace coreset
