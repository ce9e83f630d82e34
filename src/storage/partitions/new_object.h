// What a command does with an object before the catalog binds it. All functions require the writer lock.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <span>
#include <string>

#include "proto/object_store.pb.h"
#include "storage/partitions/store_context.h"

namespace coreset {

// Syncs the objects' files, including registered ones, and then writes their headers. The next listing of the disk
// makes their names durable.
void complete_objects(const StoreContext& context, std::span<const proto::ObjectHeader> headers);

// Moves the rows to a new, complete object of the partition `name`, and returns its header. The index depends on the
// name, and a backup may have the old object, so an ID never serves two names.
proto::ObjectHeader rename_object(const StoreContext& context, proto::ObjectHeader header, const std::string& name);

// Only for objects that no request has listed.
void remove_unsent_objects(const StoreContext& context, const std::set<std::uint64_t>& object_ids);

// Reads all rows of the object. Throws kDataLoss if any is missing or damaged.
void verify_object(const StoreContext& context, const proto::ObjectHeader& header);

// Returns false if `operation` throws kDataLoss.
bool completes_without_data_loss(const std::function<void()>& operation);

}  // namespace coreset
