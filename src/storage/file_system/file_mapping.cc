#include "storage/file_system/file_mapping.h"

#include <sys/mman.h>

#include <cerrno>
#include <csignal>
#include <functional>
#include <map>

#include "base/guarded.h"

namespace coreset {
namespace {

// The read-only mappings, and the handler of their faults. A fault is delivered to the thread that read the page, which
// never holds the lock at that time, so the handler may take it.
class FaultHandler {
 public:
  // Never destroyed, since other threads may outlive main().
  static FaultHandler& get_instance() {
    static FaultHandler& instance = *new FaultHandler;
    return instance;
  }

  void add_mapping(std::span<char> bytes) { sizes_.lock()->emplace(bytes.data(), bytes.size()); }
  void remove_mapping(std::span<char> bytes) { sizes_.lock()->erase(bytes.data()); }

 private:
  FaultHandler() {
    struct sigaction action{};
    action.sa_sigaction = [](int, siginfo_t* information, void*) { get_instance().handle_fault(*information); };
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_action_);
  }

  bool try_zero_mapping(char* address) {
    const auto sizes = sizes_.lock();
    const auto mapping = sizes->lower_bound(address);
    return mapping != sizes->end() && address < mapping->first + mapping->second &&
           mmap(mapping->first, mapping->second, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) !=
               MAP_FAILED;
  }

  void handle_fault(const siginfo_t& information) {
    if (information.si_code == BUS_ADRERR && try_zero_mapping(static_cast<char*>(information.si_addr))) return;
    sigaction(SIGBUS, &previous_action_, nullptr);
    raise(SIGBUS);
  }

  // By descending start address.
  Guarded<std::map<char*, std::size_t, std::greater<>>> sizes_;
  struct sigaction previous_action_{};
};

class FileMapping final : public MappedRegion {
 public:
  FileMapping(const FileDescriptor& file, std::size_t size_bytes, int protection, const std::filesystem::path& path)
      : is_read_only_(protection == PROT_READ) {
    if (size_bytes == 0) return;
    void* address = mmap(nullptr, size_bytes, protection, MAP_SHARED, file.get(), 0);
    if (address == MAP_FAILED) check_error_number(errno, "map", path);
    bytes_ = {static_cast<char*>(address), size_bytes};
    if (is_read_only_) FaultHandler::get_instance().add_mapping(bytes_);
  }
  FileMapping(const FileMapping&) = delete;
  FileMapping& operator=(const FileMapping&) = delete;
  ~FileMapping() override {
    if (bytes_.empty()) return;
    if (is_read_only_) FaultHandler::get_instance().remove_mapping(bytes_);
    munmap(bytes_.data(), bytes_.size());
  }

  [[nodiscard]] std::span<char> get_bytes() const override { return bytes_; }

 private:
  bool is_read_only_;
  std::span<char> bytes_;
};

}  // namespace

std::unique_ptr<MappedRegion> map_read_only(const FileDescriptor& file, std::size_t size_bytes,
                                            const std::filesystem::path& path) {
  return std::make_unique<FileMapping>(file, size_bytes, PROT_READ, path);
}

std::unique_ptr<MappedRegion> map_writable(const FileDescriptor& file, std::size_t size_bytes,
                                           const std::filesystem::path& path) {
  return std::make_unique<FileMapping>(file, size_bytes, PROT_READ | PROT_WRITE, path);
}

}  // namespace coreset
