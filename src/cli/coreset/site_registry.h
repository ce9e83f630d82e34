#pragma once

#include <string>
#include <vector>

#include "base/message.h"
#include "cli/coreset/api_client.h"
#include "proto/catalog.pb.h"
#include "rpc/http.h"
#include "storage/partitions/version_registry.h"

namespace coreset {

// One holder's record of one site of a dataset, reached through the API. `client` must outlive it.
class SiteRegistry : public VersionRegistry {
 public:
  // An empty `holder` is the node with the site's name.
  SiteRegistry(ApiClient& client, const std::string& dataset, const std::string& site, const std::string& holder = {})
      : client_(client),
        holder_(holder.empty() ? site : holder),
        target_(fmt::format("/v1/datasets/{}/sites/{}/holders/{}", encode_url_component(dataset),
                            encode_url_component(site), encode_url_component(holder_))) {}

  [[nodiscard]] std::string get_holder() const override { return holder_; }
  std::optional<proto::SiteVersion> get_recorded_version() override {
    const auto list = parse_message<proto::VersionList>(client_.send_bytes("GET", target_ + "/version"));
    return list.versions().empty() ? std::nullopt : std::optional(list.versions(0));
  }
  void reserve_version(const proto::SiteRecord& record) override {
    client_.send_bytes("PUT", target_ + "/reservation", record.SerializeAsString());
  }
  std::vector<std::string> record_version(const proto::SiteRecord& record) override {
    return nlohmann::json::parse(client_.send_bytes("PUT", target_ + "/version", record.SerializeAsString()))
        .at("affected_job_ids");
  }
  void accept_version(const proto::SiteRecord& record) override {
    client_.send_bytes("POST", target_ + "/accept", record.SerializeAsString());
  }
  proto::SiteRetention get_retention() override {
    return parse_message<proto::SiteRetention>(client_.send_bytes("GET", target_ + "/retention"));
  }

 private:
  ApiClient& client_;
  std::string holder_;
  std::string target_;
};

}  // namespace coreset
