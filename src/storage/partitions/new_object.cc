#include "storage/partitions/new_object.h"

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/object_uri.h"
#include "base/parallel.h"
#include "storage/partitions/id_file.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/snapshot.h"
#include "storage/partitions/stored_partition.h"
#include "storage/partitions/value_file.h"

namespace coreset {
namespace {

constexpr std::uint64_t kCopiedValueCount = 1 << 16;

// An object's ID seeds the checksums of these files, so they cannot be renamed.
void copy_values(const DatasetDirectory& directory, std::uint64_t source_id, std::uint64_t target_id,
                 std::string_view extension, std::uint64_t value_count) {
  if (value_count == 0) return;
  const ValueFileReader reader(directory, source_id, extension, value_count);
  ValueFileWriter writer(directory, target_id, extension);
  for (std::uint64_t first = 0; first < value_count; first += kCopiedValueCount) {
    writer.append_values(
        view_bytes(reader.read_values<std::uint64_t>(first, std::min(kCopiedValueCount, value_count - first))));
  }
  writer.finish_file();
}

void copy_ids(const DatasetDirectory& directory, std::uint64_t source_id, std::uint64_t target_id,
              std::uint64_t id_count) {
  if (id_count == 0) return;
  IdFileReader reader(directory.get_file_system(), directory.get_data_path(source_id, kIdExtension), source_id);
  IdFileWriter writer(directory.get_file_system(), directory.get_data_path(target_id, kIdExtension), target_id);
  for (std::vector<std::string> ids; id_count > 0; id_count -= ids.size()) {
    ids.resize(std::min(kCopiedValueCount, id_count));
    reader.read_ids(ids);
    writer.append_ids(ids);
  }
}

}  // namespace

void complete_objects(const StoreContext& context, std::span<const proto::ObjectHeader> headers) {
  FileSystem& file_system = context.get_file_system();
  DatasetListing listing = context.directory.list_files();
  std::vector<std::filesystem::path> paths;
  std::set<std::filesystem::path> input_directories;
  for (const proto::ObjectHeader& header : headers) {
    for (const proto::Extent& extent : header.entry().layout().extents()) {
      if (!extent.has_registered() || is_object_uri(extent.registered().path())) continue;
      input_directories.insert(paths.emplace_back(extent.registered().path()).parent_path());
    }
    for (const std::filesystem::path& path : listing.objects[header.entry().file_id()]) {
      if (path.extension() != kIndexExtension) paths.push_back(path);
    }
  }
  for (const std::filesystem::path& path : paths) file_system.open_file(path)->start_writeback();
  for (const std::filesystem::path& path : paths) file_system.open_file(path)->sync_contents();
  for (const std::filesystem::path& directory : input_directories) file_system.sync_directory(directory);
  run_parallel(headers.size(), [&](std::size_t index) { write_object_header(context.directory, headers[index]); });
}

proto::ObjectHeader rename_object(const StoreContext& context, proto::ObjectHeader header, const std::string& name) {
  const DatasetDirectory& directory = context.directory;
  proto::PartitionEntry& entry = *header.mutable_entry();
  const std::uint64_t source_id = entry.file_id();
  if (header.original_object_id() == 0) header.set_original_object_id(source_id);
  entry.set_file_id(context.runtime.generate_identifier());
  entry.set_name(name);
  std::uint64_t copied_row_count = 0;
  std::uint64_t position_count = 0;
  for (const proto::Extent& extent : entry.layout().extents()) {
    if (extent.has_copy_offset_bytes()) copied_row_count += extent.row_count();
    position_count += extent.displaced_row_count();
  }
  copy_ids(directory, source_id, entry.file_id(), entry.layout().id_type() == 0 ? 0 : copied_row_count);
  copy_values(directory, source_id, entry.file_id(), kWeightExtension,
              entry.layout().has_weights() ? entry.row_count() : 0);
  copy_values(directory, source_id, entry.file_id(), kPositionExtension, position_count);
  context.get_file_system().remove_file(directory.get_data_path(source_id, kIndexExtension));
  complete_objects(context, {&header, 1});
  // After a crash, one of the two objects is then complete.
  directory.sync_entries();
  if (copied_row_count > 0) {
    context.get_file_system().rename_file(directory.get_data_path(source_id, kRowExtension),
                                          directory.get_data_path(entry.file_id(), kRowExtension));
  }
  DecodedFilePool decoded_files(context, header.schema(), PartitionList{&entry});
  StoredPartition(context, entry, decoded_files).build_index();
  return header;
}

void remove_unsent_objects(const StoreContext& context, const std::set<std::uint64_t>& object_ids) {
  for (const auto& [object_id, paths] : context.directory.list_files().objects) {
    if (!object_ids.contains(object_id)) continue;
    for (const std::filesystem::path& path : paths) context.get_file_system().remove_file(path);
  }
}

bool completes_without_data_loss(const std::function<void()>& operation) {
  try {
    operation();
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    return false;
  }
}

void verify_object(const StoreContext& context, const proto::ObjectHeader& header) {
  const Snapshot snapshot(context, {}, header.schema(), {&header.entry()});
  snapshot.check_files();
  const std::unique_ptr<RowReader> reader = snapshot.open_reader();
  for (RowBatch batch; reader->read_batch(batch);) continue;
}

}  // namespace coreset
