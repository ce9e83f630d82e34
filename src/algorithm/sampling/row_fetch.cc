#include "algorithm/sampling/row_fetch.h"

#include <algorithm>
#include <utility>

#include "algorithm/reservoir/slice_format.h"
#include "base/bytes.h"
#include "base/parallel.h"
#include "base/prefetch.h"

namespace coreset {

CellReferences::CellReferences(const proto::JobSetup& job, MatrixView reference_points,
                               std::vector<std::uint32_t> cell_indexes)
    : codec(job.dimension(), SamplingPlan(job).bit_count, job.seed()),
      points(reference_points),
      indexes(std::move(cell_indexes)),
      prepared_points(SamplingPlan(job).is_exact ? 0 : points.row_count, job.dimension()) {
  run_parallel(prepared_points.get_row_count(), [&](std::size_t index) {
    std::ranges::copy(codec.prepare_reference(points.get_row(index)), prepared_points.get_row(index).begin());
  });
}

void RowFetch::add_row(std::size_t slice, const ReservoirAssembly& rows, std::size_t row) {
  const bool is_exact = is_row_exact(plan_, rows, row);
  origins_.push_back(directory_.locate_row(slice, rows.reservoir.origins[row]));
  rows_.push_back({rows.reservoir.cells[row], rows.modulo_keys[row], is_exact ? Encoding::kExact : Encoding::kCoded,
                   rows.records.find_record(row)});
  noise_costs_.push_back(0);
}

void RowFetch::keep_records() { kept_records_.assign(rows_.size() * get_sent_row_size(plan_, plan_.is_exact), 0); }

std::string_view RowFetch::get_records(std::size_t begin, std::size_t end) const {
  const std::size_t row_size_bytes = get_sent_row_size(plan_, plan_.is_exact);
  return view_bytes(kept_records_).substr(begin * row_size_bytes, (end - begin) * row_size_bytes);
}

std::string RowFetch::fetch_page(SiteChannel& sites, std::size_t site, std::span<const std::uint32_t> rows,
                                 bool is_exact) {
  const std::size_t row_size_bytes = get_sent_row_size(plan_, is_exact);
  const bool has_records = is_exact == plan_.is_exact;
  std::string bytes(rows.size() * row_size_bytes, 0);
  std::vector<char*> missing_records;
  std::vector<std::uint32_t> sample_indexes;
  for (const auto [index, row] : std::views::enumerate(rows)) {
    char* output = &bytes[index * row_size_bytes];
    if (const RowRecords::Record& record = rows_[row].record; has_records && record.bytes != nullptr) {
      std::copy_n(record.bytes, row_size_bytes, output);
      if (compute_row_checksum({output, row_size_bytes}) == record.checksum) continue;
    }
    missing_records.push_back(output);
    sample_indexes.push_back(origins_[row].sample_index);
  }
  proto::SamplingRequest request;
  *(is_exact ? request.mutable_exact_rows() : request.mutable_coded_rows()) =
      directory_.name_rows(site, sample_indexes);
  const std::size_t size_bytes = sample_indexes.size() * row_size_bytes;
  const std::string reply = size_bytes > 0 ? sites.call_site(site, request, size_bytes) : std::string();
  check_argument(reply.size() == size_bytes,
                 "cannot use the sampled rows of site_index={}: size_bytes={}, expected {} (row_count={})", site,
                 reply.size(), size_bytes, sample_indexes.size());
  for (const auto [index, output] : std::views::enumerate(missing_records))
    std::copy_n(&reply[index * row_size_bytes], row_size_bytes, output);
  if (!has_records || kept_records_.empty()) return bytes;
  for (const auto [index, row] : std::views::enumerate(rows))
    std::copy_n(&bytes[index * row_size_bytes], row_size_bytes, &kept_records_[row * row_size_bytes]);
  return bytes;
}

// A page's rows and references are scattered, so each load is issued well before its use.
void RowFetch::decode_page(std::span<const std::uint32_t> rows, std::string_view bytes,
                           const CellReferences& references, MutableMatrixView output,
                           std::vector<std::uint32_t>& exact_rows) {
  Buffer<std::uint32_t> indexes(rows.size());
  std::ranges::transform(rows, indexes.begin(), [&](std::uint32_t row) { return references.indexes[rows_[row].cell]; });
  const std::size_t row_size_bytes = bytes.size() / rows.size();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::size_t next_index = std::min(index + 1, rows.size() - 1);
    prefetch_values<double>(references.prepared_points.get_row(indexes[next_index]));
    prefetch_values<float>(references.points.get_row(indexes[next_index]));
    prefetch_values<float>(output.get_row(rows[next_index]));
    const std::uint32_t row = rows[index];
    const std::optional<float> noise_cost =
        references.codec.decode_row(bytes.substr(index * row_size_bytes, row_size_bytes), rows_[row].modulo_key,
                                    references.points.get_row(indexes[index]),
                                    references.prepared_points.get_row(indexes[index]), output.get_row(row));
    noise_costs_[row] = noise_cost.value_or(0);
    if (noise_cost) continue;
    rows_[row].encoding = Encoding::kFailed;
    exact_rows.push_back(row);
    ++failure_count_;
  }
}

bool RowFetch::fetch_rows(SiteChannel& sites, const CellReferences* references, std::size_t max_failure_count,
                          MutableMatrixView output) {
  if (streams_.empty()) {
    streams_ = plan_row_streams(origins_, plan_.page_row_count);
    for (RowStream& stream : streams_) {
      const auto exact = std::ranges::stable_partition(stream.rows, [&](std::uint32_t row) {
        return references != nullptr && rows_[row].encoding == Encoding::kCoded;
      });
      exact_rows_.emplace_back(std::from_range, exact);
      stream.rows.erase(exact.begin(), exact.end());
    }
  }
  sites.run_streams(streams_, [&](std::size_t stream_index) {
    auto& [site, coded_rows] = streams_[stream_index];
    std::vector<std::uint32_t>& exact_rows = exact_rows_[stream_index];
    while (failure_count_ <= max_failure_count && !(coded_rows.empty() && exact_rows.empty())) {
      const bool is_exact = coded_rows.empty();
      std::vector<std::uint32_t>& pending_rows = is_exact ? exact_rows : coded_rows;
      const auto rows = std::span(pending_rows).last(std::min(plan_.page_row_count, pending_rows.size()));
      if (is_exact) std::ranges::sort(rows, {}, [&](std::uint32_t row) { return origins_[row].sample_index; });
      const std::string bytes = fetch_page(sites, site, rows, is_exact);
      if (is_exact) {
        ByteReader reader(bytes, "sampled rows");
        for (const std::uint32_t row : rows) reader.read_values(output.get_row(row));
      } else {
        decode_page(rows, bytes, *references, output, exact_rows);
      }
      pending_rows.resize(pending_rows.size() - rows.size());
    }
  });
  return failure_count_ <= max_failure_count;
}

std::size_t RowFetch::count_failures(std::size_t begin, std::size_t end) const {
  return std::ranges::count(std::span(rows_).first(end).subspan(begin), Encoding::kFailed, &Row::encoding);
}

}  // namespace coreset
