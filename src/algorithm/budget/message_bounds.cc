#include "algorithm/budget/message_bounds.h"

namespace coreset {

std::uint64_t bound_cell_table_bytes(std::uint64_t cell_count) { return cell_count * 12; }

}  // namespace coreset
