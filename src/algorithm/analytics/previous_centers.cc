#include "algorithm/analytics/previous_centers.h"

#include "base/error.h"

namespace coreset {
namespace {

std::size_t get_row_size_bytes(const proto::AssignCenters& message, std::size_t dimension) {
  return dimension * (message.has_float64_previous_centers() ? sizeof(double) : sizeof(float));
}

}  // namespace

void encode_previous_centers(std::string_view rows, std::size_t dimension, proto::AssignCenters& message) {
  const std::size_t row_size_bytes = get_row_size_bytes(message, dimension);
  const std::string_view centers = message.centers();
  for (std::size_t offset = 0; offset < rows.size(); offset += row_size_bytes) {
    const std::string_view row = rows.substr(offset, row_size_bytes);
    if (offset < centers.size() && centers.substr(offset, row_size_bytes) == row) {
      message.add_shared_center_indexes(static_cast<std::uint32_t>(offset / row_size_bytes));
    } else {
      message.mutable_previous_centers()->append(row);
    }
  }
}

std::string decode_previous_centers(const proto::AssignCenters& message, std::size_t dimension) {
  const std::size_t row_size_bytes = get_row_size_bytes(message, dimension);
  const std::string_view centers = message.centers();
  std::string_view remaining = message.previous_centers();
  std::string rows;
  rows.reserve(centers.size() + remaining.size());
  for (const std::uint32_t index : message.shared_center_indexes()) {
    const std::size_t offset = index * row_size_bytes;
    check_argument(
        offset >= rows.size() && offset - rows.size() <= remaining.size() && offset + row_size_bytes <= centers.size(),
        "shared_center_index={}, expected ascending indexes of both jobs' centers", index);
    const std::size_t gap_size_bytes = offset - rows.size();
    rows.append(remaining.substr(0, gap_size_bytes)).append(centers.substr(offset, row_size_bytes));
    remaining.remove_prefix(gap_size_bytes);
  }
  return rows.append(remaining);
}

}  // namespace coreset
