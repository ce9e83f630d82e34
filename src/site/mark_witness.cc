#include "site/mark_witness.h"

#include <algorithm>

namespace coreset {
namespace {

// Four sessions for each of the most jobs that can run at once.
constexpr std::size_t kMaxEntryCount = 256;
// They fit a reply's envelope.
constexpr int kMaxReportedCount = 8;

}  // namespace

proto::SiteReply MarkWitness::exchange_marks(const proto::SiteRequest& request) {
  proto::SiteReply reply;
  if (!request.has_mark()) return reply;
  const auto entries = entries_.lock();
  bool is_known = false;
  for (auto& [job_id, mark] : *entries) {
    if (mark.session_id() == request.mark().session_id()) {
      mark.set_raise_count(std::max(mark.raise_count(), request.mark().raise_count()));
      is_known = true;
    } else if (job_id == request.job_id() && reply.witnessed_marks_size() < kMaxReportedCount) {
      *reply.add_witnessed_marks() = mark;
    }
  }
  if (!is_known) entries->emplace_front(request.job_id(), request.mark());
  if (entries->size() > kMaxEntryCount) entries->pop_back();
  return reply;
}

}  // namespace coreset
