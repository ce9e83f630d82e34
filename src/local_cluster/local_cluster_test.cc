#include "local_cluster/local_cluster.h"

#include <csignal>
#include <thread>

#include "local_cluster/cluster_control.h"
#include "rpc/small_file.h"
#include "rpc/socket.h"
#include "rpc/test_cluster.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

bool wait_until(const std::function<bool()>& condition) {
  for (int attempt = 0; attempt < 3000 && !condition(); ++attempt) std::this_thread::sleep_for(Milliseconds(10));
  return condition();
}

// A zombie counts as ended, since an orphan's new parent may never reap it.
bool is_process_running(int process_id) {
  try {
    return !read_small_file(fmt::format("/proc/{}/stat", process_id)).contains(") Z ");
  } catch (const Error&) {
    return false;
  }
}

std::vector<int> list_process_ids(const LocalCluster& cluster) {
  std::vector<int> process_ids;
  for (const NodeConfig* node : cluster.get_config().list_nodes()) {
    process_ids.push_back(cluster.get_node_status(node->name).process_id);
  }
  return process_ids;
}

class LocalClusterTest : public testing::Test {
 protected:
  TestDirectory directory;
  const std::string site = make_local_site_name("São Paulo", "site 1");
  LocalClusterOptions options{
      .directory = directory.get_path() / "cluster",
      .regions = {{"São Paulo", {site}}, {"-caf\xe9", {make_local_site_name("-caf\xe9", "site 1")}}, {"empty", {}}},
      .thread_count = 1,
      .daemon_path = CORESET_DAEMON_PATH,
  };
};

TEST_F(LocalClusterTest, RestartsAKilledNodeOnTheSamePort) {
  const LocalCluster cluster(options);
  const int process_id = cluster.get_node_status(site).process_id;
  ASSERT_GT(process_id, 0);
  ::kill(process_id, SIGKILL);

  ASSERT_TRUE(wait_until([&] { return cluster.get_node_status(site).restart_count == 1; }));
  EXPECT_THAT(cluster.get_node_status(site).last_exit, testing::HasSubstr("signal 9"));
  const Address address = cluster.get_config().get_node(NodeRole::kSite, site).listen_address;
  EXPECT_TRUE(wait_until([&] {
    return !testing::Value([&] { std::ignore = Socket::connect(address, Milliseconds(1000), {}); },
                           testing::Throws<Error>());
  }));
}

TEST_F(LocalClusterTest, DestructionEndsEveryProcessAndTheDirectoryReopens) {
  std::vector<int> process_ids;
  std::string token;
  {
    const LocalCluster cluster(options);
    process_ids = list_process_ids(cluster);
    token = load_api_token(cluster.get_config());
    ASSERT_THAT(process_ids, testing::Each(testing::Gt(0)));
    ::kill(process_ids.back(), SIGSTOP);
    EXPECT_TRUE(is_local_cluster_running(options.directory));
    EXPECT_THAT([&] { const LocalCluster second(options); }, throws_error(ErrorCode::kConflict, "already running"));
  }
  EXPECT_EQ(process_ids.size(), 6);
  EXPECT_TRUE(std::ranges::none_of(process_ids, is_process_running));
  EXPECT_FALSE(is_local_cluster_running(options.directory));
  EXPECT_EQ(load_api_token(LocalCluster(options).get_config()), token);
}

TEST_F(LocalClusterTest, NodesEndWhenTheSupervisorIsKilled) {
  // The "threadsafe" style runs the statement in a new process, which inherits the environment but not the fixture.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  ::setenv("CORESET_TEST_DIRECTORY", options.directory.c_str(), 0);
  options.directory = std::getenv("CORESET_TEST_DIRECTORY");
  const fs::path list_path = options.directory / "process_ids.json";
  EXPECT_EXIT(
      {
        fs::remove(directory.get_path());
        const LocalCluster cluster(options);
        replace_small_file(list_path, nlohmann::json(list_process_ids(cluster)).dump());
        std::ignore = std::raise(SIGKILL);
      },
      testing::KilledBySignal(SIGKILL), "");
  ::unsetenv("CORESET_TEST_DIRECTORY");

  const std::vector<int> process_ids = nlohmann::json::parse(read_small_file(list_path));
  EXPECT_EQ(process_ids.size(), 6);
  EXPECT_TRUE(wait_until([&] { return std::ranges::none_of(process_ids, is_process_running); }));
}

TEST_F(LocalClusterTest, FailedStartReportsTheNodesLog) {
  options.daemon_path = directory.get_path() / "failing-daemon";
  replace_small_file(options.daemon_path, "#!/bin/sh\necho cannot open the job store\nexit 3\n");
  fs::permissions(options.daemon_path, fs::perms::owner_all);
  EXPECT_THAT([&] { const LocalCluster cluster(options); },
              throws_error(ErrorCode::kUnavailable, "cannot open the job store"));
}

TEST_F(LocalClusterTest, DoesNotOverwriteAUsersConfiguration) {
  options.directory = directory.get_path();
  replace_small_file(get_local_config_path(options.directory), "# production");
  EXPECT_THAT([&] { const LocalCluster cluster(options); }, throws_error(ErrorCode::kInvalidArgument, "overwrite"));
  EXPECT_EQ(read_small_file(get_local_config_path(options.directory)), "# production");
}

TEST_F(LocalClusterTest, ControlClientReadsStatusAndSetsLinkStates) {
  LocalCluster cluster(options);
  const ClusterControlServer server(cluster, [] {});
  ClusterControlClient client(options.directory);

  client.set_region_state("São Paulo", "cut");
  client.set_node_state(site, "stalled");

  EXPECT_EQ(cluster.get_region_state("São Paulo"), LinkState::kCut);
  EXPECT_EQ(cluster.get_node_status(site).state, LinkState::kStalled);
  EXPECT_EQ(client.get_status()["regions"][1]["state"], "cut");
  EXPECT_THAT([&] { client.set_node_state("unknown", "up"); },
              throws_error(ErrorCode::kInvalidArgument, "no node named"));
}

}  // namespace
}  // namespace coreset
