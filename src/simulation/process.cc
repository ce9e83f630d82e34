#include "simulation/process.h"

#include <utility>

#include "base/task_context.h"

namespace coreset {

Process::Process(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook)
    : scheduler_(scheduler), node_(node), fault_hook_(std::move(fault_hook)) {}

void Process::check_alive() const {
  if (!is_alive_) throw ProcessKilled();  // NOLINT(bugprone-std-exception-baseclass): see ProcessKilled.
}

void Process::pass_fault_point(std::string_view fault_point) {
  check_alive();
  fault_hook_(*this, fault_point);
  wait_until([] { return true; });
}

void Process::wait_until(const std::function<bool()>& condition, Milliseconds deadline) {
  scheduler_.wait_until([&] { return !is_alive_ || condition(); }, deadline);
  while (is_alive_ && is_paused_) scheduler_.wait_until([&] { return !is_alive_ || !is_paused_; });
  check_alive();
}

void Process::sleep_for(Milliseconds duration, std::stop_token stop_token) {
  wait_until([&] { return stop_token.stop_requested(); }, scheduler_.get_time() + duration);
}

std::shared_future<void> Process::start_task(std::function<void()> task) {
  const auto promise = std::make_shared<std::promise<void>>();
  scheduler_.start_task([self = shared_from_this(), promise, context = get_task_context(), task = std::move(task)] {
    const TaskScope scope(context);
    try {
      self->wait_until([] { return true; });
      task();
      promise->set_value();
    } catch (...) {
      promise->set_exception(std::current_exception());
    }
  });
  return promise->get_future();
}

}  // namespace coreset
