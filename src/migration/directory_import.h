#pragma once

#include <functional>
#include <string>

#include "proto/holder_import.pb.h"
#include "storage/partitions/dataset_directory.h"

namespace coreset {

// Has the leader call commit_holder_import.
using ImportSender = std::function<proto::HolderImportReply(const std::string& dataset, const std::string& site,
                                                            const proto::HolderImport& request)>;

// Converts a directory with manifests, in the store of the node `holder`, to objects with headers and a view. Changes
// no row file. Requires the writer lock, and a synchronization afterwards, which deletes the dead objects.
//
// A call that was interrupted at any point can be repeated. Throws kDataLoss, and changes nothing, if the manifest is
// damaged or another site's.
void import_directory(const DatasetDirectory& directory, const std::string& holder, const ImportSender& send_import);

}  // namespace coreset
