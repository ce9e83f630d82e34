#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace coreset {

// The relay's store, as one job sees it.
class SliceCache {
 public:
  struct Contents {
    std::string_view bytes;  // Empty if the slice is missing. Damage may change them at any time.
    std::shared_ptr<const void> owner;
  };

  // Writes one file. Not thread-safe.
  class Writer {
   public:
    virtual ~Writer() = default;

    virtual void append_bytes(std::string_view bytes) = 0;
    // May be called once.
    [[nodiscard]] virtual Contents commit_file() = 0;
  };

  virtual ~SliceCache() = default;

  // Thread-safe.
  [[nodiscard]] virtual Contents open_slice(const std::string& key) = 0;
  [[nodiscard]] virtual std::unique_ptr<Writer> create_slice(const std::string& key) = 0;
  // The file has no key, and exists as long as its contents do.
  [[nodiscard]] virtual std::unique_ptr<Writer> create_temporary_file() = 0;
  // Throws kResourceExhausted if new files of `size_bytes` would not fit.
  virtual void check_space(std::uint64_t size_bytes) = 0;
  // Contents that the job was using have changed, so it must open or fetch them again. Thread-safe.
  virtual void report_damage() = 0;
};

}  // namespace coreset
