#include "simulation/scheduler.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <boost/context/fiber.hpp>
#include <boost/context/pooled_fixedsize_stack.hpp>
#include <boost/scope/scope_exit.hpp>
#include <condition_variable>
#include <cstdlib>
#include <map>
#include <mutex>

#include "base/hash.h"
#include "base/task_context.h"

namespace coreset {
namespace {

constexpr std::size_t kStackSizeBytes = 1 << 20;

// Set while a task runs.
thread_local Scheduler* running_scheduler = nullptr;

// The tasks that wait on each condition variable, as flags that wake them.
thread_local std::map<const std::condition_variable*, std::vector<bool*>> condition_waiters;

struct StackBounds {
  const void* bottom = nullptr;
  std::size_t size_bytes = 0;
};

// AddressSanitizer must be told of each switch.
void start_switch([[maybe_unused]] const StackBounds& target) {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_start_switch_fiber(nullptr, target.bottom, target.size_bytes);
#endif
}

// Returns the stack that was left.
StackBounds finish_switch() {
  StackBounds origin;
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(nullptr, &origin.bottom, &origin.size_bytes);
#endif
  return origin;
}

#ifdef __SANITIZE_ADDRESS__
// This check moves frames off the stack, and Boost's outermost frame outlives the last switch of its fiber.
extern "C" const char* __asan_default_options() { return "detect_stack_use_after_return=0"; }
#endif

// Reuses stacks, since mapping one costs more than most tasks do.
boost::context::pooled_fixedsize_stack& get_stack_pool() {
  static boost::context::pooled_fixedsize_stack pool(kStackSizeBytes, 8, 8);
  return pool;
}

}  // namespace

struct Scheduler::Task {
  boost::context::fiber fiber;
  StackBounds stack;
  boost::context::fiber scheduler_fiber;
  StackBounds scheduler_stack;
  std::function<bool()> condition;
  Milliseconds deadline{0};
};

Scheduler::Scheduler(std::uint64_t seed, bool prints_trace) : random_{seed}, prints_trace_(prints_trace) {}

Scheduler::~Scheduler() = default;

Milliseconds Scheduler::draw_delay(Milliseconds max_delay) {
  return Milliseconds(random_.draw_index(max_delay.count() + 1));
}

void Scheduler::start_task(std::function<void()> task) {
  Task& entry = *tasks_.emplace_back(std::make_unique<Task>());
  const boost::context::stack_context stack = get_stack_pool().allocate();
  entry.stack = {static_cast<char*>(stack.sp) - stack.size, stack.size};
  ASAN_UNPOISON_MEMORY_REGION(entry.stack.bottom, entry.stack.size_bytes);
  entry.fiber = {std::allocator_arg, boost::context::preallocated(stack.sp, stack.size, stack), get_stack_pool(),
                 [&entry, task = std::move(task)](boost::context::fiber&& scheduler_fiber) mutable {
                   entry.scheduler_stack = finish_switch();
                   entry.scheduler_fiber = std::move(scheduler_fiber);
                   std::exchange(task, nullptr)();
                   start_switch(entry.scheduler_stack);
                   return std::move(entry.scheduler_fiber);
                 }};
}

void Scheduler::wait_until(std::function<bool()> condition, Milliseconds deadline) {
  Task& task = *current_task_;
  task.condition = std::move(condition);
  task.deadline = deadline;
  const TaskContext* context = exchange_task_context(nullptr);
  start_switch(task.scheduler_stack);
  task.scheduler_fiber = std::move(task.scheduler_fiber).resume();
  finish_switch();
  exchange_task_context(context);
}

void Scheduler::sleep_for(Milliseconds duration) { wait_until(nullptr, time_ + duration); }

void Scheduler::run_atomically(const std::function<void()>& operation) {
  const boost::scope::scope_exit resume(
      [scheduler = std::exchange(running_scheduler, nullptr)] { running_scheduler = scheduler; });
  operation();
}

bool Scheduler::run_tasks(std::uint64_t max_switch_count) {
  std::vector<std::size_t> ready_indexes;
  for (std::uint64_t switch_count = 0; !tasks_.empty(); ++switch_count) {
    ready_indexes.clear();
    Milliseconds next_deadline = kNoDeadline;
    for (std::size_t index = 0; index < tasks_.size(); ++index) {
      const Task& task = *tasks_[index];
      if (task.deadline <= time_ || (task.condition && task.condition())) ready_indexes.push_back(index);
      next_deadline = std::min(next_deadline, task.deadline);
    }
    if (switch_count >= max_switch_count || (ready_indexes.empty() && next_deadline == kNoDeadline)) return false;
    if (ready_indexes.empty()) {
      time_ = next_deadline;
      continue;
    }
    const std::size_t index = ready_indexes[random_.draw_index(ready_indexes.size())];
    trace_digest_ = mix_bits(trace_digest_ + index);
    Task& task = *tasks_[index];
    current_task_ = &task;
    running_scheduler = this;
    start_switch(task.stack);
    task.fiber = std::move(task.fiber).resume();
    finish_switch();
    running_scheduler = nullptr;
    if (!task.fiber) tasks_.erase(tasks_.begin() + static_cast<std::ptrdiff_t>(index));
  }
  return true;
}

void Scheduler::run_tasks_or_exit(std::uint64_t max_switch_count, std::uint64_t seed) {
  if (run_tasks(max_switch_count)) return;
  fmt::print("seed={}: deadlock or livelock at time_ms={}\n", seed, time_.count());
  static_cast<void>(std::fflush(stdout));
  std::_Exit(1);
}

void Scheduler::record_event(std::string_view event) {
  trace_digest_ = compute_checksum(event, trace_digest_ + time_.count());
  if (prints_trace_) fmt::print("{:9.3f} {}\n", static_cast<double>(time_.count()) / 1000, event);
}

// The linker's --wrap option binds each call of SYMBOL to __wrap_SYMBOL, and __real_SYMBOL to the original.
#define CONDITION_WAIT_SYMBOL "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE"
#define NOTIFY_ALL_SYMBOL "_ZNSt18condition_variable10notify_allEv"
#define FUTEX_WAIT_SYMBOL                                                                                           \
  "_ZNSt28__atomic_futex_unsigned_base19_M_futex_wait_untilEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_" \
  "ILl1ELl1000000000EEEE"

int lock_system_mutex(pthread_mutex_t* mutex) asm("__real_pthread_mutex_lock");
int lock_mutex(pthread_mutex_t* mutex) asm("__wrap_pthread_mutex_lock");
void wait_on_system_condition(std::condition_variable* condition,
                              std::unique_lock<std::mutex>& lock) asm("__real_" CONDITION_WAIT_SYMBOL);
void wait_on_condition(std::condition_variable* condition,
                       std::unique_lock<std::mutex>& lock) asm("__wrap_" CONDITION_WAIT_SYMBOL);
void notify_system_condition(std::condition_variable* condition) asm("__real_" NOTIFY_ALL_SYMBOL);
void notify_all_waiters(std::condition_variable* condition) asm("__wrap_" NOTIFY_ALL_SYMBOL);
void notify_one_waiter(std::condition_variable* condition) asm("__wrap__ZNSt18condition_variable10notify_oneEv");
bool wait_on_system_futex(void* futex, unsigned* address, unsigned value, bool has_timeout,
                          std::chrono::seconds seconds,
                          std::chrono::nanoseconds nanoseconds) asm("__real_" FUTEX_WAIT_SYMBOL);
bool wait_on_futex(void* futex, unsigned* address, unsigned value, bool has_timeout, std::chrono::seconds seconds,
                   std::chrono::nanoseconds nanoseconds) asm("__wrap_" FUTEX_WAIT_SYMBOL);

int lock_mutex(pthread_mutex_t* mutex) {
  if (running_scheduler == nullptr) return lock_system_mutex(mutex);
  while (pthread_mutex_trylock(mutex) != 0) {
    running_scheduler->wait_until(
        [=] { return pthread_mutex_trylock(mutex) == 0 && pthread_mutex_unlock(mutex) == 0; });
  }
  return 0;
}

void notify_all_waiters(std::condition_variable* condition) {
  if (running_scheduler == nullptr) return notify_system_condition(condition);
  if (const auto waiters = condition_waiters.extract(condition)) {
    for (bool* is_notified : waiters.mapped()) *is_notified = true;
  }
}

// A condition variable may wake spuriously.
void notify_one_waiter(std::condition_variable* condition) { notify_all_waiters(condition); }

void wait_on_condition(std::condition_variable* condition, std::unique_lock<std::mutex>& lock) {
  if (running_scheduler == nullptr) return wait_on_system_condition(condition, lock);
  bool is_notified = false;
  condition_waiters[condition].push_back(&is_notified);
  lock.unlock();
  running_scheduler->wait_until([&] { return is_notified; });
  lock.lock();
}

bool wait_on_futex(void* futex, unsigned* address, unsigned value, bool has_timeout, std::chrono::seconds seconds,
                   std::chrono::nanoseconds nanoseconds) {
  if (running_scheduler == nullptr)
    return wait_on_system_futex(futex, address, value, has_timeout, seconds, nanoseconds);
  running_scheduler->wait_until([=] { return *address != value; });
  return true;
}

}  // namespace coreset
