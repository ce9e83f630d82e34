#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/catalog.pb.h"

namespace coreset {

// The job store's catalog, as one holder of one site's dataset sees it. Every method is idempotent.
class VersionRegistry {
 public:
  virtual ~VersionRegistry() = default;

  [[nodiscard]] virtual std::string get_holder() const = 0;
  // Returns the version that this holder last reported.
  [[nodiscard]] virtual std::optional<proto::SiteVersion> get_recorded_version() = 0;
  // Throws if the catalog would refuse `record`. Called just before its version is committed.
  virtual void reserve_version(const proto::SiteRecord& record) = 0;
  // Returns the stored jobs that may hold samples of `record.purged()`.
  virtual std::vector<std::string> record_version(const proto::SiteRecord& record) = 0;
  // Like record_version, but also replaces a later or unrelated record.
  virtual void accept_version(const proto::SiteRecord& record) = 0;
  [[nodiscard]] virtual proto::SiteRetention get_retention() = 0;
};

// Opens the catalog for this node's copy of `site`.
using RegistryFactory =
    std::function<std::unique_ptr<VersionRegistry>(const std::string& site, const std::string& dataset)>;

}  // namespace coreset
