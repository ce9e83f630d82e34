#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

namespace coreset {

// The row hashes of the parts that this relay has sent most recently, by the parts' digests. The coordinator sends the
// hashes of a cached part that is missing here, so losing them costs 8 bytes a row. Not thread-safe.
class SentParts {
 public:
  // `coreset_row_count` is that of the part's region. Two such coresets are kept whole.
  void add_part(std::uint64_t digest, std::span<const std::uint64_t> hashes, std::size_t coreset_row_count) {
    capacity_ = std::max(capacity_, 2 * coreset_row_count);
    if (!hashes_.try_emplace(digest, hashes.begin(), hashes.end()).second) return;
    digests_.push_back(digest);
    hash_count_ += hashes.size();
    for (; hash_count_ > capacity_; digests_.pop_front())
      hash_count_ -= hashes_.extract(digests_.front()).mapped().size();
  }

  // Returns null for an unknown part. The result is valid until the next add_part.
  [[nodiscard]] const std::vector<std::uint64_t>* find_hashes(std::uint64_t digest) const {
    const auto entry = hashes_.find(digest);
    return entry == hashes_.end() ? nullptr : &entry->second;
  }

 private:
  std::size_t capacity_ = 8 << 20;  // In hashes.
  std::map<std::uint64_t, std::vector<std::uint64_t>> hashes_;
  std::deque<std::uint64_t> digests_;  // Oldest first.
  std::size_t hash_count_ = 0;
};

}  // namespace coreset
