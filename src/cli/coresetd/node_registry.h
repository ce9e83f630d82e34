#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "cli/coreset/site_registry.h"

namespace coreset {

// A SiteRegistry with a client of its own, which presents the holder's certificate. It reads the configuration again,
// since an idle site keeps none in memory.
class NodeRegistry final : private ApiClient, public SiteRegistry {
 public:
  NodeRegistry(const std::filesystem::path& config_path, const std::string& holder, const std::string& site,
               const std::string& dataset)
      : ApiClient(load_cluster_config(config_path), {.site = holder}),
        SiteRegistry(static_cast<ApiClient&>(*this), dataset, site, holder) {}
};

}  // namespace coreset
