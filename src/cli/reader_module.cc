// Defines the programs' get_arrow_functions.
#include <dlfcn.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/error.h"
#include "formats/arrow/arrow_functions.h"

namespace coreset {
namespace {

const ArrowFunctions* load_module() {
  const auto path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("libcoreset_readers.so");
  void* const module = dlopen(path.c_str(), RTLD_LAZY);
  void* const symbol = module == nullptr ? nullptr : dlsym(module, "kCoresetArrowFunctions");
  // NOLINTNEXTLINE(concurrency-mt-unsafe): glibc keeps the message per thread.
  if (symbol == nullptr) throw Error(ErrorCode::kUnavailable, "cannot load the file readers: {}", dlerror());
  return static_cast<const ArrowFunctions*>(symbol);
}

// Arrow's allocator, mimalloc, takes the thread that loads it for the main thread. If that thread exits, a later one
// that reuses its stack crashes in its first allocation.
const ArrowFunctions* load_module_on_permanent_thread() {
  std::promise<const ArrowFunctions*> promise;
  std::future<const ArrowFunctions*> result = promise.get_future();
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

const ArrowFunctions& get_arrow_functions() {
  static const ArrowFunctions* const kFunctions = load_module_on_permanent_thread();
  return *kFunctions;
}

}  // namespace coreset
