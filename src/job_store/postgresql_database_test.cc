#include <gtest/gtest.h>

#include "job_store/fenced_database.h"
#include "job_store/testing/postgresql_server.h"

namespace coreset {
namespace {

TEST(PostgresqlDatabaseTest, PooledConnectionHasNoIdleTimeout) {
  const auto database =
      open_postgresql_database(PostgresqlServer::get_instance().create_schema() + " options=-cidle_session_timeout=1h");
  // The second query reuses the connection.
  for (int index = 0; index < 2; ++index) {
    const std::vector<SqlRow> rows =
        FencedDatabase(*database, 0)
            .run_query("SELECT setting, reset_val FROM pg_settings WHERE name = $1", {"idle_session_timeout"});
    EXPECT_EQ(rows.at(0).get_string(0), "0");
    EXPECT_EQ(rows.at(0).get_string(1), "3600000");
  }
}

}  // namespace
}  // namespace coreset
