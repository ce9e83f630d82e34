#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/error.h"
#include "rpc/cluster_config.h"
#include "rpc/credentials.h"

namespace coreset {

// Matches a callable that throws an Error with `code` and a message that contains `text`.
inline auto throws_error(ErrorCode code, const std::string& text = "") {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

// A temporary directory for one test.
class TestDirectory {
 public:
  TestDirectory() {
    std::string path = testing::TempDir() + "coreset test XXXXXX";
    path_ = std::filesystem::canonical(::mkdtemp(path.data()));
  }
  TestDirectory(const TestDirectory&) = delete;
  TestDirectory& operator=(const TestDirectory&) = delete;
  ~TestDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// The configuration and credentials of a coordinator and two regions with one relay and one site each. Every address
// is on loopback with port 0; a test that starts a server stores its port in the node's address.
struct TestCluster {
  static NodeConfig make_node(const std::string& name, NodeRole role, const std::string& region) {
    const Address address{.host = "127.0.0.1"};
    return {.name = name, .role = role, .region = region, .address = address, .listen_address = address};
  }

  static RegionConfig make_region(const std::string& name) {
    return {.name = name,
            .relays = {make_node(name + "-relay", NodeRole::kRelay, name)},
            .sites = {make_node(name + "/Zürich 1", NodeRole::kSite, name)}};
  }

  TestCluster() { issue_credentials(config); }

  TestDirectory directory;
  ClusterConfig config{.credentials_directory = directory.get_path() / "credentials",
                       .coordinators = {make_node("coordinator", NodeRole::kCoordinator, "")},
                       .regions = {make_region("east"), make_region("west")}};
  NodeConfig& coordinator = config.coordinators[0];
  NodeConfig& relay = config.regions[0].relays[0];
  NodeConfig& site = config.regions[0].sites[0];
  NodeConfig& other_relay = config.regions[1].relays[0];
  NodeConfig& other_site = config.regions[1].sites[0];
};

}  // namespace coreset
