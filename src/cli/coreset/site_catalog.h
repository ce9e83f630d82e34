#pragma once

#include <set>
#include <string>

#include "api/api_client.h"
#include "base/message.h"
#include "catalog/catalog_client.h"
#include "migration/directory_import.h"
#include "rpc/http.h"
#include "storage/store/segment_store.h"

namespace coreset {

inline std::string make_holder_target(const std::string& dataset, const std::string& site, const std::string& holder) {
  return fmt::format("/v1/datasets/{}/sites/{}/holders/{}", encode_url_component(dataset), encode_url_component(site),
                     encode_url_component(holder));
}

// One holder's access to the catalog of one site of a dataset, through the API. `client` must outlive it, and repeats a
// request unchanged until it is answered or retry_seconds have passed.
class SiteCatalog : public CatalogClient {
 public:
  SiteCatalog(ApiClient& client, const std::string& dataset, const std::string& site, const std::string& holder)
      : client_(client), target_(make_holder_target(dataset, site, holder) + "/catalog") {}

  proto::CatalogReply send_request(const proto::CatalogRequest& request) override {
    return parse_message<proto::CatalogReply>(client_.send_bytes("POST", target_, request.SerializeAsString()));
  }

 private:
  ApiClient& client_;
  std::string target_;
};

inline CatalogClientFactory make_catalog_factory(ApiClient& client, const std::string& holder) {
  return [&client, holder](const std::string& dataset, const std::string& site) {
    return std::make_unique<SiteCatalog>(client, dataset, site, holder);
  };
}

// See SegmentStoreOptions::import_directory.
inline void import_holder_directory(ApiClient& client, const std::string& holder, const DatasetDirectory& directory) {
  import_directory(directory, holder, [&](const auto& dataset, const auto& site, const proto::HolderImport& request) {
    return parse_message<proto::HolderImportReply>(
        client.send_bytes("POST", make_holder_target(dataset, site, holder) + "/import", request.SerializeAsString()));
  });
}

// Returns those at which the catalog has recorded `holder`.
inline std::set<HeldDataset> fetch_held_datasets(ApiClient& client, const std::string& holder) {
  const nlohmann::json reply = client.send_request("GET", "/v1/holders/" + encode_url_component(holder) + "/datasets");
  std::set<HeldDataset> datasets;
  for (const nlohmann::json& entry : reply.at("datasets")) datasets.insert({entry.at("dataset"), entry.at("site")});
  return datasets;
}

}  // namespace coreset
