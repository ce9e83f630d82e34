// Mutates a region's header, a stored part and a relay's reply, and decodes both parts.
#include "algorithm/coreset/coreset_part.h"
#include "base/fuzz_input.h"
#include "base/message.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

constexpr std::size_t kDimension = 5;
constexpr std::size_t kRowCount = 12;
constexpr int kAnchorCount = 3;

struct Message {
  QuantizedRows cached_rows;
  std::string header;
  std::string part;
  std::string reply;
};

PartRows make_part(const RowQuantizer& quantizer, std::size_t row_count, double noise_cost) {
  PartRows part{quantize_evenly(quantizer, generate_rows(RowKind::kCorrelated, row_count, kDimension, 1), noise_cost)};
  for (std::size_t row = 0; row < row_count; ++row) {
    part.attributes.labels.push_back(row % kAnchorCount);
    part.attributes.weights.push_back(1 << (row % 2));
    part.attributes.strata.push_back(row % 3);
  }
  part.sort_rows();
  return part;
}

Message make_message(double noise_cost) {
  const RowQuantizer quantizer(kDimension, 1);
  const Matrix anchors = generate_rows(RowKind::kGaussian, kAnchorCount, kDimension, 1);
  const PartRows training = make_part(quantizer, 1'000, noise_cost);
  proto::RegionHeader header;
  header.set_format_version(kRegionFormatVersion);
  header.set_dimension(kDimension);
  header.set_quantizer_seed(1);
  *header.mutable_initial_centers() = encode_anchors(anchors.get_view().slice_rows(0, 1), std::array{0.1F});
  *header.mutable_anchors() =
      encode_anchors(anchors, std::vector(kAnchorCount, 0.01F), decode_anchors(header.initial_centers(), kDimension));
  header.set_row_model(train_row_model(quantizer, training.rows, training.attributes.labels, anchors, 1'000'000));

  const PartCodec codec(header);
  const PartRows part = make_part(quantizer, kRowCount, noise_cost);
  QuantizedRows cached_rows = make_part(quantizer, 2, noise_cost).rows;
  for (std::size_t row = 0; row < kRowCount; row += 3) cached_rows.append_row(part.rows, row);
  std::vector<std::uint64_t> cached_hashes(cached_rows.get_row_count());
  for (std::size_t row = 0; row < cached_hashes.size(); ++row) cached_hashes[row] = cached_rows.compute_hash(row);
  const proto::PartsReply reply = codec.encode_parts({&part, 1}, cached_hashes);
  return {cached_rows, header.SerializeAsString(), codec.complete_parts(reply, cached_rows).front().SerializeAsString(),
          reply.SerializeAsString()};
}

void check_part(const PartCodec& codec, const proto::EncodedPart& encoded) {
  const PartRows part = codec.decode_part(encoded);
  Matrix values(part.rows.get_row_count(), codec.get_header().dimension());
  codec.dequantize_rows(part.rows, values.get_mutable_view());
  check_invariant(are_values_finite(values));
  check_invariant(part.attributes.weights.size() == values.get_row_count());
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::array messages{make_message(0), make_message(1e-9), make_message(0.3)};
  const Message& message = messages[input.message_index % messages.size()];
  const std::string bytes = input.mutate_message(message.header + message.part + message.reply);
  const std::string header = bytes.substr(0, message.header.size());
  const std::string part = bytes.substr(header.size(), message.part.size());
  const std::string reply = bytes.substr(header.size() + part.size());
  try {
    const PartCodec codec(parse_message<proto::RegionHeader>(header));
    check_part(codec, parse_message<proto::EncodedPart>(part));
    for (const auto& completed : codec.complete_parts(parse_message<proto::PartsReply>(reply), message.cached_rows))
      check_part(codec, completed);
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument && !input.edits.empty());
  }
  return 0;
}
