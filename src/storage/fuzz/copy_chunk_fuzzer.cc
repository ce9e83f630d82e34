// Mutates one chunk of a copy between two holders. A copy that is committed must have the source's contents.
#include <spdlog/spdlog.h>

#include "base/fuzz_input.h"
#include "base/message_mutation.h"
#include "catalog/copies/copy_entries.h"
#include "catalog/copies/copy_planner.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/object_sender.h"
#include "storage/store/object_receiver.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

// Assigns the site of `source` to the holder "b", and returns the order that fills it.
proto::CopyOrder plan_order(SiteFixture& source) {
  CatalogLeader& leader = *source.catalog->leader;
  proto::CopySettings settings;
  settings.set_copy_count(2);
  settings.set_mib_per_second(1);
  leader.commit_entry([&](const auto& state) { return plan_copy_settings(state, "default", settings); });
  leader.commit_entry([](const auto& state) {
    return plan_holder_assignment(*state.find_site("default", "a"), std::array{std::string("b")});
  });
  CopyNodes nodes;
  for (const char* name : {"a", "b"}) nodes[name] = {.failure_domain = name, .state = NodeState::kUp};
  return plan_site_copies(*leader.read_state()->find_site("default", "a"), 2, nodes, {}).orders.at(0);
}

// A mutated header gets a correct digest.
proto::CopyChunk mutate_chunk(proto::CopyChunk chunk, const FuzzInput& input) {
  if (input.message_index % 2 == 0 || chunk.header().empty()) return mutate_fields(std::move(chunk), input.edits);
  chunk.set_header(encode_object_header(mutate_fields(decode_object_header(chunk.header(), "header"), input.edits)));
  return chunk;
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  spdlog::set_level(spdlog::level::off);
  const FuzzInput input(data, size);
  SiteFixture source;
  SiteFixture target;
  target.join_catalog(source, "b");
  const MockFile file{.rows = make_rows(3, 1), .ids = {"a", "b", "c"}, .weights = {1, 2, 3}, .invalid_rows = {0}};
  const proto::SiteVersion version = source.ingest_inputs({make_input(file)}).version;
  const proto::CopyOrder order = plan_order(source);
  const SegmentStore source_store = source.open_store();
  const SegmentStore target_store = target.open_store();
  ObjectSender sender(source_store.locate_dataset("default"), {order.objects(0).source_object_id()});
  std::vector<proto::CopyChunk> chunks;
  for (proto::CopyChunk chunk; sender.read_chunk(chunk); chunk.Clear()) chunks.push_back(chunk);
  proto::CopyChunk& mutated = chunks[input.message_index / 2 % chunks.size()];
  mutated = mutate_chunk(mutated, input);
  try {
    ObjectReceiver receiver(target_store.locate_dataset("default"), order, target.open_catalog());
    for (const proto::CopyChunk& chunk : chunks) receiver.write_chunk(chunk);
    receiver.commit_objects();
  } catch (const Error&) {
    check_invariant(!input.edits.empty());
    return 0;
  }
  const RowBatch expected = read_all_batches(*source.open_snapshot(version));
  const RowBatch copied = read_all_batches(*target.open_snapshot(version));
  check_invariant(copied.rows == expected.rows && copied.ids == expected.ids && copied.weights == expected.weights);
  return 0;
}
