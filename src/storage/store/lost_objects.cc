#include "storage/store/lost_objects.h"

#include "storage/partitions/decoded_file.h"
#include "storage/partitions/object_files.h"

namespace coreset {

bool indicates_damage(const Error& error, bool reads_object_store) {
  return error.get_code() != ErrorCode::kCancelled && error.get_code() != ErrorCode::kResourceExhausted &&
         (error.get_code() != ErrorCode::kUnavailable || !reads_object_store);
}

std::set<std::uint64_t> list_objects_with_lost_files(
    const StoreContext& context, const google::protobuf::RepeatedPtrField<proto::LiveObject>& live_objects) {
  std::set<std::uint64_t> object_ids;
  // Each request to an unavailable object store retries for seconds.
  bool is_object_store_unavailable = false;
  for (const proto::LiveObject& live : live_objects) {
    if (live.is_superseded() || live.is_damaged()) continue;
    bool reads_object_store = false;
    try {
      const proto::ObjectHeader header = read_object_header(context.directory, live.object_id());
      reads_object_store = has_object_sources(header.entry());
      if (reads_object_store && is_object_store_unavailable) continue;
      Snapshot(context, {}, header.schema(), {&header.entry()}).check_files();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kCancelled) throw;
      if (indicates_damage(error, reads_object_store)) {
        object_ids.insert(live.object_id());
      } else {
        is_object_store_unavailable |= reads_object_store;
      }
    }
  }
  return object_ids;
}

}  // namespace coreset
