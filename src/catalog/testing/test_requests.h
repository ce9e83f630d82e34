// Builds the requests of a holder whose rows are letters: "xy" is two rows, and "yx" has the same ones in another
// order.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/partition_digest.h"
#include "base/random.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

// `files` has the rows of each file. An upper-case letter is a value that float32 rounds to the lower-case one.
inline proto::CatalogPartition make_test_partition(const std::string& name, const std::vector<std::string>& files,
                                                   bool has_ids = false) {
  const auto round_rows = [](std::string rows) {
    for (char& row : rows) row = static_cast<char>(row | ('a' - 'A'));
    return rows;
  };
  proto::CatalogPartition partition;
  partition.set_name(name);
  std::string all_rows;
  std::array<std::uint64_t, 2> lanes{};
  for (const std::string& rows : files) {
    std::uint64_t sum = 0;
    for (const char row : rows) sum += mix_bits(static_cast<std::uint64_t>(row));
    lanes = {lanes[0] + sum, lanes[1] + rows.size()};
    all_rows += rows;
    proto::PartitionFile& file = *partition.add_files();
    file.set_name(name + "/" + rows);
    file.set_path_checksum(compute_checksum(file.name()));
    file.set_row_count(rows.size());
    file.set_row_set_checksum(sum);
    file.set_feature_set_checksum(sum);
    for (const char row : round_rows(rows)) {
      file.set_float32_set_checksum(file.float32_set_checksum() + mix_bits(static_cast<std::uint64_t>(row)));
    }
    const std::uint64_t checksum = compute_checksum(round_rows(rows));
    has_ids ? file.set_id_file_checksum(checksum) : file.set_row_file_checksum(checksum);
  }
  partition.set_digest(compute_digest(all_rows));
  partition.set_float32_digest(compute_digest(round_rows(all_rows)));
  partition.set_row_set_hash(view_bytes(lanes));
  partition.set_row_count(all_rows.size());
  return partition;
}

inline proto::DatasetSchema make_test_schema(bool has_ids = false) {
  proto::DatasetSchema schema;
  schema.set_dimension(2);
  schema.set_id_type(has_ids ? 1 : 0);
  return schema;
}

}  // namespace coreset
