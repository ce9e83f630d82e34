#include "coordinator/lifecycle/series_centers.h"

#include <algorithm>
#include <ranges>

#include "coordinator/lifecycle/job_sources.h"
#include "coordinator/results/job_blobs.h"
#include "coordinator/results/stored_centers.h"
#include "features/column_transform.h"
#include "features/original_units.h"
#include "sample_index/column_moments.h"

namespace coreset {
namespace {

// The center of a segment with fewer rows may reveal a purged row.
constexpr double kMinSegmentRowCount = 5;

}  // namespace

std::span<const std::string> get_series_job_ids(const CatalogState& state, const std::string& dataset,
                                                const std::string& series) {
  const auto& all_series = state.get_dataset(dataset).series;
  const auto entry = all_series.find(series);
  return entry == all_series.end() ? std::span<const std::string>() : entry->second;
}

bool is_series_head(const CatalogState& state, const JobIndex& job_index, const std::string& dataset,
                    const std::string& series, const std::string& job_id) {
  // The entries of commit bbe29959 note no results.
  const auto head = std::ranges::find_last_if(get_series_job_ids(state, dataset, series), [&](const std::string& id) {
    const JobSummary* job = job_index.find_job(id);
    return state.find_job(id)->has_result || (job != nullptr && job->state == proto::JOB_STATE_DONE);
  });
  return !head.empty() && head.front() == job_id;
}

std::string encode_series_centers(JobStore& store, const proto::JobRecord& record) {
  const proto::JobResult& result = record.result();
  // The centers of an exact fit are its rows.
  if (result.estimated_cost() == 0) return {};
  Float64Matrix centers;
  try {
    JobBlobs blobs({std::shared_ptr<void>(), &store}, record.specification().job_id());
    centers = load_centers(blobs, result);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    return {};
  }
  const ColumnTransform transform = decode_transform(result.transform(), result.dimension());
  transform.restore_centers(centers);
  restore_original_centers(transform.means, transform.scales, transform.is_cosine, centers);

  const double min_size = kMinSegmentRowCount * result.total_weight() / static_cast<double>(result.point_count());
  ColumnMoments kept_moments;
  for (const auto [id, size] : std::views::enumerate(result.cluster_sizes())) {
    if (size < min_size) continue;
    merge_moments(kept_moments,
                  {size, {std::from_range, centers.get_row(id)}, std::vector<double>(result.dimension())});
  }
  if (kept_moments.weight == 0) return {};
  // An ID is a row index, so a small segment keeps its row, with the mean of the other centers.
  std::vector<std::uint32_t> erased_ids;
  for (const auto [id, size] : std::views::enumerate(result.cluster_sizes())) {
    if (size >= min_size) continue;
    std::ranges::copy(kept_moments.means, centers.get_row(id).begin());
    erased_ids.push_back(id);
  }
  return encode_initial_centers(centers, result.center_count(), erased_ids);
}

}  // namespace coreset
