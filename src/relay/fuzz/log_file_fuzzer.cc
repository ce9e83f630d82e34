// Mutates a relay's catalog.replica, or one of its records under a correct checksum, and lets a replica load and
// rewrite it.
#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/fuzz_input.h"
#include "base/hash.h"
#include "catalog/log/log_replica.h"
#include "catalog/testing/test_entries.h"
#include "relay/log_file.h"
#include "storage/file_system/memory/memory_file_system.h"

namespace coreset {
namespace {

constexpr std::size_t kHeaderSizeBytes = 32;
constexpr std::size_t kRecordCount = 3;
const std::filesystem::path kDirectory = "/relay";

std::string make_file() {
  spdlog::set_level(spdlog::level::off);
  MemoryFileSystem disk;
  LogFile file(disk, kDirectory);
  ReplicaState state = make_replica_state();
  for (std::size_t index = 0; index < kRecordCount; ++index) {
    state.chain.append_entry(make_payload_entry(std::to_string(index)));
    file.store_state(state, index == 0 ? 0 : index + 1);
  }
  return read_whole_file(disk, kDirectory / LogFile::kFileName);
}

std::string mutate_record(const std::string& file, const FuzzInput& input, std::size_t record_index) {
  std::string output = file.substr(0, kHeaderSizeBytes);
  ByteReader reader(std::string_view(file).substr(kHeaderSizeBytes), "log file");
  for (std::uint64_t index = 0, checksum = 0; index < kRecordCount; ++index) {
    std::string record(reader.read_bytes(reader.read_value<std::array<std::uint64_t, 2>>()[0]));
    if (index == record_index) record = input.mutate_message(record);
    checksum = compute_checksum(record, checksum);
    output.append_range(std::bit_cast<std::array<char, 16>>(std::array<std::uint64_t, 2>{record.size(), checksum}));
    output += record;
  }
  return output;
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::string original = make_file();
  const std::size_t record_index = input.message_index % (kRecordCount + 1);
  const std::string bytes =
      record_index == kRecordCount ? input.mutate_message(original) : mutate_record(original, input, record_index);
  MemoryFileSystem disk;
  LogFile file(disk, kDirectory);
  disk.create_file(kDirectory / LogFile::kFileName)->write_at(0, bytes);
  const ReplicaState loaded = file.load_state();
  check_invariant(record_index < kRecordCount || loaded.damage.empty() == (bytes == original));

  LogReplica replica(file, get_system_runtime());
  proto::LogRequest request;
  check_invariant(loaded.chain.has_position(replica.handle_request(request).last()));
  request.set_kind(proto::LogRequest::KIND_REPLACE_ID);
  const proto::LogReply reply = replica.handle_request(request);
  const ReplicaState rewritten = file.load_state();
  check_invariant(rewritten.replica_id == reply.replica_id() && rewritten.chain.has_position(reply.last()));
  return 0;
}
