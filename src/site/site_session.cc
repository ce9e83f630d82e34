#include "site/site_session.h"

#include "base/matrix_operations.h"
#include "base/message.h"
#include "base/task_context.h"
#include "site/quantize_handler.h"
#include "site/row_labeling.h"
#include "site/row_scan.h"

namespace coreset {
namespace {

proto::AssignReply make_confirmation() {
  proto::AssignReply reply;
  reply.mutable_summary();
  return reply;
}

}  // namespace

proto::RowTransform SiteSession::parse_transform() const {
  check_argument(log_.get_size() > 0, "cannot transform rows: log_size=0, expected the transform as entry 0");
  return parse_message<proto::RowTransform>(log_.get_entry(0));
}

proto::AssignReply SiteSession::assign_rows(const proto::SiteRequest& request) {
  const proto::AssignRequest& assign = request.assign();
  if (assign.is_confirmation()) {
    if (store_.locate_labels().has_labels(request.job_id())) return make_confirmation();
    assignment_.clear_summary();
  }
  if (!assign.chunk().empty() && assign.chunk_index() == assignment_.held_chunk_count()) {
    center_bytes_ += assign.chunk();
    assignment_.set_held_chunk_count(assign.chunk_index() + 1);
  }
  if (assignment_.held_chunk_count() == assign.chunk_count() && !assignment_.has_summary()) {
    proto::LabelSummary summary = label_rows(*snapshot_,
                                             {.job_id = request.job_id(),
                                              .setup = request.setup(),
                                              .transform = parse_transform(),
                                              .centers = parse_message<proto::AssignCenters>(center_bytes_)},
                                             store_.locate_labels(), stop_source_.get_token());
    *assignment_.mutable_summary() = std::move(summary);
  }
  return assign.is_confirmation() && assignment_.has_summary() ? make_confirmation() : assignment_;
}

std::string SiteSession::compute_payload(const proto::SiteRequest& request) {
  switch (request.operation_case()) {
    case proto::SiteRequest::kSampling:
      return job_.handle_sampling(request);
    case proto::SiteRequest::kQuantize:
      return handle_quantize(job_, request);
    case proto::SiteRequest::kAssign:
      return assign_rows(request).SerializeAsString();
    default:
      throw Error(ErrorCode::kInvalidArgument, "cannot serve job_id={}: the request has no operation",
                  request.job_id());
  }
}

proto::SiteReply SiteSession::handle_request(const proto::SiteRequest& request, EntryCache& entry_cache) {
  const TaskScope scope({.stop_token = stop_source_.get_token()});
  const std::scoped_lock lock(mutex_);
  const std::uint32_t dimension = snapshot_->get_version().dimension();
  check_argument(dimension > 0 && dimension == request.setup().dimension(),
                 "cannot start job_id={}: dimension={}, expected {}", request.job_id(), dimension,
                 request.setup().dimension());
  proto::SiteReply reply;
  if (auto gap = log_.merge_suffix(request.log(), request.job_id(), entry_cache)) {
    *reply.mutable_log_gap() = std::move(*gap);
  } else {
    reply.set_payload(compute_payload(request));
    const std::uint64_t size_bytes = reply.payload().size();
    if (request.max_payload_bytes() != 0 && size_bytes > request.max_payload_bytes())
      reply.set_payload_size_bytes(size_bytes);
  }
  return reply;
}

}  // namespace coreset
