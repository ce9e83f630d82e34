#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <initializer_list>

namespace coreset {

// Limits the compute threads of this process, including the caller's. Zero means one per available core.
void set_thread_count(std::size_t thread_count);
// No result may depend on it.
std::size_t get_thread_count();

// Calls body(index) for each index in [0, count) on the compute threads, and rethrows one of their exceptions.
// Calls may nest, and the caller may hold a lock: while it waits it runs only iterations of this loop.
// Returns only if every iteration has finished. Throws kCancelled once the caller's TaskContext is stopped.
void run_parallel(std::size_t count, const std::function<void(std::size_t)>& body);

// Calls body(begin, end) for consecutive blocks of `block_size` indexes. The blocks do not depend on the thread count,
// so per-block partial results, added in block order, are reproducible.
template <typename Body>
void run_parallel_blocks(std::size_t count, std::size_t block_size, const Body& body) {
  run_parallel((count + block_size - 1) / block_size,
               [&](std::size_t block) { body(block * block_size, std::min(count, (block + 1) * block_size)); });
}

// Like run_parallel, but starts indexes in ascending order, runs at most `max_concurrency` at a time, and rethrows the
// exception of the lowest index that fails. Concurrent calls have different values of `worker_index`, below
// `max_concurrency`.
void run_parallel_in_order(std::size_t count, std::size_t max_concurrency,
                           const std::function<void(std::size_t index, std::size_t worker_index)>& body);

// Runs `tasks` as the iterations of run_parallel_in_order.
inline void run_parallel_tasks(std::initializer_list<std::function<void()>> tasks) {
  run_parallel_in_order(tasks.size(), tasks.size(),
                        [&](std::size_t index, std::size_t /*worker_index*/) { tasks.begin()[index](); });
}

}  // namespace coreset
