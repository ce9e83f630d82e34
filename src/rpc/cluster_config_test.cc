#include "rpc/cluster_config.h"

#include "rpc/node_name.h"
#include "rpc/small_file.h"
#include "rpc/test_cluster.h"

namespace coreset {
namespace {

constexpr std::string_view kValidFile = R"([job_store]
sqlite_path = "state/jobs.sqlite"
[limits]
max_queued_jobs = 7
progress_timeout_seconds = 2.5
[[coordinators]]
name = "main"
address = "coordinator.example:7400"
listen_address = "0.0.0.0:7400"
[[regions]]
name = "west"
relays = [{ name = "west-relay", address = "[::1]:7401" }]
[[regions]]
name = "east"
is_local = true
relays = [{ name = "east-relay", address = "relay.example:7401" }]
[[regions.sites]]
name = "São Paulo \"2\""
address = "storage.example:7402"
directory = "../data"
thread_count = 3
[[regions.sites]]
name = "Lima"
address = "storage.example:7403"
directory = "/srv/lima"
)";

class ClusterConfigTest : public testing::Test {
 protected:
  ClusterConfig load_text(std::string_view text) {
    replace_small_file(path, text);
    return load_cluster_config(path);
  }

  void expect_refusal(std::string_view original, std::string_view replacement, const std::string& expected_message) {
    std::string text(kValidFile);
    text.replace(text.find(original), original.size(), replacement);
    EXPECT_THAT([&] { load_text(text); }, throws_error(ErrorCode::kInvalidArgument, expected_message));
  }

  TestDirectory directory;
  std::filesystem::path path = directory.get_path() / "cluster.toml";
};

TEST_F(ClusterConfigTest, SortsMembersAndResolvesPathsAgainstTheFile) {
  const ClusterConfig config = load_text(kValidFile);

  EXPECT_EQ(config.job_store.sqlite_path, directory.get_path() / "state/jobs.sqlite");
  EXPECT_EQ(config.credentials_directory, directory.get_path() / "credentials");
  EXPECT_EQ(config.limits, (ClusterLimits{.max_queued_jobs = 7, .progress_timeout = Milliseconds(2500)}));
  EXPECT_EQ(config.coordinators[0].listen_address, (Address{"0.0.0.0", 7400}));
  EXPECT_EQ(config.regions[1].relays[0].listen_address, (Address{"::1", 7401}));
  EXPECT_TRUE(config.regions[0].is_local);
  EXPECT_EQ(config.regions[0].sites[0].name, "Lima");
  const NodeConfig& site = config.get_node(NodeRole::kSite, "São Paulo \"2\"");
  EXPECT_EQ(site.region, "east");
  EXPECT_EQ(site.directory, directory.get_path().parent_path() / "data");
  EXPECT_EQ(site.thread_count, 3);
  EXPECT_THAT([&] { std::ignore = config.get_node(NodeRole::kRelay, "Lima"); },
              throws_error(ErrorCode::kNotFound, "no relay named \"Lima\""));
}

TEST_F(ClusterConfigTest, FormattedFileLoadsAsTheSameConfig) {
  ClusterConfig config = load_text(kValidFile);
  config.regions[0].sites[1].name = "東京/'a' \\xff\u00a0\u2028 #🙂";
  config.limits.log_heartbeat_interval = Milliseconds(1500);
  EXPECT_EQ(load_text(format_cluster_config(config, path)), config);
}

TEST_F(ClusterConfigTest, AcceptsByteOrderMarkAndWindowsLineEndings) {
  std::string text = "\xef\xbb\xbf";
  for (const char character : kValidFile) text += character == '\n' ? "\r\n" : std::string(1, character);
  EXPECT_EQ(load_text(text), load_text(kValidFile));
}

TEST_F(ClusterConfigTest, ErrorNamesLineAndKey) {
  expect_refusal("max_queued_jobs", "max_queud_jobs", "cluster.toml:4: key \"max_queud_jobs\" is unknown");
  expect_refusal("= 7", "= -1", ":4: key \"max_queued_jobs\" is -1, expected an integer from 0");
  expect_refusal("= 7", "= 1.5", "expected an integer");
  expect_refusal("= 7", "= true", "expected an integer");
  expect_refusal("= 2.5", "= nan", "expected a number from 0.1 to 3600");
  expect_refusal("= 7", "= ", "cluster.toml:4:");
  expect_refusal("is_local = true", "is_local = 1", "must be true or false");
  expect_refusal("example:7403", "example:70000", ":24: key \"address\" is invalid");
  expect_refusal("example:7403", "example", "expected HOST:PORT");
  expect_refusal("directory = \"/srv/lima\"", "", ":22: key \"directory\" is missing");
  expect_refusal("\"Lima\"", "\"Li\\nma\"", "no control character");
}

TEST_F(ClusterConfigTest, RefusesInconsistentMembership) {
  expect_refusal("\"Lima\"", "\"west-relay\"", "which node \"west-relay\" already uses");
  expect_refusal("example:7403", "example:7402", "key \"address\" is \"storage.example:7402\", which node");
  expect_refusal("/srv/lima", "../data/", "key \"directory\"");
  expect_refusal("\"west\"", "\"east\"", "another region already uses");
  expect_refusal("[{ name = \"west-relay\", address = \"[::1]:7401\" }]", "[]", "key \"relays\" is missing or empty");
  expect_refusal("[limits]", "postgresql_url = \"postgresql:///jobs\"\n[limits]", "exactly one of");
  expect_refusal("[[regions]]", "[[coordinators]]\nname = \"standby\"\naddress = \"standby.example:1\"\n[[regions]]",
                 "require job_store.postgresql_url");
}

TEST(NodeNameTest, EscapesOnlyControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(escape_name("São Paulo/東京 🙂"), "São Paulo/東京 🙂");
  EXPECT_EQ(escape_name("caf\xe9 \n\xc0\x80\xed\xa0\x80\xe2\x82"), R"(caf\xe9 \x0a\xc0\x80\xed\xa0\x80\xe2\x82)");
}

TEST(NodeNameTest, FileNamesAreShortDistinctAndHaveOneComponent) {
  EXPECT_EQ(make_file_name("site-17"), "site-17");
  EXPECT_NE(make_file_name("a/b"), make_file_name("a b"));
  EXPECT_THAT(make_file_name("../.."), testing::MatchesRegex("_____\\.[0-9a-f]{16}"));
  EXPECT_LT(make_file_name(std::string(kMaxNameSizeBytes, 'a')).size(), 100);
}

}  // namespace
}  // namespace coreset
