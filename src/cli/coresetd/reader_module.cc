#include "cli/coresetd/reader_module.h"

#include <dlfcn.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/error.h"
#include "formats/arrow/open_row_reader.h"

namespace coreset {
namespace {

struct ModuleFunctions {
  decltype(&open_row_reader) open_reader;
  decltype(&get_object_store) get_store;
};

template <typename Function>
Function find_function(void* module, const char* name) {
  void* const symbol = module == nullptr ? nullptr : dlsym(module, name);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): glibc keeps the message per thread.
  if (symbol == nullptr) throw Error(ErrorCode::kUnavailable, "cannot load the file readers: {}", dlerror());
  return *static_cast<const Function*>(symbol);
}

ModuleFunctions load_module() {
  const auto path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("libcoreset_readers.so");
  void* const module = dlopen(path.c_str(), RTLD_NOW);
  return {find_function<decltype(&open_row_reader)>(module, "kCoresetOpenRowReader"),
          find_function<decltype(&get_object_store)>(module, "kCoresetGetObjectStore")};
}

// Arrow's allocator, mimalloc, takes the thread that loads it for the main thread. If that thread exits, a later one
// that reuses its stack crashes in its first allocation.
ModuleFunctions load_module_on_permanent_thread() {
  std::promise<ModuleFunctions> promise;
  std::future<ModuleFunctions> result = promise.get_future();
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

const ModuleFunctions& get_module_functions() {
  static const ModuleFunctions kFunctions = load_module_on_permanent_thread();
  return kFunctions;
}

}  // namespace

std::unique_ptr<RowReader> open_row_reader_in_module(const std::filesystem::path& path, const ReaderOptions& options) {
  return get_module_functions().open_reader(path, options);
}

ObjectStore& get_object_store_in_module() { return get_module_functions().get_store(); }

}  // namespace coreset
