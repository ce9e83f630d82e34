#include "job_store/postgresql_options.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "base/error.h"

namespace coreset {
namespace {

TEST(PostgresqlOptionsTest, MalformedStringIsRefusedWithoutQuotingItsPassword) {
  for (const char* text : {"postgresql://user:secret%zz@localhost/db", "postgresql://user:p@secret@localhost/db",
                           "postgresql://user:secret/secret@localhost/db", "postgresql://user:secret@[::1/db",
                           "postgres:/user:secret@localhost", "host=localhost password=two secret"}) {
    EXPECT_THAT([&] { return parse_postgresql_options(text); },
                testing::ThrowsMessage<Error>(testing::Not(testing::HasSubstr("secret"))))
        << text;
  }
  EXPECT_EQ(parse_postgresql_options("postgresql://a%40b:p%40%2F%25@localhost/db").at("password"), "p@/%");
}

TEST(PostgresqlOptionsTest, RemoteHostNeedsVerifiedTlsUnlessTheModeIsGiven) {
  for (const auto& [text, expected_mode] : {std::pair("postgresql://db.example.com/jobs", "verify-full"),
                                            {"host=localhost,127.example.com", "verify-full"},
                                            {"host=localhost hostaddr=192.0.2.1", "verify-full"},
                                            {"host=db.example.com sslmode=disable", "disable"},
                                            {"host=/run/postgresql,127.0.0.2,::1,localhost", "prefer"}}) {
    EXPECT_EQ(parse_postgresql_options(text).at("sslmode"), expected_mode) << text;
  }
}

TEST(PostgresqlOptionsTest, SystemRootsAreThoseOfTheHost) {
  unsetenv("SSL_CERT_FILE");  // NOLINT(concurrency-mt-unsafe)
  EXPECT_TRUE(std::filesystem::exists(parse_postgresql_options("host=localhost sslrootcert=system").at("sslrootcert")));
}

TEST(PostgresqlOptionsTest, GivenConnectTimeoutReplacesTheDefault) {
  EXPECT_EQ(parse_postgresql_options("host=localhost").at("connect_timeout"), "3");
  EXPECT_EQ(parse_postgresql_options("postgresql://localhost?connect_timeout=20").at("connect_timeout"), "20");
}

}  // namespace
}  // namespace coreset
