#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <string>

#include "job_store/testing/error_matchers.h"
#include "rpc/cluster_config.h"
#include "rpc/credentials.h"
#include "storage/file_system/temporary_directory.h"

namespace coreset {

// A temporary directory for one test. Its path has spaces and no symbolic link.
struct TestDirectory : TemporaryDirectory {
  TestDirectory() : TemporaryDirectory(std::filesystem::canonical(testing::TempDir()), "coreset test ") {}
};

// The configuration and credentials of a coordinator and two regions with one relay and one site each. Every address
// is on loopback with port 0; a test that starts a server stores its port in the node's address.
struct LoopbackCluster {
  static NodeConfig make_node(const std::string& name, NodeRole role, const std::string& region) {
    const Address address{.host = "127.0.0.1"};
    return {.name = name, .role = role, .region = region, .address = address, .listen_address = address};
  }

  static RegionConfig make_region(const std::string& name) {
    return {.name = name,
            .relays = {make_node(name + "-relay", NodeRole::kRelay, name)},
            .sites = {make_node(name + "/Zürich 1", NodeRole::kSite, name)}};
  }

  LoopbackCluster() {
    // Creates the logger before any server thread, as both programs do. ThreadSanitizer cannot see the guard under
    // which the prebuilt spdlog creates it on first use.
    spdlog::default_logger();
    issue_credentials(config);
  }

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
