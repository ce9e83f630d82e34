#include "base/task_context.h"

#include <utility>

#include "base/error.h"

namespace coreset {
namespace {

thread_local const TaskContext* current_context = nullptr;

}  // namespace

std::uint64_t ProgressCounter::get_value() {
  if (has_advanced_.exchange(false)) ++value_;
  const std::shared_ptr<ProgressCounter> delegate = *delegate_.lock();
  return value_ + (delegate ? delegate->get_value() : 0);
}

const TaskContext& get_task_context() {
  static const TaskContext kEmptyContext;
  return current_context != nullptr ? *current_context : kEmptyContext;
}

const TaskContext* exchange_task_context(const TaskContext* context) { return std::exchange(current_context, context); }

TaskScope::TaskScope(TaskContext context) : context_(std::move(context)) {
  const std::shared_ptr<ProgressCounter>& outer_progress = get_task_context().progress;
  if (!context_.progress) context_.progress = outer_progress;
  if (outer_progress && outer_progress != context_.progress) outer_progress->set_delegate(context_.progress);
  previous_ = exchange_task_context(&context_);
}

void record_task_progress() {
  if (current_context != nullptr && current_context->progress) current_context->progress->record_progress();
}

void report_progress() {
  if (current_context == nullptr) return;
  if (current_context->stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the computation was cancelled");
  record_task_progress();
}

}  // namespace coreset
