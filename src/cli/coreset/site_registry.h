#pragma once

#include <string>
#include <vector>

#include "base/message.h"
#include "cli/coreset/api_client.h"
#include "proto/catalog.pb.h"
#include "rpc/http.h"
#include "storage/partitions/ingest_request.h"

namespace coreset {

// One holder's record of one site of a dataset, reached through the API. `client` must outlive it.
class SiteRegistry final : public VersionRegistry {
 public:
  // An empty `holder` is the node with the site's name.
  SiteRegistry(ApiClient& client, const std::string& dataset, const std::string& site, const std::string& holder = {})
      : client_(client),
        target_(fmt::format("/v1/datasets/{}/sites/{}/holders/{}", encode_url_component(dataset),
                            encode_url_component(site), encode_url_component(holder.empty() ? site : holder))) {}

  std::optional<proto::SiteVersion> get_recorded_version() override {
    const auto list = parse_message<proto::VersionList>(client_.send_bytes("GET", target_ + "/version"));
    return list.versions().empty() ? std::nullopt : std::optional(list.versions(0));
  }
  void reserve_version(const proto::SiteRecord& record) {
    client_.send_bytes("PUT", target_ + "/reservation", record.SerializeAsString());
  }
  std::vector<std::string> record_version(const proto::SiteRecord& record) {
    return nlohmann::json::parse(client_.send_bytes("PUT", target_ + "/version", record.SerializeAsString()))
        .at("affected_job_ids");
  }
  void accept_version(const proto::SiteRecord& record) {
    client_.send_bytes("POST", target_ + "/accept", record.SerializeAsString());
  }
  proto::SiteRetention get_retention() {
    return parse_message<proto::SiteRetention>(client_.send_bytes("GET", target_ + "/retention"));
  }

  // The interface of a store without partitions.
  void reserve_dimension(std::uint32_t dimension, std::uint64_t /*seed*/, std::uint64_t checksum) override {
    record_.mutable_schema()->set_dimension(dimension);
    record_.mutable_schema()->set_feature_name_checksum(checksum);
    *record_.mutable_version() = get_recorded_version().value_or(proto::SiteVersion());
    record_.mutable_version()->set_version(record_.version().version() + 1);
    record_.mutable_version()->set_row_count(1);
    reserve_version(record_);
  }
  void record_version(const proto::SiteVersion& version) override {
    *record_.mutable_version() = version;
    record_version(record_);
  }
  void accept_version(const proto::SiteVersion& version) override {
    *record_.mutable_version() = version;
    accept_version(record_);
  }
  proto::SiteRecord record_;

 private:
  ApiClient& client_;
  std::string target_;
};

}  // namespace coreset
