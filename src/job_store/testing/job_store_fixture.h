#pragma once

#include <gtest/gtest.h>

#include "job_store/job_store.h"
#include "job_store/lease.h"
#include "job_store/testing/postgresql_server.h"

namespace coreset {

// A new job store and its leader. The parameter is the back end's name.
class JobStoreFixture : public testing::TestWithParam<std::string> {
 protected:
  JobStoreFixture()
      : connection_string(GetParam() == "sqlite" ? "" : PostgresqlServer::get_instance().create_schema()),
        database(open_database()) {
    store.emplace(*database, acquire_lease(*database, "first", std::chrono::hours(1)).epoch.value());
  }

  std::unique_ptr<Database> open_database() {
    return connection_string.empty() ? open_sqlite_database(directory.get_path() / "jobs.sqlite")
                                     : open_postgresql_database(connection_string);
  }

  void restart_leader() {
    renew_lease(*database, store->get_epoch(), std::chrono::hours(0));
    database.reset();
    database = open_database();
    store.emplace(*database, acquire_lease(*database, "first", std::chrono::hours(1)).epoch.value());
  }

  void run_statement(const std::string& statement, const SqlParameters& parameters = {}) {
    database->run_transaction(Access::kWrite, [&](Transaction& sql) { sql.execute(statement, parameters); });
  }

  TemporaryDirectory directory{testing::TempDir(), "job-store-"};
  std::string connection_string;
  std::unique_ptr<Database> database;
  std::optional<JobStore> store;
};

}  // namespace coreset
