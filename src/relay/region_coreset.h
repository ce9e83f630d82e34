#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/coreset/coreset_part.h"
#include "algorithm/coreset/coreset_plan.h"
#include "relay/quantized_row_fetch.h"

namespace coreset {

// One region's share of the coreset. It holds the values only of the rows that train the row model, and of those that
// an open request has fetched. A method that throws BlockedRequest continues when it is called again. Thread-safe.
class RegionCoreset {
 public:
  // Selects the rows. The references must outlive the object.
  RegionCoreset(const RegionSites& sites, const AnchoredReservoir& anchored, const proto::CoresetPlan& plan,
                bool is_provisional = false);
  // The outcome and the anchor weights of `selection` may lack the cell factors, on which no part depends.
  RegionCoreset(const RegionSites& sites, const RegionSample& sample, const proto::RegionHeader& inherited_header,
                CoresetSelection selection);

  [[nodiscard]] const CoresetSelection& get_selection() const { return selection_; }

  // Trains the row model on first use, unless the header is inherited.
  [[nodiscard]] const PartCodec& fetch_codec(SiteAccess& access);

  // Returns a codec without a row model. That of fetch_codec decodes its parts.
  [[nodiscard]] PartCodec make_isotropic_codec() const { return PartCodec(make_header()); }

  // Returns sorted parts. See proto::PartsRequest. With `waits_for_model`, it follows fetch_codec and shares its rows.
  [[nodiscard]] std::vector<PartRows> fetch_parts(SiteAccess& access, const std::vector<std::uint32_t>& part_numbers,
                                                  bool waits_for_model);

 private:
  // All indexes are into selection_.rows.
  [[nodiscard]] ClusterRows group_parts() const;
  [[nodiscard]] QuantizedRowFetch prepare_fetch(std::span<const std::size_t> selected_indexes) const;
  [[nodiscard]] RowAttributes list_attributes(std::span<const std::size_t> selected_indexes) const;
  [[nodiscard]] std::optional<std::size_t> find_training_row(std::size_t selected_index) const;
  // Leaves the row model empty.
  [[nodiscard]] proto::RegionHeader make_header() const;
  [[nodiscard]] std::string train_model() const;

  const RegionSites& sites_;
  const RegionSample& sample_;
  const Reservoir& reservoir_;  // Other requests may be rescaling its weights.
  const proto::RegionHeader* inherited_header_ = nullptr;
  proto::CoresetPlan plan_;
  RowQuantizer quantizer_{sites_.get_plan().dimension, sites_.get_setup().job().seed()};
  CoresetSelection selection_;
  std::size_t part_count_ = (reservoir_.slice_offsets.size() - 1) * get_part_count(plan_.layout());
  ClusterRows part_indexes_ = group_parts();
  std::vector<std::size_t> training_indexes_;  // Ascending.

  // Changes only while codec_ is locked and empty.
  QuantizedRowFetch training_rows_ = prepare_fetch(training_indexes_);
  Guarded<std::optional<PartCodec>> codec_;
  Guarded<std::map<std::vector<std::uint32_t>, std::shared_ptr<Guarded<QuantizedRowFetch>>>> open_fetches_;
};

// Makes `selection` the coreset of the log's inherited header, and lets the session's prefetch calls run.
void set_inherited_coreset(StepContext& context, const RegionSample& sample, CoresetSelection selection);

}  // namespace coreset
