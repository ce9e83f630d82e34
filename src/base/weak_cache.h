#pragma once

#include <map>
#include <memory>

#include "base/guarded.h"

namespace coreset {

// Lets concurrent users share one immutable value per key, which it does not keep alive. Thread-safe.
template <typename Key, typename Value>
class WeakCache {
 public:
  // make_value() returns a shared pointer. Other calls wait for it.
  std::shared_ptr<const Value> share_value(const Key& key, const auto& make_value) {
    const auto entries = entries_.lock();
    if (const auto entry = entries->find(key); entry != entries->end()) {
      if (std::shared_ptr<const Value> value = entry->second.lock()) return value;
    }
    std::erase_if(*entries, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<const Value> value = make_value();
    entries->insert_or_assign(key, value);
    return value;
  }

 private:
  Guarded<std::map<Key, std::weak_ptr<const Value>>> entries_;
};

}  // namespace coreset
