// Mutates the record or one blob of a done job in tests/stored_formats, and reads its coreset, centers and documents.
#include <map>
#include <set>

#include "base/fuzz_input.h"
#include "base/message.h"
#include "base/message_mutation.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_coreset.h"
#include "coordinator/results/stored_parts.h"
#include "coordinator/routes/profile_route.h"
#include "coordinator/steps/assign_step.h"
#include "coordinator/testing/memory_job_context.h"
#include "job_store/lease.h"
#include "storage/file_system/temporary_directory.h"

namespace coreset {
namespace {

struct StoredJob {
  proto::JobRecord record;
  std::map<std::string, std::string> blobs;
};

void append_done_jobs(const std::filesystem::path& path, std::vector<StoredJob>& jobs) {
  // Opening a store converts it.
  const TemporaryDirectory directory(std::filesystem::temp_directory_path(), "coreset-fuzz-");
  std::filesystem::copy_file(path, directory.get_path() / path.filename());
  const std::unique_ptr<Database> database = open_sqlite_database(directory.get_path() / path.filename());
  JobStore store(*database, acquire_lease(*database, "fuzzer", std::chrono::hours(1)).epoch.value());
  store.visit_jobs(INT64_MAX, [&](proto::JobRecord record) {
    if (record.state() != proto::JOB_STATE_DONE || record.is_deleted()) return true;
    StoredJob& job = jobs.emplace_back(std::move(record));
    const std::string& job_id = job.record.specification().job_id();
    for (const std::string& key : store.list_blob_keys(job_id)) job.blobs[key] = store.load_blob(job_id, key).value();
    return true;
  });
}

std::vector<StoredJob> load_fixture_jobs() {
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(FIXTURE_DIRECTORY)) {
    if (entry.path().extension() == ".sqlite") paths.insert(entry.path());
  }
  std::vector<StoredJob> jobs;
  for (const std::filesystem::path& path : paths) append_done_jobs(path, jobs);
  return jobs;
}

template <typename Message>
std::string mutate_blob(const std::string& blob, const FuzzInput& input) {
  return mutate_fields(parse_message<Message>(blob), input.edits).SerializeAsString();
}

std::string mutate_blob(const std::string& key, const std::string& blob, const FuzzInput& input) {
  if (key == kProfileKey) return mutate_blob<proto::StoredProfile>(blob, input);
  if (key == "centers") return mutate_blob<proto::StoredCenters>(blob, input);
  if (key.contains("/header/")) return mutate_blob<proto::RegionHeader>(blob, input);
  if (key != kResultKey) return input.mutate_message(blob);
  return parse_message<proto::FormatVersion>(blob).format_version() == 1
             ? mutate_blob<proto::StoredResult>(blob, input)
             : mutate_blob<proto::StoredCoreset>(blob, input);
}

void read_coreset(BlobReader& blobs) {
  const std::unique_ptr<ResultReader> reader = open_result(blobs);
  std::size_t row_count = 0;
  std::size_t weight_count = 0;
  for (std::size_t index = 0; index < reader->get_part_count(); ++index) {
    reader->decode_part(index)([&](MatrixView rows) { row_count += rows.row_count; });
    weight_count += reader->decode_weights(index).size();
    check_invariant(row_count == weight_count);
  }
  check_invariant(row_count == reader->get_row_count());
  const WeightedRows sample = reader->read_sample(0, 0.1);
  check_invariant(sample.points.get_row_count() == sample.weights.size());
}

}  // namespace
}  // namespace coreset

// The first byte selects the job, and the second the record or a blob.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput selection(data, size);
  const FuzzInput input(selection.edits.data(), selection.edits.size());
  static const std::vector<StoredJob> jobs = load_fixture_jobs();
  const StoredJob& job = jobs[selection.message_index % jobs.size()];
  const auto target = std::next(job.blobs.begin(), static_cast<int>(input.message_index % (job.blobs.size() + 1)));
  const bool mutates_record = target == job.blobs.end();
  const proto::JobRecord record = mutates_record ? mutate_fields(job.record, input.edits) : job.record;
  MemoryJobContext blobs;
  for (const auto& [key, blob] : job.blobs) blobs.store_blob(key, blob);
  if (!mutates_record) blobs.store_blob(target->first, mutate_blob(target->first, target->second, input));
  try {
    std::ignore = encode_report(record);
    std::ignore = load_centers(blobs, record.result());
    if (job.blobs.contains(kProfileKey)) std::ignore = encode_profile(blobs, record);
    if (job.blobs.contains(kResultKey) && !mutates_record) read_coreset(blobs);
  } catch (const Error&) {
    check_invariant(!input.edits.empty());
  }
  return 0;
}
