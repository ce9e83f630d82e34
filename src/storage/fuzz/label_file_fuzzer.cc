// Mutates the blocks of a label file of format 3, stores them with correct checksums, and reads the file.
#include "base/bytes.h"
#include "base/fuzz_input.h"
#include "base/hash.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/labels/label_directory.h"

namespace coreset {
namespace {

constexpr BlockFileFormat kFormat{.header = "coreset labels 3\n"};

std::vector<std::string> make_blocks() {
  MemoryFileSystem disk;
  const LabelDirectory directory(disk, "/site", "a", get_system_runtime(), std::chrono::days(1));
  proto::LabelHeader header;
  header.set_id_type(static_cast<std::uint32_t>(IdType::kString));
  header.set_site("a");
  directory.write_labels("job", header, [](const LabelDirectory::BatchSink& append_batch) {
    append_batch({{"a", "", "b"}, {2, kNoLabel, 1}, {0.5, 0, 1}, "x.csv", {0, 4, 5}});
    append_batch({{std::string(40, '\0')}, {0}, {3}, "y.csv", {1}});
  });
  const std::string bytes = read_whole_file(disk, "/site/labels/" + disk.list_directory("/site/labels").front());
  ByteReader reader(std::string_view(bytes).substr(kFormat.header.size()), "label file");
  std::vector<std::string> blocks;
  while (reader.get_remaining_size() > 0) {
    const auto [size_bytes, checksum] = reader.read_value<std::array<std::uint64_t, 2>>();
    blocks.emplace_back(reader.read_bytes(size_bytes));
  }
  return blocks;
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::vector<std::string> blocks = make_blocks();
  MemoryFileSystem disk;
  BlockFileWriter writer(disk, "/0-0-0.labels", kFormat, compute_checksum(std::string("0")));
  for (std::size_t index = 0; const std::string& block : blocks) {
    writer.append_block(index++ == input.message_index % blocks.size() ? input.mutate_message(block) : block);
  }
  try {
    LabelReader reader(disk, "/0-0-0.labels", "");
    for (LabelBatch batch; reader.read_batch(batch);) {
      for (const std::size_t count : {batch.ids.size(), batch.distances.size(), batch.file_row_indexes.size()}) {
        check_invariant(count == 0 || count == batch.labels.size());
      }
    }
  } catch (const Error&) {
    check_invariant(!input.edits.empty());
  }
  return 0;
}
