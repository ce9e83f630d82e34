#include "rpc/credentials.h"

#include "rpc/small_file.h"
#include "rpc/test_cluster.h"
#include "rpc/tls_stream.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

class CredentialsTest : public testing::Test, public LoopbackCluster {
 protected:
  Certificate load_certificate(const NodeConfig& node) {
    return parse_certificate(read_small_file(get_node_credentials_path(config, node)));
  }
  std::string find_defect(const Certificate& certificate) {
    return TrustStore::load_file(get_authority_certificate_path(config)).find_defect(*certificate).value_or("");
  }
};

TEST_F(CredentialsTest, EverySecretHasMode0600) {
  std::size_t secret_count = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(config.credentials_directory)) {
    if (entry.is_directory() || entry.path() == get_authority_certificate_path(config)) continue;
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry.path();
    ++secret_count;
  }
  EXPECT_EQ(secret_count, config.list_nodes().size() + 3);
}

TEST_F(CredentialsTest, RerunIssuesOnlyMissingAndInvalidCertificates) {
  const std::string token = load_api_token(config);
  const std::string relay_file = read_small_file(get_node_credentials_path(config, relay));
  replace_small_file(get_node_credentials_path(config, site), "");
  fs::remove(get_node_credentials_path(config, coordinator));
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

TEST_F(CredentialsTest, RevocationCoversEveryEarlierCertificateOfOneNode) {
  const Certificate first = load_certificate(site);
  const Certificate other = load_certificate(relay);
  issue_credentials(config, {.renew_certificates = true});
  const Certificate second = load_certificate(site);
  EXPECT_EQ(find_defect(first), "");
  EXPECT_EQ(issue_credentials(config, {.revoked_nodes = {site.name}}).issued_certificate_count, 1);
  EXPECT_EQ(find_defect(first), "it was revoked");
  EXPECT_EQ(find_defect(second), "it was revoked");
  EXPECT_EQ(find_defect(other), "");

  issue_credentials(config, {.finish_rotation = true});
  EXPECT_EQ(find_defect(other), "it was revoked");
  EXPECT_EQ(find_defect(second), "it was revoked");
  for (const NodeConfig* node : config.list_nodes()) EXPECT_EQ(find_defect(load_certificate(*node)), "");
  EXPECT_THAT([&] { issue_credentials(config, {.revoked_nodes = {"unknown"}}); },
              throws_error(ErrorCode::kInvalidArgument, "unknown"));
}

TEST_F(CredentialsTest, OldAuthorityIsTrustedUntilNoNodeNeedsIt) {
  const Certificate old_certificate = load_certificate(site);
  EXPECT_EQ(issue_credentials(config, {.renew_authority = true}).issued_certificate_count, 0);
  EXPECT_THAT([&] { issue_credentials(config, {.finish_rotation = true}); },
              throws_error(ErrorCode::kInvalidArgument, "--renew-certificates"));
  issue_credentials(config, {.renew_certificates = true});
  EXPECT_EQ(find_defect(old_certificate), "");
  issue_credentials(config, {.finish_rotation = true});
  EXPECT_NE(find_defect(old_certificate), "");
  EXPECT_EQ(TrustStore::load_file(get_authority_certificate_path(config)).authorities.size(), 1);
  EXPECT_EQ(find_defect(load_certificate(site)), "");
}

TEST_F(CredentialsTest, AuthorityIsValidOnlyForTheHostsThatItWasCreatedFor) {
  for (const char* host : {"balancer.example.com", "192.0.2.1", "2001:db8::1"}) {
    coordinator.host_aliases.emplace_back(host);
    EXPECT_THAT([&] { issue_credentials(config); },
                throws_error(ErrorCode::kInvalidArgument, "constrained to other host names"));
    EXPECT_EQ(issue_credentials(config, {.renew_authority = true}).issued_certificate_count, 1);
    EXPECT_TRUE(covers_host(*load_certificate(coordinator), host));
  }
}

TEST_F(CredentialsTest, ReplacedTokenIsValidOnlyDuringTheGracePeriod) {
  const fs::path path = get_api_token_path(config);
  const std::string old_authorization = "Bearer " + load_token(path);
  const TokenVerifier verifier(path);
  const TokenVerifier strict_verifier(path, std::chrono::seconds(0));
  issue_credentials(config, {.renew_token = true});
  EXPECT_TRUE(verifier.matches_authorization(old_authorization));
  EXPECT_FALSE(strict_verifier.matches_authorization(old_authorization));
  EXPECT_FALSE(TokenVerifier(path).matches_authorization(old_authorization));
  const std::string authorization = "Bearer " + load_token(path);
  EXPECT_TRUE(verifier.matches_authorization(authorization));
  fs::remove(path);
  EXPECT_FALSE(verifier.matches_authorization(authorization));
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
