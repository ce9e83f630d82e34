#include "migration/version1/version1_reader.h"

#include <algorithm>
#include <deque>

#include "algorithm/coreset/coreset_part.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "migration/version1/residual_decoder.h"

namespace coreset {
namespace {

// Decodes the parts of one region.
class SampleDecoder {
 public:
  SampleDecoder(BlobReader& blobs, const proto::StoredSample& sample, std::size_t dimension)
      : blobs_(blobs), sample_(sample), anchors_(1, dimension, 0) {
    if (!sample.anchors_key().empty()) {
      anchors_ = decode_anchors(parse_message<proto::EncodedAnchors>(load_required_blob(blobs, sample.anchors_key())),
                                dimension);
    }
    const auto first_part = parse_message<proto::CoresetPart>(load_required_blob(blobs, sample.part_keys(0)));
    for (const std::string& model : first_part.residual_models())
      codecs_.push_back(model.empty() ? nullptr : std::make_unique<version1::ResidualDecoder>(model, anchors_));
  }

  [[nodiscard]] Matrix decode_part(const proto::StoredPart& stored) const {
    const std::string& key = sample_.part_keys(static_cast<int>(stored.part_index()));
    const auto part = parse_message<proto::CoresetPart>(load_required_blob(blobs_, key));
    std::vector<Matrix> blocks(part.blocks_size());
    run_parallel(blocks.size(), [&](std::size_t index) {
      const proto::ResidualBlock& block = part.blocks(static_cast<int>(index));
      check_argument(block.tier() < codecs_.size() && codecs_[block.tier()],
                     "cannot decode key={}: tier={} has no model", key, block.tier());
      blocks[index] = codecs_[block.tier()]->decode_rows(block.rows()).points;
    });
    std::size_t row_count = 0;
    for (const Matrix& block : blocks) row_count += block.get_row_count();
    if (row_count != stored.row_count()) {
      throw Error(ErrorCode::kDataLoss, "cannot read key={}: row_count={}, expected {}", key, row_count,
                  stored.row_count());
    }
    Matrix rows(row_count, anchors_.get_dimension());
    for (std::size_t first = 0; const Matrix& block : blocks) {
      copy_rows(block, rows.get_mutable_view().slice_rows(first, block.get_row_count()));
      first += block.get_row_count();
    }
    return rows;
  }

 private:
  BlobReader& blobs_;
  const proto::StoredSample& sample_;
  Matrix anchors_;
  std::vector<std::unique_ptr<version1::ResidualDecoder>> codecs_;  // Null for a tier without rows.
};

class Version1Reader final : public ResultReader {
 public:
  Version1Reader(BlobReader& blobs, proto::StoredResult stored)
      : stored_(std::move(stored)),
        sample_means_(parse_matrix(stored_.calibration().sample_means(), stored_.dimension(), "stored sample means")),
        target_means_(parse_matrix(stored_.centers(), stored_.dimension(), "stored centers")) {
    for (const proto::StoredSample& sample : stored_.samples())
      decoders_.emplace_back(blobs, sample, stored_.dimension());
    for (const proto::StoredPart& part : stored_.parts()) first_rows_.push_back(first_rows_.back() + part.row_count());
    first_rows_.push_back(stored_.weights_size());
  }

  [[nodiscard]] std::uint64_t get_row_count() const override { return stored_.weights_size(); }

  // The last part holds the appended centers.
  [[nodiscard]] std::size_t get_part_count() const override { return stored_.parts_size() + 1; }

  [[nodiscard]] PartVisitor decode_part(std::size_t part_index) const override {
    return [rows = decode_rows(part_index)](const auto& visit_rows) { visit_rows(rows); };
  }

  [[nodiscard]] std::vector<double> decode_weights(std::size_t part_index) const override {
    const double* weights = stored_.weights().data();
    return {weights + first_rows_[part_index], weights + first_rows_[part_index + 1]};
  }

  [[nodiscard]] CoresetSample read_rows(SampleRange /*range*/) override {
    auto [points, weights] = decode_coreset(stored_.dimension());
    return {{std::move(points), std::move(weights)}, std::vector<RowRole>(get_row_count())};
  }

 private:
  [[nodiscard]] Matrix decode_rows(std::size_t part_index) const {
    if (std::cmp_equal(part_index, stored_.parts_size())) {
      return gather_rows(decode_version1_centers(stored_),
                         std::span<const std::uint32_t>(stored_.calibration().appended_centers()));
    }
    const proto::StoredPart& part = stored_.parts(static_cast<int>(part_index));
    Matrix rows = decoders_.at(part.sample_index()).decode_part(part);
    if (stored_.has_calibration()) calibrate_rows(first_rows_[part_index], rows);
    scale_values(rows.get_mutable_view(), 1 / stored_.value_scale());
    return rows;
  }

  void calibrate_rows(std::size_t first_row, Matrix& rows) const {
    run_parallel_blocks(rows.get_row_count(), 1024, [&](std::size_t begin, std::size_t end) {
      for (std::size_t index = begin; index < end; ++index) {
        const std::span<float> row = rows.get_row(index);
        const std::uint32_t label = stored_.calibration().labels(static_cast<int>(first_row + index));
        const std::span<const float> sample_mean = sample_means_.get_row(label);
        const std::span<const float> target_mean = target_means_.get_row(label);
        const float scale = stored_.calibration().scales(static_cast<int>(label));
        for (std::size_t column = 0; column < row.size(); ++column)
          row[column] = target_mean[column] + scale * (row[column] - sample_mean[column]);
      }
    });
  }

  proto::StoredResult stored_;
  Matrix sample_means_;
  Matrix target_means_;
  std::deque<SampleDecoder> decoders_;
  std::vector<std::size_t> first_rows_{0};  // Of each part, then the row count.
};

void check_tables(const proto::StoredResult& stored) {
  const std::size_t center_count = decode_version1_centers(stored).get_row_count();
  check_stored_fields(center_count > 0, "centers");
  for (const proto::StoredSample& sample : stored.samples())
    check_stored_fields(!sample.part_keys().empty(), "samples");
  std::int64_t row_count = 0;
  for (const proto::StoredPart& part : stored.parts()) {
    check_stored_fields(
        std::cmp_less(part.sample_index(), stored.samples_size()) &&
            std::cmp_less(part.part_index(), stored.samples(static_cast<int>(part.sample_index())).part_keys_size()) &&
            std::cmp_less_equal(part.row_count(), stored.weights_size()),
        "parts and samples");
    row_count += static_cast<std::int64_t>(part.row_count());
  }
  const proto::StoredCalibration& calibration = stored.calibration();
  check_stored_fields(row_count + calibration.appended_centers_size() == stored.weights_size(), "row counts");
  if (!stored.has_calibration()) return;
  const auto is_center = [&](std::uint32_t label) { return label < center_count; };
  check_stored_fields(calibration.labels_size() >= row_count && std::ranges::all_of(calibration.labels(), is_center) &&
                          std::ranges::all_of(calibration.appended_centers(), is_center) &&
                          std::cmp_greater_equal(calibration.scales_size(), center_count) &&
                          calibration.sample_means().size() >= stored.centers().size(),
                      "calibration and centers");
}

}  // namespace

std::unique_ptr<ResultReader> open_version1_result(BlobReader& blobs, proto::StoredResult stored) {
  check_tables(stored);
  return std::make_unique<Version1Reader>(blobs, std::move(stored));
}

Matrix decode_version1_centers(const proto::StoredResult& stored) {
  check_stored_fields(stored.dimension() > 0, "dimensions");
  Matrix centers = parse_matrix(stored.centers(), stored.dimension(), "stored centers");
  scale_values(centers.get_mutable_view(), 1 / stored.value_scale());
  return centers;
}

}  // namespace coreset
