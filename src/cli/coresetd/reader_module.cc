#include "cli/coresetd/reader_module.h"

#include <dlfcn.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/error.h"
#include "formats/arrow/open_row_reader.h"

namespace coreset {
namespace {

using OpenRowReader = decltype(&open_row_reader);

OpenRowReader load_module() {
  const auto path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("libcoreset_readers.so");
  void* const module = dlopen(path.c_str(), RTLD_NOW);
  void* const symbol = module == nullptr ? nullptr : dlsym(module, "kCoresetOpenRowReader");
  // NOLINTNEXTLINE(concurrency-mt-unsafe): glibc keeps the message per thread.
  if (symbol == nullptr) throw Error(ErrorCode::kUnavailable, "cannot load the file readers: {}", dlerror());
  return *static_cast<const OpenRowReader*>(symbol);
}

// Arrow's allocator, mimalloc, takes the thread that loads it for the main thread. If that thread exits, a later one
// that reuses its stack crashes in its first allocation.
OpenRowReader load_module_on_permanent_thread() {
  std::promise<OpenRowReader> promise;
  std::future<OpenRowReader> result = promise.get_future();
  std::thread([promise = std::move(promise)] mutable {
    try {
      promise.set_value(load_module());
    } catch (...) {
      promise.set_exception(std::current_exception());
      return;
    }
    while (true) pause();
  }).detach();
  return result.get();
}

}  // namespace

std::unique_ptr<RowReader> open_row_reader_in_module(const std::filesystem::path& path, const ReaderOptions& options) {
  static const OpenRowReader kOpenRowReader = load_module_on_permanent_thread();
  return kOpenRowReader(path, options);
}

}  // namespace coreset
