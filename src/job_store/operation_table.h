#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "job_store/fenced_database.h"
#include "proto/operation.pb.h"

namespace coreset {

// What the catalog's log lacks of each operation: its parameters, its feature columns and its sites' error messages.
// The log alone says whether an operation exists and runs. Throws as JobStore does, and omits damaged records.
// Thread-safe.
class OperationTable {
 public:
  explicit OperationTable(FencedDatabase database) : database_(database) {}

  // A step of migrate_schema.
  static void create_table(Transaction& transaction);

  // Also deletes the records that were submitted before `expiry_unix_ms`.
  void insert_record(const proto::OperationRecord& record, std::int64_t expiry_unix_ms);
  void update_record(const proto::OperationRecord& record);

  // By operation_id, without those that the table lacks.
  [[nodiscard]] std::map<std::string, proto::OperationRecord> find_records(
      const std::vector<std::string>& operation_ids);
  // Oldest first.
  [[nodiscard]] std::vector<proto::OperationRecord> list_all_records();

 private:
  FencedDatabase database_;
};

}  // namespace coreset
