#include "site/site_session.h"

#include "base/matrix_operations.h"
#include "base/message.h"
#include "base/value_scale.h"
#include "site/quantize_handler.h"
#include "site/row_labeling.h"
#include "site/row_scan.h"

namespace coreset {

proto::RowTransform SiteSession::parse_transform() const {
  check_argument(log_.get_size() > 0, "cannot transform rows: log_size=0, expected the transform as entry 0");
  return parse_message<proto::RowTransform>(log_.get_entry(0));
}

const JobRows& SiteSession::get_rows(const proto::JobSetup& setup) {
  if (!rows_) {
    rows_ = setup.has_transform()
                ? std::make_unique<JobRows>(*snapshot_, parse_transform(), store_, stop_source_.get_token())
                : std::make_unique<JobRows>(*snapshot_);
  }
  return *rows_;
}

const proto::FeatureMoments& SiteSession::get_moments() {
  if (moments_) return *moments_;
  proto::FeatureMoments moments;
  scan_rows(*snapshot_->open_reader(), 1, stop_source_.get_token(),
            [&](RowBatch& batch, std::uint64_t /*first_row_index*/) { add_feature_moments(moments, batch.rows); });
  return moments_.emplace(std::move(moments));
}

proto::AssignReply SiteSession::assign_rows(const proto::SiteRequest& request) {
  const proto::AssignRequest& assign = request.assign();
  if (!assign.chunk().empty() && assign.chunk_index() == assignment_.held_chunk_count()) {
    center_bytes_ += assign.chunk();
    assignment_.set_held_chunk_count(assign.chunk_index() + 1);
  }
  if (assignment_.held_chunk_count() == assign.chunk_count() && !assignment_.has_summary()) {
    proto::LabelSummary summary =
        label_rows(*snapshot_,
                   {.job_id = request.job_id(),
                    .transform = parse_transform(),
                    .centers = parse_as_float64(center_bytes_, request.setup().has_float64_centers(),
                                                request.setup().dimension(), "centers"),
                    .value_scale = compute_value_scale(request.setup().max_magnitude())},
                   store_.locate_labels(), stop_source_.get_token());
    *assignment_.mutable_summary() = std::move(summary);
  }
  return assignment_;
}

proto::SiteReply SiteSession::handle_request(const proto::SiteRequest& request) {
  const std::scoped_lock lock(mutex_);
  const std::uint32_t dimension = snapshot_->get_version().dimension();
  check_argument(dimension > 0 && dimension == request.setup().dimension(),
                 "cannot start job_id={}: dimension={}, expected {}", request.job_id(), dimension,
                 request.setup().dimension());
  proto::SiteReply reply;
  if (!log_.merge_suffix(request.log())) {
    reply.set_log_size(static_cast<std::uint32_t>(log_.get_size()));
  } else if (request.has_measure()) {
    reply.set_payload(get_moments().SerializeAsString());
  } else if (request.has_sketch()) {
    proto::RowCounts counts;
    counts.add_row_counts(get_rows(request.setup()).get_row_count());
    reply.set_payload(counts.SerializeAsString());
  } else if (request.has_assign()) {
    reply.set_payload(assign_rows(request).SerializeAsString());
  } else {
    if (!job_) job_ = std::make_unique<SiteJob>(store_, request, get_rows(request.setup()), log_);
    if (!request.has_quantize()) return job_->handle_request(request);
    reply.set_payload(handle_quantize(*job_, request));
  }
  return reply;
}

}  // namespace coreset
