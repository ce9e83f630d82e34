#pragma once

#include <span>
#include <vector>

#include "base/sketch.h"
#include "proto/sampling.pb.h"

namespace coreset {

// The entries of the sites' log that decide the rows' rates.
class SamplingLog {
 public:
  SamplingLog() = default;
  explicit SamplingLog(const google::protobuf::RepeatedPtrField<proto::SamplingEntry>& entries) {
    for (const proto::SamplingEntry& entry : entries) append_entry(entry);
  }

  // Removes the entries that `entry` supersedes.
  void append_entry(const proto::SamplingEntry& entry);

  [[nodiscard]] std::span<const proto::SamplingEntry> get_entries() const { return entries_; }
  // These throw kInvalidArgument if the log has no such entry.
  [[nodiscard]] const proto::IndexPlan& get_index_plan() const;
  [[nodiscard]] double get_depth() const;
  [[nodiscard]] const proto::SamplingRates& get_rates() const {
    return get_last_entry(proto::SamplingEntry::kRates).rates();
  }
  [[nodiscard]] std::size_t get_cell_count() const;
  [[nodiscard]] std::vector<Sketch> decode_seeds() const;

 private:
  [[nodiscard]] const proto::SamplingEntry& get_last_entry(proto::SamplingEntry::EntryCase kind) const;

  std::vector<proto::SamplingEntry> entries_;
};

}  // namespace coreset
