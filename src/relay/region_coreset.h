#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/coreset/coreset_part.h"
#include "relay/anchor_handler.h"

namespace coreset {

// One region's share of the coreset. Its rows are quantized at their sites, from their exact values, so that they have
// none of the reservoir's noise and are the same in every job. Const methods are thread-safe.
class RegionCoreset {
 public:
  // Selects the rows. The references must outlive the object.
  RegionCoreset(const RegionSites& sites, const AnchoredReservoir& anchored, const proto::CoresetPlan& plan);

  // If this throws BlockedRequest, it keeps what it has received, and continues when it is called again.
  void fetch_rows(SiteAccess& access);

  // Both require that fetch_rows has returned.
  [[nodiscard]] const PartCodec& get_codec() const { return codec_.value(); }
  [[nodiscard]] PartRows gather_part(std::size_t part_index) const;

 private:
  // Rows of one site, and each one's index into selection_.rows.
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
  [[nodiscard]] PartRows gather_rows(std::span<const std::size_t> selected_indexes) const;
  [[nodiscard]] proto::RegionHeader make_header() const;

  const RegionSites& sites_;
  const AnchoredReservoir& anchored_;
  proto::CoresetPlan plan_;
  proto::PartLayout layout_;
  RowQuantizer quantizer_;
  CoresetSelection selection_;
  std::size_t page_row_count_;
  // Indexes into selection_.rows.
  std::vector<RowStream> streams_;
  ClusterRows part_indexes_;

  std::vector<std::vector<QuantizedRows>> stream_pages_;
  std::vector<StreamPosition> positions_;  // Of each selected row.
  std::optional<PartCodec> codec_;
};

}  // namespace coreset
