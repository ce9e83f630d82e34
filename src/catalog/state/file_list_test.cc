#include "catalog/state/file_list.h"

#include <gmock/gmock.h>

namespace coreset {
namespace {

// Sets the fields by reflection, so that a new one is covered.
proto::PartitionFile make_file(std::uint64_t first_value) {
  proto::PartitionFile file;
  file.set_name("name " + std::to_string(first_value));
  for (int index = 1; index < proto::PartitionFile::descriptor()->field_count(); ++index) {
    proto::PartitionFile::GetReflection()->SetUInt64(&file, proto::PartitionFile::descriptor()->field(index),
                                                     first_value + index);
  }
  return file;
}

TEST(FileListTest, KeepsEveryFieldInAnEntryAndInItsAttachments) {
  proto::CatalogEntry entry;
  proto::CatalogPartition& partition = *entry.add_site_changes()->add_added_partitions();
  const std::vector expected{make_file(100), make_file(200)};
  partition.mutable_files()->Assign(expected.begin(), expected.end());
  const FileList inline_list(partition.files());

  const std::vector<SharedBytes> attachments = detach_file_lists(entry);

  EXPECT_THAT(partition.files(), testing::IsEmpty());
  for (const FileList& list : {inline_list, FileList(partition.file_list(), 1, attachments)}) {
    const PartitionFiles files = list.decode_files();
    ASSERT_EQ(files.size(), 2);
    for (int index = 0; proto::PartitionFile file : expected) {
      EXPECT_EQ(files[index].SerializeAsString(), file.SerializeAsString());
      file.clear_name();
      EXPECT_EQ(list.get_checksums(index++).SerializeAsString(), file.SerializeAsString());
    }
    EXPECT_EQ(list.get_float32_set_checksum(), files[0].float32_set_checksum() + files[1].float32_set_checksum());
  }
}

TEST(FileListTest, ReferenceOfARequestIsDiscarded) {
  proto::CatalogEntry entry;
  entry.add_site_changes()->add_added_partitions()->mutable_file_list()->set_file_count(1);

  EXPECT_THAT(detach_file_lists(entry), testing::IsEmpty());
  EXPECT_FALSE(entry.site_changes(0).added_partitions(0).has_file_list());
}

}  // namespace
}  // namespace coreset
