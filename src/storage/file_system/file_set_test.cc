#include "storage/file_system/file_set.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "storage/file_system/memory/memory_file_system.h"

namespace coreset {
namespace {

// Returns the contents of the targets, or nothing if the marker is missing.
std::vector<std::string> read_complete_set(FileSystem& file_system, std::span<const StagedFile> files) {
  if (!std::ranges::contains(file_system.list_directory("/"), files.back().target.filename().string())) return {};
  std::vector<std::string> contents;
  for (const StagedFile& file : files) contents.push_back(read_whole_file(file_system, file.target));
  return contents;
}

TEST(FileSetTest, PowerLossNeverLeavesMarkerBesideMixedFiles) {
  const std::vector<StagedFile> files{{.source = "/points.new", .target = "/points"},
                                      {.source = "/weights.new", .target = "/weights"},
                                      {.source = "/report.new", .target = "/report"}};
  MemoryFileSystem file_system;
  for (const StagedFile& file : files) {
    file_system.create_file(file.target)->write_at(0, "old");
    file_system.open_file(file.target)->sync_contents();
    file_system.create_file(file.source)->write_at(0, "new");
  }
  file_system.sync_directory("/");
  file_system.set_fault_hook([&](FileOperation /*operation*/, const std::filesystem::path& path) {
    for (std::uint64_t seed = 0; seed < 64; ++seed) {
      MemoryFileSystem disk(file_system);
      disk.simulate_crash(0.5, seed);
      EXPECT_THAT(read_complete_set(disk, files), testing::AnyOf(testing::Each("old"), testing::Each("new")))
          << "path=" << path << " seed=" << seed;
    }
  });

  publish_file_set(file_system, files);

  file_system.simulate_crash();
  EXPECT_THAT(read_complete_set(file_system, files), testing::ElementsAre("new", "new", "new"));
}

}  // namespace
}  // namespace coreset
