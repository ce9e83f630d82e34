#include "storage/file_system/file_mapping.h"

#include <sys/mman.h>

#include <atomic>
#include <csignal>
#include <map>
#include <mutex>
#include <thread>

namespace coreset {
namespace {

class SystemRegion : public MappedRegion {
 public:
  SystemRegion(const FileDescriptor& file, std::size_t size_bytes, int protection, int flags,
               const std::filesystem::path& path) {
    if (size_bytes == 0) return;
    void* address = mmap(nullptr, size_bytes, protection, flags, file.get(), 0);
    if (address == MAP_FAILED) check_error_number(errno, "map", path);
    bytes_ = {static_cast<char*>(address), size_bytes};
  }
  SystemRegion(const SystemRegion&) = delete;
  SystemRegion& operator=(const SystemRegion&) = delete;
  ~SystemRegion() override {
    if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
  }

  [[nodiscard]] std::span<char> get_bytes() const final { return bytes_; }

 private:
  std::span<char> bytes_;
};

// Unlike std::mutex, it may be locked in a signal handler.
class SpinLock {
 public:
  void lock() {
    while (is_locked_.test_and_set(std::memory_order_acquire)) std::this_thread::yield();
  }
  void unlock() { is_locked_.clear(std::memory_order_release); }

 private:
  std::atomic_flag is_locked_;
};

class GuardedRegion final : public SystemRegion {
 public:
  GuardedRegion(const FileDescriptor& file, std::size_t size_bytes, const std::filesystem::path& path)
      : SystemRegion(file, size_bytes, PROT_READ, MAP_SHARED | MAP_POPULATE, path) {
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.lock);
    if (size_bytes > 0) registry.regions.emplace(std::to_address(get_bytes().end()), this);
  }
  ~GuardedRegion() override {
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.lock);
    registry.regions.erase(std::to_address(get_bytes().end()));
  }

  [[nodiscard]] bool has_faulted() const override { return has_faulted_; }

 private:
  struct Registry {
    // Its holder reads no mapped file, so a page fault never interrupts it.
    SpinLock lock;
    // By end address.
    std::map<const char*, GuardedRegion*> regions;
    struct sigaction previous_action{};
  };

  // The registry is never destroyed, since other threads may outlive main.
  static Registry& get_registry() {
    static Registry* const kRegistry = [] {
      auto* registry = new Registry;
      struct sigaction action{};
      action.sa_sigaction = handle_bus_error;
      action.sa_flags = SA_SIGINFO;
      sigaction(SIGBUS, &action, &registry->previous_action);
      return registry;
    }();
    return *kRegistry;
  }

  static bool replace_region_with_zeros(const char* address) {
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.lock);
    const auto entry = registry.regions.upper_bound(address);
    if (entry == registry.regions.end()) return false;
    const std::span<char> bytes = entry->second->get_bytes();
    if (std::less()(address, bytes.data())) return false;
    // The flag comes first, so that no thread reads a zero and then finds the region intact.
    return entry->second->has_faulted_.exchange(true) ||
           mmap(bytes.data(), bytes.size(), PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED;
  }

  // Returning repeats the instruction that faulted.
  static void handle_bus_error(int signal_number, siginfo_t* details, void* /*context*/) {
    if (details->si_code == BUS_ADRERR && replace_region_with_zeros(static_cast<const char*>(details->si_addr))) return;
    sigaction(signal_number, &get_registry().previous_action, nullptr);
    std::ignore = raise(signal_number);
  }

  std::atomic<bool> has_faulted_ = false;
};

}  // namespace

std::unique_ptr<MappedRegion> map_file_for_reading(const FileDescriptor& file, std::size_t size_bytes,
                                                   const std::filesystem::path& path) {
  return std::make_unique<GuardedRegion>(file, size_bytes, path);
}

std::unique_ptr<MappedRegion> map_file_for_writing(const FileDescriptor& file, std::size_t size_bytes,
                                                   const std::filesystem::path& path) {
  return std::make_unique<SystemRegion>(file, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, path);
}

}  // namespace coreset
