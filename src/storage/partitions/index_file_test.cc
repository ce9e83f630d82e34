#include "storage/store/test_index_directory.h"

namespace coreset {
namespace {

template <typename Edit>
void expect_rebuild_after_edit(const Edit& edit_directory) {
  SiteFixture site;
  const Matrix rows = make_rows(3 * kSegmentRowCount, 1);
  const proto::SiteVersion version = site.ingest_rows(rows).version;
  const std::vector<std::string> expected_index = read_whole_index(*site.open_snapshot(version));

  rewrite_index_directory(site, [&](proto::IndexDirectory directory) {
    edit_directory(directory);
    return directory;
  });

  EXPECT_EQ(read_whole_index(*site.open_snapshot(version)), expected_index);
  EXPECT_EQ(site.read_version(version), rows);
}

TEST(IndexFileTest, DirectoryWithTooFewSegmentsIsRebuilt) {
  expect_rebuild_after_edit([](proto::IndexDirectory& directory) { directory.mutable_segments()->RemoveLast(); });
}

TEST(IndexFileTest, DirectoryWithASectionLargerThanTheFileIsRebuilt) {
  expect_rebuild_after_edit([](proto::IndexDirectory& directory) {
    directory.mutable_segments(0)->set_body_size_bytes(std::uint64_t{1} << 50);
  });
}

}  // namespace
}  // namespace coreset
