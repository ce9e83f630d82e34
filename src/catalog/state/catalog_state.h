#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/state/id_file_index.h"
#include "catalog/state/operation_history.h"
#include "catalog/state/path_file_index.h"
#include "catalog/state/site_state.h"
#include "catalog/state/table_history.h"

namespace coreset {

// A job that has pinned partitions, has ended without a result, or is deleted. It stays after its release, for its
// report, reruns and purges.
struct JobPin {
  struct Selection {
    const SiteState* site = nullptr;
    // Interned, since a series of jobs selects equal runs at most sites.
    const PartitionRuns* runs = nullptr;
    // Of the entry that pinned them.
    std::uint64_t index = 0;
    // See SitePin.
    std::uint64_t version = 0;
  };

  std::string job_id;
  // Empty if the job has never had a pin.
  std::string dataset;
  // Of its last pin.
  std::int64_t pin_unix_ms = 0;
  // In ascending order of site name, without the sites at which it selects no partition.
  std::vector<Selection> selections;
  // Whether the job is in a series and may have been done, whatever a restored job store says.
  bool has_result = false;
  // Set once the job has ended without a result. It then never runs again.
  std::optional<proto::JobEnd> end;
  bool is_released = false;
  bool is_deleted = false;

  // Returns null if the job selects no partition there.
  [[nodiscard]] const Selection* find_selection(std::string_view site) const;
};

struct DatasetCatalog {
  // Includes sites of which only a holder is recorded; those have version 0.
  std::map<std::string, SiteState, std::less<>> sites;
  IdFileIndex id_files;
  // Only the commands of operations search it, so it is empty while none runs.
  PathFileIndex path_files;
  // The IDs of each series' jobs, in the order of their first pins.
  std::map<std::string, std::vector<std::string>, std::less<>> series;
  proto::CopySettings copy_settings;
  // Of the last entry that raised copy_count from 0.
  std::uint64_t copy_start_index = 0;
  // By the index of its entry.
  std::map<std::uint64_t, proto::DatasetCommand> commands;
  TableHistory table_history;
};

// The catalog after a sequence of entries. Performs no I/O and reads no clock. Not thread-safe.
//
// Datasets, sites and jobs are never removed, so pointers to them stay valid. Those to partitions do not.
class CatalogState {
 public:
  CatalogState() = default;
  CatalogState(const CatalogState&) = delete;
  CatalogState& operator=(const CatalogState&) = delete;

  // `index` exceeds that of every earlier entry. Throws kInvalidArgument if the entry names an unknown partition; the
  // state is then unusable. `attachments` are those of its LogPayload.
  void apply_entry(std::uint64_t index, const proto::CatalogEntry& entry,
                   std::span<const SharedBytes> attachments = {});

  // Of the last applied entry.
  [[nodiscard]] std::uint64_t get_index() const { return index_; }
  // Of the entry with is_import, or 0.
  [[nodiscard]] std::uint64_t get_import_index() const { return import_index_; }

  [[nodiscard]] const std::map<std::string, DatasetCatalog, std::less<>>& get_datasets() const { return datasets_; }
  // Returns an empty one for an unknown dataset.
  [[nodiscard]] const DatasetCatalog& get_dataset(std::string_view dataset) const;
  // These return null if the catalog has none.
  [[nodiscard]] const SiteState* find_site(std::string_view dataset, std::string_view site) const;
  [[nodiscard]] const JobPin* find_job(std::string_view job_id) const;
  [[nodiscard]] const JobPin* find_job_by_digest(std::string_view job_digest) const;
  // By compute_digest of the job's ID.
  [[nodiscard]] const std::map<std::string, JobPin, std::less<>>& get_jobs() const { return jobs_; }
  [[nodiscard]] const OperationHistory& get_operations() const { return operations_; }
  // In the order of their deletions.
  [[nodiscard]] const std::vector<const JobPin*>& get_deleted_jobs() const { return deleted_jobs_; }

 private:
  SiteState& open_site(const std::string& dataset, const std::string& site);
  void apply_dataset_change(const proto::DatasetChange& change);
  void apply_job_change(const proto::JobChange& change);
  void release_selection(const JobPin& job, const JobPin::Selection& selection);

  std::uint64_t index_ = 0;
  std::uint64_t import_index_ = 0;
  std::map<std::string, DatasetCatalog, std::less<>> datasets_;
  std::map<std::string, JobPin, std::less<>> jobs_;
  std::vector<const JobPin*> deleted_jobs_;
  std::set<PartitionRuns> interned_runs_;
  OperationHistory operations_;
};

}  // namespace coreset
