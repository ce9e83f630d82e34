#pragma once

#include "job_store/database.h"
#include "proto/job_record.pb.h"

// The table `jobs`. Its column `value` holds the JobRecord; the others repeat fields of it for queries.
namespace coreset {

inline constexpr std::string_view kSelectJobs = "SELECT job_id, checksum, value, sequence, dataset FROM jobs";
// The rows that one statement reads. The record of a job with 800 sites and 5,000 centers has about 250 KB.
inline constexpr std::int64_t kPageJobCount = 32;

inline bool is_final_state(proto::JobState state) { return state >= proto::JOB_STATE_DONE; }

// Parses a row of kSelectJobs. So that damage affects no other job, a damaged record reads as a job that has failed
// with kDataLoss. That job counts as released, so its blobs and pins stay until a client deletes it.
[[nodiscard]] proto::JobRecord parse_job(const SqlRow& row);
[[nodiscard]] bool is_damaged_job(const proto::JobRecord& record);
// Whether `record` is damaged, or replaces one that the job store has lost. It does not tell whether the job was done.
[[nodiscard]] bool is_lost_job(const proto::JobRecord& record);

// Returns `record` without the fields that grow with the number of sites, centers or columns. Its regions have no
// sites, its versions are one entry with the total row count, and its result has only coreset_job_id.
[[nodiscard]] proto::JobRecord make_job_outline(proto::JobRecord record);

// The table `job_outlines` has each job's outline, and the checksum of the record from which that was made.
void write_job_outline(Transaction& transaction, const proto::JobRecord& record, std::int64_t record_checksum);

// Adds the columns `dataset`, `state`, `kind` and `finish_unix_ms`.
void migrate_jobs_to_version_2(Transaction& transaction);
// Adds the table `job_outlines`.
void migrate_jobs_to_version_8(Transaction& transaction);

}  // namespace coreset
