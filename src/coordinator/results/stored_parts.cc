#include "coordinator/results/stored_parts.h"

#include <algorithm>

#include "base/message.h"
#include "base/parallel.h"

namespace coreset {

std::string get_header_key(int attempt, const std::string& region) {
  return fmt::format("coreset/{}/header/{}", attempt, region);
}

std::string get_part_key(int attempt, const std::string& region, std::size_t part_index) {
  return fmt::format("coreset/{}/{}/{}", attempt, part_index, region);
}

void check_stored_fields(bool do_agree, std::string_view fields) {
  if (!do_agree) throw Error(ErrorCode::kDataLoss, "cannot read the stored result: it has inconsistent {}", fields);
}

std::string load_required_blob(BlobReader& blobs, const std::string& key) {
  std::optional<std::string> blob = blobs.load_blob(key);
  if (!blob) throw Error(ErrorCode::kDataLoss, "the job store lacks blob key={}", key);
  return std::move(*blob);
}

std::unique_ptr<const PartCodec> load_codec(BlobReader& blobs, const std::string& key, std::size_t dimension) {
  auto header = parse_message<proto::RegionHeader>(load_required_blob(blobs, key));
  check_stored_fields(header.dimension() == dimension, "dimensions");
  return std::make_unique<PartCodec>(std::move(header));
}

PartRows load_part(BlobReader& blobs, const std::string& key, const PartCodec& codec) {
  return codec.decode_part(parse_message<proto::EncodedPart>(load_required_blob(blobs, key)));
}

SampledPart sample_part(const PartCodec& codec, const PartRows& part, std::span<const double> weights,
                        PartRange range) {
  if (range.is_priority) range = {.is_priority = true};
  SampledPart sample{&codec};
  for (std::size_t row = 0; row < weights.size(); ++row) {
    if (!range.contains(part.rows.get_precision(row).dither_seed)) continue;
    sample.rows.append_row(part.rows, row);
    sample.weights.push_back(weights[row] / (range.end_fraction - range.first_fraction));
    sample.row_indexes.push_back(row);
    if (!range.is_priority) sample.ordinary_labels.push_back(part.attributes.labels[row]);
  }
  return sample;
}

WeightedPoints assemble_sample(std::span<const SampledPart> parts, std::size_t dimension,
                               const UnroundedRowVisitor& visit_row) {
  WeightedPoints sample;
  std::vector<std::size_t> first_rows;
  using RegionWeights = std::pair<const PartCodec*, std::vector<float>>;
  std::vector<RegionWeights> missing_weights;
  for (const SampledPart& part : parts) {
    first_rows.push_back(sample.weights.size());
    sample.weights.append_range(part.weights);
    auto region = std::ranges::find(missing_weights, part.codec, &RegionWeights::first);
    if (region == missing_weights.end())
      region = missing_weights.emplace(region, part.codec,
                                       std::vector(std::from_range, part.codec->get_header().anchor_weights()));
    for (const std::uint32_t label : part.ordinary_labels) region->second[label] = 0;
  }
  const std::size_t first_anchor_row = sample.weights.size();
  std::vector<float> anchor_values;
  for (const auto& [codec, weights] : missing_weights) {
    for (std::size_t anchor = 0; anchor < weights.size(); ++anchor) {
      if (weights[anchor] == 0) continue;
      sample.weights.push_back(weights[anchor]);
      anchor_values.append_range(codec->get_anchors().get_row(anchor));
    }
  }

  sample.points = Matrix(sample.weights.size(), dimension);
  const MutableMatrixView points = sample.points.get_mutable_view();
  std::ranges::copy(anchor_values, points.data + first_anchor_row * dimension);
  run_parallel(parts.size(), [&](std::size_t index) {
    const SampledPart& part = parts[index];
    part.codec->dequantize_rows(part.rows, points.slice_rows(first_rows[index], part.weights.size()),
                                [&](std::size_t row, std::span<double> values) {
                                  if (visit_row) visit_row(first_rows[index] + row, values);
                                });
  });
  return sample;
}

}  // namespace coreset
