#include "coordinator/steps/provisional_step.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <cmath>
#include <numeric>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/message.h"

namespace coreset {
namespace {

// A relay fetches the other slices and trains the final row model in about this share of a thin link's time.
constexpr double kPreferredShare = 0.29;
// The byte budget's margin covers the stable rows of this share, even if the final plan can use none of its rows.
constexpr double kMaxShare = 0.3;
// Of a region's reservoir, in requests for parts. A smaller one is fetched within the added round trip.
constexpr double kMinBatchCount = 8;
// 200 Mbit/s. A faster link carries the rows in less time than their second encoding takes.
constexpr double kMaxBytesPerMs = 25'000;
// A row's attributes cross the link twice, which must be small beside its values.
constexpr std::size_t kMinDimension = 64;

// Returns the most slices that have kPreferredShare of the weight, and at least one.
std::span<const SliceSummary> choose_first_slices(std::span<const SliceSummary> slices) {
  std::vector<double> shares = list_slice_shares(slices);
  std::inclusive_scan(shares.begin(), shares.end(), shares.begin());
  return slices.first(std::max(1Z, std::ranges::upper_bound(shares, kPreferredShare) - shares.begin()));
}

double sum_weights(std::span<const SliceSummary> slices) {
  return std::ranges::fold_left(slices | std::views::transform(&SliceSummary::weight), 0.0, std::plus());
}

// Returns each region's share in its first slices, or nothing if the job has no use for a provisional coreset.
std::vector<double> list_first_shares(const JobPlan& plan, const RegionClients& regions,
                                      const ProvisionalInputs& inputs) {
  std::vector<double> shares;
  double first_row_count = 0;
  double total_row_count = 0;
  bool has_long_transfer = false;
  for (const auto [region, slices, row_count] : std::views::zip(regions, inputs.slices, inputs.reservoir_row_counts)) {
    shares.push_back(sum_weights(choose_first_slices(slices.summaries)) / sum_weights(slices.summaries));
    first_row_count += shares.back() * row_count;
    total_row_count += row_count;
    has_long_transfer |= !region->get_region().is_local() && region->get_download_rate() <= kMaxBytesPerMs &&
                         row_count >= kMinBatchCount * static_cast<double>(plan.part_row_count);
  }
  const bool is_useful =
      has_long_transfer && plan.dimension >= kMinDimension && first_row_count <= kMaxShare * total_row_count;
  return is_useful ? shares : std::vector<double>();
}

// Downloads the anchors of each region without a stored provisional header, while the relays fetch their first slices.
class AnchorDownloads {
 public:
  explicit AnchorDownloads(JobOperation& operation) : operation_(operation) {}
  AnchorDownloads(const AnchorDownloads&) = delete;
  AnchorDownloads& operator=(const AnchorDownloads&) = delete;
  ~AnchorDownloads() {
    for (const std::shared_future<void>& task : tasks_) task.wait();
  }

  // The result may outlive this object, and be called once.
  std::function<proto::EncodedAnchors()> start_download(RegionClient& client) {
    if (RegionKeys::load_keys(operation_.dependencies.context, kProvisionalAttempt, client.get_region().name()))
      return {};
    const auto payload = std::make_shared<std::string>();
    tasks_.push_back(operation_.dependencies.runtime.start_task([this, payload, &client] {
      proto::RelayRequest request;
      request.mutable_provisional();
      request.mutable_anchor_points();
      operation_.run_task([&] { *payload = client.call_relay("sample", request, client.get_log_size()); });
    }));
    return [task = tasks_.back(), payload] {
      task.get();
      return parse_message<proto::EncodedAnchors>(std::exchange(*payload, {}));
    };
  }

 private:
  JobOperation& operation_;
  std::vector<std::shared_future<void>> tasks_;
};

}  // namespace

std::unique_ptr<CoresetTransfer> start_provisional_transfer(JobOperation& operation, const RegionClients& regions,
                                                            DecodedParts& decoded_parts,
                                                            const ProvisionalInputs& inputs) {
  CoresetRequest request{.plan = JobPlan(inputs.job), .attempt = kProvisionalAttempt};
  const std::vector<double> shares = list_first_shares(request.plan, regions, inputs);
  // Earlier jobs usually have most rows of all slices.
  if (shares.empty() || !operation.dependencies.context.open_cached_jobs().empty()) return nullptr;
  AnchorDownloads anchors(operation);
  boost::scope::scope_exit stop_downloads([&] { operation.stop_tasks(); });
  for (std::size_t region = 0; region < regions.size(); ++region) {
    request.regions.push_back({.slices = {std::from_range, choose_first_slices(inputs.slices[region].summaries)},
                               .initial_centers = &inputs.anchor_predictions,
                               .wait_for_anchors = anchors.start_download(*regions[region])});
  }

  const auto make_request = [&](std::size_t region) {
    proto::RelayRequest relay_request;
    relay_request.mutable_provisional()->set_slice_count(request.regions[region].slices.size());
    relay_request.mutable_anchors();
    return relay_request;
  };
  const std::vector summaries(std::from_range, call_regions(operation, regions, "sample", "", make_request) |
                                                   std::views::transform(parse_message<proto::AnchorSummary>));
  stop_downloads.set_active(false);
  if (std::ranges::any_of(summaries, [](const proto::AnchorSummary& summary) { return summary.cost() == 0; }))
    return nullptr;

  const std::vector<proto::CoresetPlan> plans = plan_coreset(request.plan, summaries, sum_anchor_costs(summaries));
  for (auto [region, plan, slices, share] : std::views::zip(request.regions, plans, inputs.slices, shares)) {
    region.plan = plan;
    *region.plan.mutable_layout() = choose_layout(request.plan, plan, list_slice_shares(slices.summaries));
    region.plan.set_explained_share(merge_explained_shares(summaries));
    region.plan.set_expected_row_count(std::llround(share * static_cast<double>(plan.expected_row_count())));
    region.plan.set_expected_priority_row_count(
        std::llround(share * static_cast<double>(plan.expected_priority_row_count())));
  }
  auto transfer = std::make_unique<CoresetTransfer>(operation, regions, decoded_parts, std::move(request));
  // The links are idle until the first rows are encoded, so the other slices must not take the relays' cores yet.
  // A local region's header shows that time best, because it does not queue behind those rows.
  const auto is_local = [](const auto& client) { return client->get_region().is_local(); };
  std::ignore = transfer->get_keys((std::ranges::find_if(regions, is_local) - regions.begin()) % regions.size());
  return transfer;
}

}  // namespace coreset
