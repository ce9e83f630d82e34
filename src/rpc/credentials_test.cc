#include "rpc/credentials.h"

#include "rpc/small_file.h"
#include "rpc/test_cluster.h"
#include "rpc/tls_stream.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

class CredentialsTest : public testing::Test, public TestCluster {};

TEST_F(CredentialsTest, EverySecretHasMode0600) {
  std::size_t secret_count = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(config.credentials_directory)) {
    if (entry.is_directory() || entry.path() == get_authority_certificate_path(config)) continue;
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry.path();
    ++secret_count;
  }
  EXPECT_EQ(secret_count, config.list_nodes().size() + 2);
}

TEST_F(CredentialsTest, RerunIssuesOnlyMissingAndInvalidCertificates) {
  const std::string token = load_api_token(config);
  const std::string relay_file = read_small_file(get_node_credentials_path(config, relay));
  replace_small_file(get_node_credentials_path(config, site), "");
  coordinator.address.host = "localhost";
  config.regions[1].sites.push_back(make_node("added", NodeRole::kSite, "west"));

  const IssueReport report = issue_credentials(config);

  EXPECT_FALSE(report.is_authority_created);
  EXPECT_EQ(report.issued_certificate_count, 3);
  EXPECT_EQ(report.kept_certificate_count, 3);
  EXPECT_EQ(load_api_token(config), token);
  EXPECT_EQ(read_small_file(get_node_credentials_path(config, relay)), relay_file);
}

TEST_F(CredentialsTest, RenewalKeepsTheAuthority) {
  const std::string token = load_api_token(config);
  const std::string authority = read_small_file(get_authority_certificate_path(config));

  EXPECT_EQ(issue_credentials(config, {.renew_certificates = true}).issued_certificate_count, 5);
  EXPECT_EQ(load_api_token(config), token);
  EXPECT_EQ(issue_credentials(config, {.renew_token = true}).issued_certificate_count, 0);
  EXPECT_NE(load_api_token(config), token);
  EXPECT_EQ(read_small_file(get_authority_certificate_path(config)), authority);
}

TEST_F(CredentialsTest, MissingAuthorityKeyIsNotReplaced) {
  fs::remove(config.credentials_directory / "ca.key");
  EXPECT_THAT([&] { issue_credentials(config, {.renew_certificates = true}); },
              throws_error(ErrorCode::kInvalidArgument, "ca.key is missing"));
}

TEST_F(CredentialsTest, NodeRefusesUnusableCredentials) {
  const fs::path path = get_node_credentials_path(config, site);
  const auto load_context = [&] { const TlsContext context(config, &site); };
  fs::permissions(path, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(load_context, throws_error(ErrorCode::kInvalidArgument, "chmod 600"));
  fs::rename(get_node_credentials_path(config, relay), path);
  EXPECT_THAT(load_context, throws_error(ErrorCode::kInvalidArgument, "it identifies relay \"east-relay\""));
  fs::remove(path);
  EXPECT_THAT(load_context, throws_error(ErrorCode::kNotFound, "coreset init"));
}

TEST(BearerTokenTest, MatchesOnlyTheWholeToken) {
  EXPECT_TRUE(matches_bearer_token("Bearer secret", "secret"));
  EXPECT_TRUE(matches_bearer_token("bearer secret", "secret"));
  for (const char* authorization : {"", "secret", "Bearer ", "Bearer secre", "Bearer secrets", "Bearer Secret"}) {
    EXPECT_FALSE(matches_bearer_token(authorization, "secret")) << authorization;
  }
  EXPECT_FALSE(matches_bearer_token("Bearer ", ""));
}

}  // namespace
}  // namespace coreset
