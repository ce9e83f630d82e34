// Repeats a holder's requests to the catalog with one of them mutated. The leader may refuse any request, but the next
// leader must replay its log into the same state.
#include <spdlog/spdlog.h>

#include "base/fuzz_input.h"
#include "base/message_mutation.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

std::vector<proto::CatalogRequest> record_requests() {
  spdlog::set_level(spdlog::level::off);
  std::vector<proto::CatalogRequest> requests;
  SiteFixture site;
  site.catalog->before_request = [&](const proto::CatalogRequest& request) { requests.push_back(request); };
  const auto make_id_input = [](std::uint64_t seed) {
    return make_input({.rows = make_rows(2, seed), .ids = {"a", std::to_string(seed)}});
  };
  site.ingest_partitions({{"1", {make_id_input(1)}}, {"2", {make_id_input(2)}}});
  site.ingest_inputs({make_id_input(3)}, {.key = "append"});
  site.ingest_partitions({{"1", {make_id_input(4)}}});
  site.drop_partitions({"2"});
  site.drop_partitions({"1"}, true);
  site.ingest_inputs({make_id_input(3)}, {.key = "append"});
  site.ingest_inputs({make_id_input(5)}, {.should_replace = true});
  site.collect_garbage();
  return requests;
}

std::string describe_site(CatalogLeader& leader) {
  const auto state = leader.read_state();
  const SiteState* site = state->find_site("default", "a");
  return site == nullptr ? "" : describe_selection(*site, site->list_current_partitions()).SerializeAsString();
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::vector<proto::CatalogRequest> requests = record_requests();
  MemoryLog log;
  CatalogLeader leader(log);
  for (std::size_t index = 0; index < requests.size(); ++index) {
    proto::CatalogRequest request = requests[index];
    if (index == input.message_index % requests.size()) request = mutate_fields(request, input.edits);
    // A mutation changes the hashes of all later entries.
    request.mutable_listing()->mutable_watermark()->CopyFrom(log.get_committed_position());
    try {
      std::ignore = leader.handle_request({"default", "a", "a"}, request);
    } catch (const Error&) {
      check_invariant(!input.edits.empty());
    }
  }
  CatalogLeader next_leader(log);
  check_invariant(describe_site(next_leader) == describe_site(leader));
  return 0;
}
