#include "coordinator/routes/profile_route.h"

#include <cmath>
#include <memory>

#include "base/message.h"
#include "coordinator/results/job_blobs.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_parts.h"
#include "coordinator/steps/assign_step.h"
#include "features/column_transform.h"
#include "features/original_units.h"

namespace coreset {
namespace {

template <typename Values>
Json encode_values(const Values& values) {
  return Json::array_t(values.begin(), values.end());
}

Json encode_moves(const proto::SegmentMoves& moves) {
  return {{"previous_row_counts", encode_values(moves.previous_sizes())},
          {"unmoved_row_counts", encode_values(moves.unmoved_counts())},
          {"from_labels", encode_values(moves.from_labels())},
          {"to_labels", encode_values(moves.to_labels())},
          {"row_counts", encode_values(moves.row_counts())},
          {"is_complete", !moves.is_truncated()}};
}

// The mean cosine distance, or the root mean square of the Euclidean distance.
Json encode_spreads(const proto::LabelSummary& summary, bool is_cosine) {
  check_stored_fields(summary.cluster_weights_size() == summary.cluster_costs_size(), "weights and costs");
  Json spreads = Json::array();
  for (int label = 0; label < summary.cluster_costs_size(); ++label) {
    const double weight = summary.cluster_weights(label);
    const double mean_cost = weight > 0 ? summary.cluster_costs(label) / weight : 0;
    spreads.push_back(is_cosine ? mean_cost : std::sqrt(mean_cost));
  }
  return spreads;
}

// Has no rows if the centers have no original units.
Float64Matrix load_original_centers(BlobReader& blobs, const proto::JobResult& result) {
  // A standardized direction needs its segment's length to become a point in original units, and no job measures that.
  if (result.transform().should_normalize() && !result.transform().means().empty()) return {};
  Float64Matrix centers = load_centers(blobs, result);
  const ColumnTransform transform = decode_transform(result.transform(), result.dimension());
  transform.restore_centers(centers);
  restore_original_units(transform.means, transform.scales, centers);
  return centers;
}

}  // namespace

Json encode_profile(BlobReader& blobs, const proto::JobRecord& record) {
  const std::optional<std::string> blob = blobs.load_blob(kProfileKey);
  if (!blob) {
    throw Error(ErrorCode::kConflict, "job_id={0} has no segment profile; run `coreset assign {0}` and use its job",
                record.specification().job_id());
  }
  const auto profile = parse_message<proto::StoredProfile>(*blob);
  check_argument(profile.format_version() == kProfileFormatVersion,
                 "cannot read the segment profile: format_version={}, expected {}; upgrade this program",
                 profile.format_version(), kProfileFormatVersion);
  Json regions = Json::array();
  for (const proto::RegionSizes& region : profile.regions()) {
    regions.push_back({{"region", region.region()}, {"row_counts", encode_values(region.cluster_sizes())}});
  }
  const proto::LabelSummary& total = profile.total();
  return {{"format_version", kProfileFormatVersion},
          {"job_id", record.specification().job_id()},
          {"row_counts", encode_values(total.cluster_sizes())},
          {"weights", encode_values(total.cluster_weights())},
          {"costs", encode_values(total.cluster_costs())},
          {"spreads", encode_spreads(total, record.specification().parameters().is_cosine())},
          {"feature_names", encode_values(record.schema().feature_names())},
          {"centers", nullptr},
          {"regions", regions},
          {"moves", total.has_moves() ? encode_moves(total.moves()) : Json()}};
}

HttpResponse get_profile(const Call& call) {
  JobBlobs blobs({call.context.leadership.term, &call.get_store()}, call.get_job_id());
  const proto::JobRecord record = call.get_done_job();
  Json profile = encode_profile(blobs, record);
  if (call.get_number("include_centers", 1, 1) == 0) return make_json_response(profile);
  const auto centers = std::make_shared<const Float64Matrix>(load_original_centers(blobs, record.result()));
  if (centers->get_row_count() == 0) return make_json_response(profile);
  // As a document, the centers would take five times their memory.
  profile.erase("centers");
  HttpResponse response = make_response("application/json", "");
  response.write_body = [members = format_json(profile), centers](const BodySink& sink) {
    sink(std::string_view(members).substr(0, members.rfind('}')));
    for (std::size_t row = 0; row < centers->get_row_count(); ++row)
      sink((row == 0 ? R"(,"centers":[)" : ",") + format_json(centers->get_row(row)));
    sink("]}\n");
  };
  return response;
}

}  // namespace coreset
