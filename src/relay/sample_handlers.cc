#include "relay/sample_handlers.h"

#include <limits>
#include <utility>

#include "algorithm/plan/message_bounds.h"
#include "algorithm/sampling/cell_factors.h"
#include "base/message.h"
#include "codec/seed_codec.h"
#include "relay/reservoir_collector.h"
#include "relay/step_handlers.h"

namespace coreset {

struct SampleState {
  ReservoirCollector& get_collector(const StepContext& context) {
    draw_position = std::max(draw_position, {context.access.epoch, std::numeric_limits<std::uint32_t>::max()});
    if (!collector) {
      std::vector<Sketch> seeds;
      for (const proto::RelayLogEntry* entry : context.log) {
        if (entry->has_seeds()) decode_seeds(entry->seeds(), seeds);
      }
      cell_count = seeds.size();
      collector = std::make_unique<ReservoirCollector>(context.get_sites(), cell_count);
    }
    return *collector;
  }

  std::pair<std::uint64_t, std::uint32_t> draw_position;  // The latest epoch and its latest round.
  std::vector<std::optional<proto::SiteCandidates>> candidates;
  std::size_t cell_count = 0;
  std::unique_ptr<ReservoirCollector> collector;
  std::optional<RegionSample> sample;
  proto::ReservoirSummary summary;
};

std::string handle_draw(StepContext& context) {
  const proto::DrawRequest& request = context.request.draw();
  const RegionSites& sites = context.get_sites();
  const auto get_draw = [&](std::size_t index) -> const auto& { return request.draws(static_cast<int>(index)); };
  for (const proto::SiteDraw& draw : request.draws()) {
    check_argument(draw.site_index() < sites.get_site_count(), "cannot draw from site_index={}, expected below {}",
                   draw.site_index(), sites.get_site_count());
  }
  const auto state = context.states.sample.lock();
  // A late copy of an earlier request would discard the current candidates and make the sites recompute their costs.
  const std::pair position(context.access.epoch, request.round());
  if (position < state->draw_position) {
    throw Error(ErrorCode::kConflict, "cannot draw round={} in epoch={}: a later request has superseded it",
                request.round(), context.access.epoch);
  }
  if (std::exchange(state->draw_position, position).second != request.round()) state->candidates.clear();
  state->candidates.resize(request.draws_size());
  context.client.fill_slots(
      context.access, state->candidates,
      [&](std::size_t index) { return sites.get_version(get_draw(index).site_index()).site(); },
      [&](std::size_t index) {
        const proto::SiteDraw& draw = get_draw(index);
        proto::SiteRequest site_request;
        site_request.mutable_draw()->set_round(request.round());
        *site_request.mutable_draw()->add_draws() = draw;
        return parse_message<proto::SiteCandidates>(sites.call_site(
            context.access, "seed", draw.site_index(), site_request, bound_candidate_bytes(draw.draw_count())));
      });
  proto::DrawReply reply;
  for (const auto& candidates : state->candidates) *reply.add_sites() = candidates.value();
  return reply.SerializeAsString();
}

std::string handle_count(StepContext& context) {
  return context.states.sample.lock()->get_collector(context).collect_counts(context.access).SerializeAsString();
}

RegionSample& collect_sample(StepContext& context) {
  const proto::SamplingRates& rates = context.get_entry(proto::RelayLogEntry::kRates).rates();
  const auto state = context.states.sample.lock();
  if (state->sample) return *state->sample;
  Reservoir reservoir = state->get_collector(context).collect_reservoir(context.access, rates);
  state->summary = summarize_cell_weights(reservoir, state->cell_count);
  return state->sample.emplace(std::move(reservoir), state->cell_count);
}

std::string handle_sample(StepContext& context) {
  std::ignore = collect_sample(context);
  return context.states.sample.lock()->summary.SerializeAsString();
}

}  // namespace coreset
