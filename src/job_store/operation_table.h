#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "job_store/fenced_database.h"
#include "proto/operation.pb.h"

namespace coreset {

// The stored operations, as seen by the leader of one epoch. Every query uses an index. Throws as JobStore does, and
// kDataLoss for a damaged record, which the lists omit. Thread-safe.
class OperationTable {
 public:
  explicit OperationTable(FencedDatabase database) : database_(database) {}

  // A step of migrate_schema.
  static void create_table(Transaction& transaction);

  // Takes the idempotency_key from any earlier operation, and deletes those that ended 30 days before this submission.
  void insert_operation(const proto::OperationRecord& record);
  void update_operation(const proto::OperationRecord& record);

  // Throws kNotFound for an unknown one.
  [[nodiscard]] proto::OperationRecord get_operation(const std::string& operation_id);
  [[nodiscard]] std::optional<proto::OperationRecord> find_operation_by_key(const std::string& idempotency_key);
  [[nodiscard]] std::vector<proto::OperationRecord> list_running_operations();
  // Newest first.
  [[nodiscard]] std::vector<proto::OperationRecord> list_operations(std::int64_t limit);

 private:
  FencedDatabase database_;
};

}  // namespace coreset
