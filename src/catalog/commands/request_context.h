#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace coreset {

// The sender and the circumstances of a proto::CatalogRequest.
struct RequestContext {
  std::string dataset;
  std::string site;
  std::string holder;
  std::int64_t unix_ms = 0;
  // Whether the configuration has that node. A site's commands wait for the import of each such holder.
  std::function<bool(std::string_view node)> is_configured = [](std::string_view) { return true; };
};

}  // namespace coreset
