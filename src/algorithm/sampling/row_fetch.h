#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/sampling/reservoir_assembly.h"
#include "algorithm/sampling/sample_directory.h"
#include "algorithm/sampling/site_channel.h"
#include "base/matrix.h"
#include "codec/modulo_codec.h"

namespace coreset {

// For each cell, a point near its rows, against which their modulo codes are decoded. Immutable.
struct CellReferences {
  // `cell_indexes` index `reference_points`, which must outlive the object.
  CellReferences(const proto::JobSetup& job, MatrixView reference_points, std::vector<std::uint32_t> cell_indexes);

  ModuloCodec codec;
  MatrixView points;
  std::vector<std::uint32_t> indexes;
  Float64Matrix prepared_points;  // Empty if the job's rows travel as float32.
};

[[nodiscard]] inline bool is_row_exact(const SamplingPlan& plan, const ReservoirAssembly& rows, std::size_t row) {
  return plan.is_exact || rows.reservoir.sample_counts[row] >= kHeavySampleCount;
}

[[nodiscard]] inline std::size_t get_sent_row_size(const SamplingPlan& plan, bool is_exact) {
  return is_exact ? plan.dimension * sizeof(float) : ModuloCodec::get_row_size_bytes(plan.dimension, plan.bit_count);
}

// Fetches the values of some reservoir rows. Each is a pure function of the row and its reference. Not thread-safe.
class RowFetch {
 public:
  // `directory` must outlive the object.
  RowFetch(const proto::JobSetup& job, const SampleDirectory& directory) : plan_(job), directory_(directory) {}

  // Precedes fetch_rows. `rows` are those of `slice`.
  void add_row(std::size_t slice, const ReservoirAssembly& rows, std::size_t row);

  // Follows add_row. Makes fetch_rows keep a record of each row: its code, or its values if the job codes no row.
  void keep_records();
  // A row that must travel exactly in a job that codes others has an unused record.
  [[nodiscard]] std::string_view get_records(std::size_t begin, std::size_t end) const;

  // Writes the rows to the first rows of `output`. With null `references`, all are exact. A row whose code fails is
  // fetched exactly. Returns false, without the remaining rows, once over `max_failure_count` have failed.
  // If `sites` throws, a call with the same arguments continues from the rows received.
  [[nodiscard]] bool fetch_rows(SiteChannel& sites, const CellReferences* references, std::size_t max_failure_count,
                                MutableMatrixView output);

  [[nodiscard]] std::size_t get_row_count() const { return origins_.size(); }
  // The others describe the fetched rows.
  [[nodiscard]] std::span<const float> get_noise_costs() const { return noise_costs_; }
  [[nodiscard]] std::size_t count_failures(std::size_t begin, std::size_t end) const;

 private:
  enum class Encoding : std::uint8_t { kCoded, kExact, kFailed };

  struct Row {
    std::uint32_t cell;
    std::uint32_t modulo_key;
    Encoding encoding;
    RowRecords::Record record;
  };

  [[nodiscard]] std::string fetch_page(SiteChannel& sites, std::size_t site, std::span<const std::uint32_t> rows,
                                       bool is_exact);
  // Appends the rows that fail to `exact_rows`.
  void decode_page(std::span<const std::uint32_t> rows, std::string_view bytes, const CellReferences& references,
                   MutableMatrixView output, std::vector<std::uint32_t>& exact_rows);

  SamplingPlan plan_;
  const SampleDirectory& directory_;
  std::vector<RowOrigin> origins_;
  std::vector<Row> rows_;
  Buffer<char> kept_records_;
  std::vector<float> noise_costs_;
  // The rows that each stream has yet to receive: as codes, and then exactly.
  std::vector<RowStream> streams_;
  std::vector<std::vector<std::uint32_t>> exact_rows_;
  std::atomic<std::size_t> failure_count_ = 0;
};

}  // namespace coreset
