#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "relay/anchor_handler.h"

namespace coreset {

// Has the sites quantize selected rows from their exact values, so that they have none of the reservoir's noise and are
// the same in every job. Const methods are thread-safe.
class QuantizedRowFetch {
 public:
  // `reservoir` is that of `sample`, or its first slices. The references must outlive the object.
  QuantizedRowFetch(const RegionSites& sites, const RegionSample& sample, const Reservoir& reservoir,
                    const RowQuantizer& quantizer, std::vector<SelectedRow> rows);

  // If this throws BlockedRequest, it keeps what it has received, and continues when it is called again.
  void fetch_rows(SiteAccess& access);

  // Requires that fetch_rows has returned. `index` is a position in the constructor's `rows`.
  [[nodiscard]] QuantizedRows::RowReference get_row(std::size_t index) const;

 private:
  // Rows of one site, and each one's index into rows_.
  struct Page {
    QuantizedRows rows;
    std::vector<std::size_t> selected_indexes;
  };

  struct StreamPosition {
    std::uint32_t stream_index;
    std::uint32_t row_index;  // Over all pages of the stream.
  };

  [[nodiscard]] std::vector<RowPrecision> list_precisions(std::span<const std::size_t> selected_indexes) const;
  [[nodiscard]] proto::SiteRequest make_request(std::span<const std::size_t> selected_indexes) const;
  void quantize_known_rows(std::span<const std::size_t> selected_indexes, Page& page) const;
  // Returns the indexes of the rows that their low bits did not restore.
  std::vector<std::size_t> fetch_low_bits(SiteAccess& access, std::size_t site,
                                          std::span<const std::size_t> selected_indexes,
                                          std::span<const std::uint8_t> bit_counts, Page& page) const;
  void fetch_whole_rows(SiteAccess& access, std::size_t site, std::span<const std::size_t> selected_indexes,
                        Page& page) const;
  void fetch_page(SiteAccess& access, std::size_t stream_index);

  const RegionSites& sites_;
  const RegionSample& sample_;
  const Reservoir& reservoir_;
  const RowQuantizer& quantizer_;
  std::vector<SelectedRow> rows_;
  std::size_t page_row_count_;
  std::vector<RowStream> streams_;  // Of indexes into rows_.
  std::vector<std::vector<QuantizedRows>> stream_pages_;
  std::vector<StreamPosition> positions_;  // Of each of rows_.
};

}  // namespace coreset
