#include "relay/sample_handlers.h"

#include <tuple>
#include <utility>

#include "algorithm/budget/relay_memory.h"
#include "algorithm/sampling/plan_validity.h"
#include "algorithm/sampling/region_totals.h"
#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/message.h"
#include "relay/region_coreset.h"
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
      : store_(context.shared_states.slice_store), owner_(get_slice_owner(context)), states_(context.states) {}

  Contents open_slice(const std::string& key) override { return view_file(store_.open_file(owner_, add_version(key))); }

  std::unique_ptr<Writer> create_slice(const std::string& key) override {
    return std::make_unique<SinkWriter>(store_.create_file(owner_, add_version(key)));
  }

  std::unique_ptr<Writer> create_temporary_file() override {
    SliceOwner owner = owner_;
    owner.pin_index = 0;
    return std::make_unique<SinkWriter>(store_.create_file(owner, "temporary"));
  }

  void check_space(std::uint64_t size_bytes) override { store_.check_space(owner_, size_bytes); }
  void report_damage() override { states_.is_damaged = true; }

 private:
  struct SinkWriter final : Writer {
    explicit SinkWriter(std::unique_ptr<SliceSink> file_sink) : sink(std::move(file_sink)) {}

    void append_bytes(std::string_view bytes) override { sink->append_bytes(bytes); }
    Contents commit_file() override { return view_file(sink->commit_file()); }

    std::unique_ptr<SliceSink> sink;
  };

  static std::string add_version(const std::string& key) { return fmt::format("slice {} {}", kProtocolVersion, key); }
  static Contents view_file(const std::shared_ptr<const SliceFile>& file) {
    return {file ? file->get_bytes() : std::string_view(), file};
  }

  SliceStore& store_;
  SliceOwner owner_;
  JobStates& states_;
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

// Spares a restarted relay the pilot and its Lloyd iterations. The file has a checksum and a RegionHeader.
class AnchorFile {
 public:
  // The key covers all that the anchors depend on.
  AnchorFile(const StepContext& context, const ReservoirInputs& inputs)
      : store_(context.shared_states.slice_store), owner_(get_slice_owner(context)) {
    key_ = fmt::format("anchors {} {} ", kProtocolVersion, owner_.job_id);
    const auto add_message = [&](const auto& message) {
      key_ += EntryCache::compute_digest(message.SerializeAsString());
    };
    add_message(inputs.setup);
    add_message(inputs.slices);
    add_message(inputs.predictions);
    for (const proto::SamplingEntry& entry : inputs.log.get_entries()) add_message(entry);
  }

  // Leaves `inputs` unchanged if the file is missing or damaged.
  void load_anchors(ReservoirInputs& inputs) const {
    const auto file = store_.open_file(owner_, key_);
    if (!file || file->get_bytes().size() < sizeof(std::uint64_t)) return;
    const std::string bytes(file->get_bytes());
    ByteReader reader(bytes, "the stored anchors");
    const auto checksum = reader.read_value<std::uint64_t>();
    const std::string_view payload = reader.read_bytes(reader.get_remaining_size());
    if (compute_checksum(payload) != checksum) return;
    const auto header = parse_message<proto::RegionHeader>(payload);
    inputs.predictions = header.initial_centers();
    inputs.anchors = header.anchors();
  }

  void store_anchors(const ReservoirInputs& inputs) const {
    proto::RegionHeader header;
    *header.mutable_initial_centers() = inputs.predictions;
    *header.mutable_anchors() = inputs.anchors.value();
    const std::string payload = header.SerializeAsString();
    std::string bytes;
    append_value(bytes, compute_checksum(payload));
    store_.try_write_file(owner_, key_, [&](SliceSink& sink) { sink.append_bytes(bytes + payload); });
  }

 private:
  SliceStore& store_;
  SliceOwner owner_;
  std::string key_;
};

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

  // Returns collect(sites), which calls `collector`.
  auto run_collector(StepContext& context, const auto& collect) {
    proto::SamplingRequest request;
    request.mutable_collect();
    if (sample == nullptr) advance_position(context, request);
    if (!collector) {
      ReservoirInputs inputs = read_inputs(context);
      if (!inputs.anchors) anchor_file.emplace(context, inputs).load_anchors(inputs);
      if (!slices) slices.emplace(context);
      collector = std::make_shared<ReservoirCollector>(std::move(inputs), *slices);
    }
    RelaySiteChannel sites(context);
    try {
      return collect(sites);
    } catch (const BlockedRequest&) {
      throw;
    } catch (...) {
      if (sample == nullptr) collector.reset();
      throw;
    }
  }

  const proto::ReservoirSummary& collect_reservoir(StepContext& context, const proto::CollectRequest& limits) {
    if (sample != nullptr) return summary;
    summary = run_collector(context, [&](SiteChannel& sites) { return collector->collect_reservoir(sites, limits); });
    if (summary.outcome() != proto::ReservoirSummary::COLLECTED) return summary;
    RegionSample& collected = collector->get_sample();
    if (anchor_file) anchor_file->store_anchors(collected.inputs);
    if (const auto* entry = context.find_entry(proto::RelayLogEntry::kInheritedHeader)) {
      const auto keep_selection = [&](CoresetSelection selection) {
        set_inherited_coreset(context, collected, std::move(selection));
      };
      summary.set_forecast(forecast_plan(collected, entry->inherited_header(), keep_selection).SerializeAsString());
    }
    sample = &collected;
    return summary;
  }

  std::tuple<std::uint64_t, std::size_t, proto::SamplingRequest::OperationCase, std::uint32_t> latest_position;
  SiteSlots replies;
  std::optional<StoredSlices> slices;
  std::optional<AnchorFile> anchor_file;  // Under a new plan.
  std::shared_ptr<ReservoirCollector> collector;
  proto::ReservoirSummary summary;
  RegionSample* sample = nullptr;  // In `collector`, once it is complete.
};

SliceOwner get_slice_owner(const StepContext& context) {
  const proto::RegionSetup& setup = context.get_sites().get_setup();
  const proto::JobSetup& job = setup.job();
  double share = 0;
  for (const proto::SiteVersion& version : setup.versions())
    share += static_cast<double>(version.row_count()) / static_cast<double>(job.row_count());
  const JobShape shape{
      .row_count = job.row_count(), .dimension = job.dimension(), .k = job.k(), .epsilon = job.epsilon()};
  return {context.client.get_job_id(), setup.pin_index(), estimate_relay_memory(shape, share).peak_bytes};
}

RegionSample& collect_sample(StepContext& context) {
  const auto state = context.states.sample.lock();
  const auto outcome = state->collect_reservoir(context, {}).outcome();
  check_argument(state->sample != nullptr, "cannot use the reservoir: outcome={}", std::to_underlying(outcome));
  return *state->sample;
}

PartialSample collect_partial_sample(StepContext& context, std::size_t slice_count) {
  const auto state = context.states.sample.lock();
  PartialReservoir reservoir = state->run_collector(
      context, [&](SiteChannel& sites) { return state->collector->collect_first_slices(sites, slice_count); });
  return {{state->collector, &state->collector->get_sample()}, std::move(reservoir)};
}

proto::EncodedAnchors collect_anchors(StepContext& context) {
  const auto state = context.states.sample.lock();
  state->run_collector(context, [&](SiteChannel& sites) { return state->collector->collect_first_slices(sites, 0); });
  return state->collector->get_sample().inputs.anchors.value_or(proto::EncodedAnchors());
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
