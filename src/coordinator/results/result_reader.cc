#include "coordinator/results/result_reader.h"

#include <algorithm>
#include <deque>

#include "algorithm/coreset/calibration.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "coordinator/results/sample_decoder.h"
#include "coordinator/results/stored_result.h"

namespace coreset {

struct ResultReader::State {
  proto::StoredResult stored;
  Matrix centers;  // In the data's units.
  Calibration calibration;
  std::deque<SampleDecoder> decoders;
  std::vector<std::size_t> first_rows{0};  // Of each part.
};

ResultReader::ResultReader(BlobReader& blobs) : state_(std::make_unique<State>()) {
  const proto::StoredResult& stored = state_->stored =
      parse_message<proto::StoredResult>(load_required_blob(blobs, kResultKey));
  check_argument(stored.format_version() == kResultFormatVersion,
                 "cannot read the stored result: format_version={}, expected {}; upgrade this program",
                 stored.format_version(), kResultFormatVersion);
  state_->centers = parse_matrix(stored.centers(), stored.dimension(), "stored centers");
  if (stored.has_calibration()) {
    const proto::StoredCalibration& calibration = stored.calibration();
    state_->calibration = {parse_matrix(calibration.sample_means(), stored.dimension(), "stored sample means"),
                           state_->centers,
                           {calibration.scales().begin(), calibration.scales().end()}};
  }
  scale_values(state_->centers.get_mutable_view(), 1 / stored.value_scale());
  for (const proto::StoredSample& sample : stored.samples())
    state_->decoders.emplace_back(blobs, sample, stored.dimension());
  for (const proto::StoredPart& part : stored.parts())
    state_->first_rows.push_back(state_->first_rows.back() + part.row_count());
}

ResultReader::~ResultReader() = default;

MatrixView ResultReader::get_centers() const { return state_->centers; }

std::span<const double> ResultReader::get_weights() const { return state_->stored.weights(); }

std::size_t ResultReader::get_part_count() const {
  return state_->stored.parts_size() + (state_->stored.calibration().appended_centers().empty() ? 0 : 1);
}

Matrix ResultReader::decode_part(std::size_t part_index) const {
  const proto::StoredResult& stored = state_->stored;
  if (std::cmp_equal(part_index, stored.parts_size())) {
    return gather_rows(state_->centers, std::span<const std::uint32_t>(stored.calibration().appended_centers()));
  }
  const proto::StoredPart& part = stored.parts(static_cast<int>(part_index));
  const DecodedPart blocks = state_->decoders.at(part.sample_index()).decode_part(part.part_index());
  std::size_t row_count = 0;
  for (const DecodedBlock& block : blocks) row_count += block.rows.weights.size();
  if (row_count != part.row_count()) {
    throw Error(ErrorCode::kDataLoss, "cannot read part_index={}: row_count={}, expected {}", part_index, row_count,
                part.row_count());
  }
  Matrix rows(row_count, stored.dimension());
  for (std::size_t first = 0; const DecodedBlock& block : blocks) {
    copy_rows(block.rows.points, rows.get_mutable_view().slice_rows(first, block.rows.weights.size()));
    first += block.rows.weights.size();
  }
  if (stored.has_calibration()) {
    const std::span<const std::uint32_t> labels = stored.calibration().labels();
    state_->calibration.transform_rows(labels.subspan(state_->first_rows[part_index], part.row_count()),
                                       rows.get_mutable_view());
  }
  scale_values(rows.get_mutable_view(), 1 / stored.value_scale());
  return rows;
}

}  // namespace coreset
