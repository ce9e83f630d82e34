#pragma once

#include "storage/partitions/index_file.h"
#include "storage/partitions/object_files.h"
#include "storage/store/test_fixture.h"

namespace coreset {

// Replaces the directory of the first partition's index file with edit_directory(directory), with valid checksums.
template <typename Edit>
void rewrite_index_directory(SiteFixture& site, const Edit& edit_directory) {
  const StoreContext context{site.site_name,
                             "default",
                             DatasetDirectory::locate_dataset(site.disk, kStoreDirectory, "default"),
                             site.runtime,
                             {.max_segment_row_count = kSegmentRowCount}};
  const proto::PartitionEntry entry =
      read_object_header(context.directory, context.directory.list_files().objects.begin()->first).entry();
  const std::filesystem::path path = context.directory.get_data_path(entry.file_id(), kIndexExtension);
  const std::uint64_t seed = compute_index_seed(context, entry);
  const std::unique_ptr<File> file = site.disk.create_file(path);
  const std::uint64_t offset = file->get_status().size_bytes;
  SectionWriter writer(*file, offset, locate_index_section(seed, offset, 0).seed);
  const std::size_t segment_count = (entry.row_count() + kSegmentRowCount - 1) / kSegmentRowCount;
  writer.append_bytes(edit_directory(read_index_directory(*file, path, seed, segment_count)).SerializeAsString());
  const Section section = writer.finish_section();
  file->write_at(section.get_end_offset(), view_bytes(std::array{section.file_offset, section.size_bytes}));
}

}  // namespace coreset
