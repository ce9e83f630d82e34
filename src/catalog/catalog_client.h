#pragma once

#include <functional>
#include <memory>
#include <string>

#include "proto/catalog_request.pb.h"

namespace coreset {

// One holder's access to the catalog of one site of a dataset.
class CatalogClient {
 public:
  virtual ~CatalogClient() = default;

  // Throws as CatalogLeader::handle_request does. After kUnavailable the request may have taken effect, or may still do
  // so; repeating it is safe.
  virtual proto::CatalogReply send_request(const proto::CatalogRequest& request) = 0;
};

using CatalogClientFactory =
    std::function<std::unique_ptr<CatalogClient>(const std::string& dataset, const std::string& site)>;

}  // namespace coreset
