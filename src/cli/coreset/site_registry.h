#pragma once

#include <string>

#include "cli/coreset/api_client.h"
#include "storage/partitions/ingest_request.h"

namespace coreset {

// The job store's record of one dataset at one site, reached through the API. `client` must outlive it.
class SiteRegistry final : public VersionRegistry {
 public:
  SiteRegistry(ApiClient& client, std::string dataset, std::string site)
      : client_(client), dataset_(std::move(dataset)), site_(std::move(site)) {}

  std::optional<proto::SiteVersion> get_recorded_version() override {
    return client_.get_site_version(dataset_, site_);
  }
  void reserve_dimension(std::uint32_t dimension, std::uint64_t projection_seed,
                         std::uint64_t feature_name_checksum) override {
    client_.reserve_dimension(dataset_, site_, dimension, projection_seed, feature_name_checksum);
  }
  void record_version(const proto::SiteVersion& version) override {
    client_.record_site_version(dataset_, add_site(version));
  }
  void accept_version(const proto::SiteVersion& version) override {
    client_.accept_site_version(dataset_, add_site(version));
  }

  [[nodiscard]] proto::SiteVersion add_site(proto::SiteVersion version) const {
    version.set_site(site_);
    return version;
  }

 private:
  ApiClient& client_;
  std::string dataset_;
  std::string site_;
};

}  // namespace coreset
