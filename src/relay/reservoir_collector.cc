#include "relay/reservoir_collector.h"

#include <algorithm>
#include <limits>

#include "algorithm/plan/message_bounds.h"
#include "base/bfloat16.h"
#include "base/matrix_operations.h"
#include "base/message.h"

namespace coreset {
namespace {

// Removes `items` in requests of at most one page, and calls store_row(item, row) for each float32 row returned.
template <typename Item, typename Fetch, typename Store>
void fetch_float_rows(std::vector<Item>& items, const JobPlan& plan, const Fetch& fetch_page, const Store& store_row) {
  while (!items.empty()) {
    const std::span<const Item> page = std::span(items).last(std::min(plan.sample_page_row_count, items.size()));
    const Matrix rows =
        parse_matrix(fetch_page(page, page.size() * plan.dimension * sizeof(float)), plan.dimension, "exact rows");
    check_argument(rows.get_row_count() == page.size(), "cannot use exact rows: row_count={}, expected {}",
                   rows.get_row_count(), page.size());
    for (std::size_t index = 0; index < page.size(); ++index) store_row(page[index], rows.get_row(index));
    items.resize(items.size() - page.size());
  }
}

}  // namespace

void ReservoirCollector::fetch_counts(SiteAccess& access) {
  sites_.fill_slots(access, counts_, [&](std::size_t site) {
    proto::SiteRequest request;
    request.mutable_count();
    auto counts = parse_message<proto::CellCounts>(
        sites_.call_site(access, "count", site, request, bound_cell_table_bytes(cell_count_)));
    check_argument(std::cmp_equal(counts.row_counts_size(), cell_count_),
                   "cannot use cell counts: cell_count={}, expected {}", counts.row_counts_size(), cell_count_);
    return counts;
  });
}

proto::CellCounts ReservoirCollector::collect_counts(SiteAccess& access) {
  fetch_counts(access);
  CellTotals totals(cell_count_);
  for (const auto& counts : counts_) add_cell_counts(totals, counts.value());
  return encode_cell_counts(totals);
}

void ReservoirCollector::fetch_references(SiteAccess& access) {
  const JobPlan& plan = sites_.get_plan();
  std::vector<float> min_costs(cell_count_, std::numeric_limits<float>::infinity());
  std::vector<std::size_t> nearest_sites(cell_count_, counts_.size());
  for (std::size_t site = 0; site < counts_.size(); ++site) {
    const proto::CellCounts& counts = counts_[site].value();
    ByteReader reader(counts.min_costs(), "minimum cell costs");
    for (std::size_t cell = 0; cell < cell_count_; ++cell) {
      if (counts.row_counts(static_cast<int>(cell)) == 0) continue;
      const float cost = widen_bfloat16(reader.read_value<Bfloat16>());
      if (cost < min_costs[cell]) {
        min_costs[cell] = cost;
        nearest_sites[cell] = site;
      }
    }
  }
  std::vector<std::vector<std::uint32_t>> site_cells(counts_.size() + 1);
  for (std::uint32_t cell = 0; cell < cell_count_; ++cell) site_cells[nearest_sites[cell]].push_back(cell);

  if (references_.get_row_count() == 0) references_ = Matrix(cell_count_, plan.dimension, 0);
  sites_.fill_slots(access, has_references_, [&](std::size_t site) {
    fetch_float_rows<std::uint32_t>(
        site_cells[site], plan,
        [&](std::span<const std::uint32_t> cells, std::uint64_t size_bytes) {
          proto::SiteRequest request;
          request.mutable_reference()->mutable_cells()->Assign(cells.begin(), cells.end());
          return sites_.call_site(access, "sample", site, request, size_bytes);
        },
        [&](std::uint32_t cell, std::span<const float> row) {
          std::ranges::copy(row, references_.get_row(cell).begin());
        });
    return true;
  });
}

void ReservoirCollector::fetch_samples(SiteAccess& access, const proto::SamplingRates& rates) {
  const JobPlan& plan = sites_.get_plan();
  const std::vector<CellRate> cell_rates = decode_rates(rates, cell_count_);
  pages_.resize(sites_.get_site_count());
  sites_.fill_slots(access, has_pages_, [&](std::size_t site) {
    CellTotals totals(cell_count_);
    add_cell_counts(totals, counts_[site].value());
    // A row that spans two strata can be sampled twice.
    const std::uint64_t max_sample_size = std::min(bound_sample_size(compute_expected_sample_size(totals, cell_rates)),
                                                   2 * sites_.get_version(site).row_count());
    SitePages& pages = pages_[site];
    while (pages.empty() || pages.size() * plan.sample_page_row_count < pages.front().sample_size()) {
      proto::SiteRequest request;
      *request.mutable_sample()->mutable_rates() = rates;
      request.mutable_sample()->set_first_sample_index(pages.size() * plan.sample_page_row_count);
      const std::uint64_t max_size_bytes =
          bound_sample_bytes(plan, std::min<std::uint64_t>(max_sample_size, plan.sample_page_row_count));
      pages.push_back(
          parse_message<proto::SampledRows>(sites_.call_site(access, "sample", site, request, max_size_bytes)));
    }
    return true;
  });
}

void ReservoirCollector::fetch_exact_rows(SiteAccess& access, const proto::SamplingRates& rates) {
  ReservoirAssembly& assembly = assembly_.value();
  sites_.fill_slots(access, has_exact_rows_, [&](std::size_t site) {
    fetch_float_rows<MissingRow>(
        assembly.missing_rows[site], sites_.get_plan(),
        [&](std::span<const MissingRow> rows, std::uint64_t size_bytes) {
          proto::SiteRequest request;
          *request.mutable_sample()->mutable_rates() = rates;
          for (const MissingRow& row : rows) request.mutable_sample()->add_exact_sample_indexes(row.sample_index);
          return sites_.call_site(access, "sample", site, request, size_bytes);
        },
        [&](const MissingRow& missing, std::span<const float> row) {
          std::ranges::copy(row, assembly.reservoir.points.get_row(missing.reservoir_index).begin());
        });
    return true;
  });
}

Reservoir ReservoirCollector::collect_reservoir(SiteAccess& access, const proto::SamplingRates& rates) {
  if (!assembly_) {
    fetch_counts(access);
    if (!sites_.get_plan().is_reservoir_exact) fetch_references(access);
    fetch_samples(access, rates);
    assembly_ =
        assemble_reservoir(sites_.get_plan(), pages_, references_, cell_count_, sites_.get_setup().job().seed());
    pages_ = {};
    references_ = {};
  }
  fetch_exact_rows(access, rates);
  return std::move(assembly_->reservoir);
}

}  // namespace coreset
