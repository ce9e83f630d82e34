#include "relay/region_scan.h"
#include "relay/step_handlers.h"

namespace coreset {

struct ScanState {
  RegionScan& get_scan(const StepContext& context) {
    if (!scan) scan = std::make_unique<RegionScan>(context.client, context.get_sites().get_setup());
    return *scan;
  }

  std::unique_ptr<RegionScan> scan;
};

std::string handle_assign(StepContext& context) {
  std::vector<std::string_view> center_chunks;
  for (const proto::RelayLogEntry* entry : context.log) {
    if (entry->has_center_chunk()) center_chunks.emplace_back(entry->center_chunk());
  }
  const auto state = context.states.scan.lock();
  RegionScan& scan = state->get_scan(context);
  if (context.request.has_assign()) return scan.assign_rows(context.access, center_chunks).SerializeAsString();
  scan.confirm_labels(context.access, context.request.confirm_labels(), center_chunks);
  return {};
}

}  // namespace coreset
