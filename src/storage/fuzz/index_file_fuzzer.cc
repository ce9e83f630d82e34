// Mutates the directory of an index file, stores it with correct checksums, and reads the index and the rows.
#include <spdlog/spdlog.h>

#include "base/fuzz_input.h"
#include "base/message_mutation.h"
#include "storage/store/test_index_directory.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  spdlog::set_level(spdlog::level::off);
  const FuzzInput input(data, size);
  const Matrix rows = make_rows(1 + input.message_index, 1);
  SiteFixture site;
  const proto::SiteVersion version = site.ingest_rows(rows).version;
  rewrite_index_directory(
      site, [&](const proto::IndexDirectory& directory) { return mutate_fields(directory, input.edits); });
  try {
    const auto snapshot = site.open_snapshot(version);
    std::uint64_t row_count = 0;
    for (const SnapshotSegment& segment : snapshot->list_segments()) row_count += segment.row_count;
    check_invariant(row_count == rows.get_row_count());
    std::ignore = read_whole_index(*snapshot);
    check_invariant(read_all_rows(*snapshot) == rows);
  } catch (const Error&) {
    check_invariant(!input.edits.empty());
  }
  return 0;
}
