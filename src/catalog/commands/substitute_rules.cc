#include "catalog/commands/substitute_rules.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/commands/operation_plans.h"

namespace coreset {

void check_substitute_ingest(const CatalogState& state, const CommandInput& input,
                             const CommandDifference& difference) {
  const RequestContext& context = input.context;
  const std::string& operation_id = input.command.operation_id();
  if (operation_id.empty() || input.is_drop() || context.holder == context.site || !context.is_configured(context.site))
    return;
  if (!get_operation_record(state, operation_id).has_local_paths()) return;
  const bool removes_rows = std::ssize(difference.removed_partitions) >
                            std::ranges::count(difference.puts, PutEffect::kRestatement, &MatchedPut::effect);
  const bool has_empty_input =
      difference.puts.empty() || std::ranges::any_of(difference.puts, [](const MatchedPut& put) {
        return put.effect == PutEffect::kAddition && put.put->partition().row_count() == 0;
      });
  if (!removes_rows && !has_empty_input) return;
  throw Error(ErrorCode::kConflict,
              "holder={} may only add rows for site={}, but its input {}; start the site, or ingest with --replica-of",
              context.holder, context.site, removes_rows ? "would replace partitions" : "has row_count=0");
}

}  // namespace coreset
