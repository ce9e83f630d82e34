#pragma once

#include <sys/types.h>

#include <string>

#include "storage/file_system/temporary_directory.h"

namespace coreset {

// A private PostgreSQL server for tests, on a Unix socket in a temporary directory. Not thread-safe.
class PostgresqlServer {
 public:
  // Returns the server of this process, which is started on first use.
  static PostgresqlServer& get_instance();
  ~PostgresqlServer();

  // Returns the connection string of a new, empty schema.
  [[nodiscard]] std::string create_schema();

  // The directory of the files of all schemas' tables.
  [[nodiscard]] std::filesystem::path get_table_directory() const { return directory_.get_path() / "data/base/5"; }

  // Stops without a checkpoint, as in a crash.
  void stop_server();
  // Returns when the server accepts connections.
  void start_server();

 private:
  PostgresqlServer();
  [[nodiscard]] std::string get_connection_string() const;

  TemporaryDirectory directory_;
  pid_t process_id_ = 0;
  int schema_count_ = 0;
};

}  // namespace coreset
