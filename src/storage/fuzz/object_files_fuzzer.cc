// Mutates an object's header or the view, stores it with a correct digest, and reads and synchronizes the store. Also
// decodes the input itself as both files.
#include <spdlog/spdlog.h>

#include "base/fuzz_input.h"
#include "base/message_mutation.h"
#include "base/parallel.h"
#include "storage/partitions/new_object.h"
#include "storage/partitions/object_files.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

// Larger partitions are valid but slow to read.
constexpr std::uint64_t kMaxValueCount = 4096;

void read_snapshot(const Snapshot& snapshot) {
  const proto::SiteVersion& version = snapshot.get_version();
  if (version.row_count() > kMaxValueCount || version.dimension() > kMaxValueCount / (version.row_count() + 1)) return;
  std::ignore = read_whole_index(snapshot);
  std::ignore = snapshot.sum_rounding_errors();
  check_invariant(read_all_batches(snapshot).rows.get_row_count() == version.row_count());
}

void read_mutated_store(const FuzzInput& input) {
  SiteFixture site;
  const MockFile file{.rows = make_rows(3, 1), .ids = {"a", "b", "c"}, .weights = {1, 2, 3}, .invalid_rows = {0}};
  const proto::SiteVersion version = site.ingest_inputs({make_input(file)}).version;
  const DatasetDirectory directory = site.open_store().list_directories().front();
  if (input.message_index % 2 == 0) {
    write_view(directory, mutate_fields(read_view(directory).value_or(proto::SiteView()), input.edits));
  } else {
    const std::uint64_t object_id = directory.list_files().objects.begin()->first;
    write_object_header(directory, mutate_fields(read_object_header(directory, object_id), input.edits));
  }
  try {
    read_snapshot(*site.open_snapshot(version));
    site.collect_garbage();
  } catch (const Error&) {
    check_invariant(!input.edits.empty());
  }
  check_invariant(site.find_files(".rows").size() == 1);
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  set_thread_count(1);
  spdlog::set_level(spdlog::level::off);
  read_mutated_store(FuzzInput(data, size));
  const std::string_view bytes = view_bytes(std::span(data, size));
  std::ignore = completes_without_data_loss([&] { decode_object_header(bytes, "input"); });
  std::ignore = completes_without_data_loss([&] { decode_view(bytes, "input"); });
  return 0;
}
