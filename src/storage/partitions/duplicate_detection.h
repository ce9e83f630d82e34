#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "storage/partitions/ingest_request.h"
#include "storage/partitions/manifest.h"

namespace coreset {

// Returns the version of `chain` (versions 1 to the newest) that already holds the rows of `staged`, or nothing if
// `staged` is to be committed. Throws kConflict if the two overlap in a way that only the user can resolve.
//
// A user may delete the inputs after any acknowledged ingest, so before a duplicate is reported, `verify_rows` is
// called for each manifest that it relies on. It throws kDataLoss if that manifest's rows are damaged.
std::optional<std::uint64_t> find_duplicate_version(std::span<const StoredManifest> chain,
                                                    const proto::Manifest& staged, const IngestOptions& options,
                                                    const std::function<void(const proto::Manifest&)>& verify_rows);

}  // namespace coreset
