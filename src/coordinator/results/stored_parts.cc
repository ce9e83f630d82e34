#include "coordinator/results/stored_parts.h"

#include "base/message.h"
#include "base/parallel.h"

namespace coreset {

std::string get_header_key(int attempt, const std::string& region) {
  return fmt::format("coreset/{}/header/{}", attempt, region);
}

std::string get_part_key(int attempt, const std::string& region, std::size_t part_index) {
  return fmt::format("coreset/{}/{}/{}", attempt, part_index, region);
}

std::string load_required_blob(BlobReader& blobs, const std::string& key) {
  std::optional<std::string> blob = blobs.load_blob(key);
  if (!blob) throw Error(ErrorCode::kDataLoss, "the job store lacks blob key={}", key);
  return std::move(*blob);
}

std::unique_ptr<const PartCodec> load_codec(BlobReader& blobs, const std::string& key) {
  return std::make_unique<PartCodec>(parse_message<proto::RegionHeader>(load_required_blob(blobs, key)));
}

PartRows load_part(BlobReader& blobs, const std::string& key, const PartCodec& codec) {
  return codec.decode_part(parse_message<proto::EncodedPart>(load_required_blob(blobs, key)));
}

SampledPart sample_part(const QuantizedRows& rows, std::span<const double> weights, PartRange range) {
  if (range.is_priority) range = {};
  SampledPart sample;
  for (std::size_t row = 0; row < weights.size(); ++row) {
    if (!range.contains(rows.get_precision(row).dither_seed)) continue;
    sample.rows.append_row(rows, row);
    sample.weights.push_back(weights[row] / (range.end_fraction - range.first_fraction));
    sample.row_indexes.push_back(row);
  }
  return sample;
}

WeightedPoints dequantize_parts(std::span<const SampledPart> parts, const PartCodec& codec) {
  WeightedPoints sample;
  std::vector<std::size_t> first_rows;
  for (const SampledPart& part : parts) {
    first_rows.push_back(sample.weights.size());
    sample.weights.append_range(part.weights);
  }
  sample.points = Matrix(sample.weights.size(), codec.get_header().dimension());
  run_parallel(parts.size(), [&](std::size_t index) {
    const SampledPart& part = parts[index];
    codec.dequantize_rows(part.rows,
                          sample.points.get_mutable_view().slice_rows(first_rows[index], part.weights.size()));
  });
  return sample;
}

}  // namespace coreset
