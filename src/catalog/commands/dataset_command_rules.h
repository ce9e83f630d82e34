// The rules that keep a late or concurrent deletion, retirement, return or change of settings from undoing another
// command (docs/data-versions.md).
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "catalog/state/catalog_state.h"

namespace coreset {

// What tells a command from the repetitions of its request, and from other commands. Each member is optional.
struct CommandIdentity {
  std::string command_id;
  std::string key;
  // The index of the log before the first attempt.
  std::optional<std::uint64_t> base_index;
  // Whether a retirement or a return is limited to one dataset.
  bool has_dataset = false;
};

// Returns null unless the command has been committed.
[[nodiscard]] const proto::DatasetCommand* find_dataset_command(const DatasetCatalog& dataset,
                                                                const CommandIdentity& identity);

// Returns the result of `plan_effects` with a record of `command`, which has its kind, dataset and site. Returns an
// empty entry if it has been committed. Throws kConflict if it would change the dataset, and is late.
// If the request covers several datasets, `scope` has all of them.
[[nodiscard]] proto::CatalogEntry plan_dataset_command(const CatalogState& state, proto::DatasetCommand command,
                                                       const CommandIdentity& identity,
                                                       const std::function<proto::CatalogEntry()>& plan_effects,
                                                       std::span<const std::string> scope = {});

[[nodiscard]] proto::DatasetCommand make_dataset_command(proto::DatasetCommand::Kind kind, const std::string& dataset,
                                                         const std::string& site = {});

}  // namespace coreset
