#include "cli/coresetd/reader_module.h"

#include <dlfcn.h>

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

}  // namespace

std::unique_ptr<RowReader> open_row_reader_in_module(const std::filesystem::path& path, const ReaderOptions& options) {
  static const OpenRowReader kOpenRowReader = load_module();
  return kOpenRowReader(path, options);
}

}  // namespace coreset
