#include "coordinator/routes/result_download.h"

#include <deque>
#include <functional>
#include <future>
#include <map>
#include <tuple>

#include "base/bytes.h"
#include "base/guarded.h"
#include "base/matrix_operations.h"
#include "base/weak_cache.h"
#include "coordinator/results/job_blobs.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_coreset.h"
#include "coordinator/results/stored_parts.h"
#include "features/column_transform.h"
#include "features/original_units.h"
#include "formats/npy.h"

namespace coreset {
namespace {

// One part is sent while the others are decoded.
constexpr std::size_t kPipelinedPartCount = 3;

// By job, the part at which a download last failed. A response cannot report an error after its header, so the client
// sees a closed connection and retries. That request decodes the part before its header.
Guarded<std::map<std::string, std::size_t>>& get_failed_parts() {
  static Guarded<std::map<std::string, std::size_t>> failed_parts;
  return failed_parts;
}

struct StoredCoreset {
  StoredCoreset(std::shared_ptr<JobStore> store, const std::string& coreset_job_id)
      : job_id(coreset_job_id), blobs(std::move(store), job_id), reader(open_result(blobs)) {}

  // Calls `decode`, a method of the reader, and records a failure.
  auto decode_part(auto decode, std::size_t part_index) const {
    try {
      return std::invoke(decode, *reader, part_index);
    } catch (const Error&) {
      get_failed_parts().lock()->insert_or_assign(job_id, part_index);
      throw;
    }
  }

  // Throws the error of the part at which a download last failed, unless that part is now intact.
  void check_failed_part() const {
    auto failed_parts = get_failed_parts().lock();
    const auto entry = failed_parts->find(job_id);
    if (entry == failed_parts->end()) return;
    const std::size_t part_index = entry->second;
    failed_parts.unlock();
    if (part_index < reader->get_part_count()) std::ignore = reader->decode_part(part_index);
    get_failed_parts().lock()->erase(job_id);
  }

  std::string job_id;
  JobBlobs blobs;
  std::unique_ptr<const ResultReader> reader;
};

// Concurrent downloads of one coreset share its anchors and calibration.
std::shared_ptr<const StoredCoreset> open_coreset(const std::shared_ptr<JobStore>& store, const std::string& job_id) {
  static WeakCache<std::pair<const JobStore*, std::string>, StoredCoreset> open_coresets;
  return open_coresets.share_value({store.get(), job_id},
                                   [&] { return std::make_shared<StoredCoreset>(store, job_id); });
}

void write_points(const StoredCoreset& coreset, std::span<const double> origin, bool is_float64, const BodySink& sink) {
  const ResultReader& reader = *coreset.reader;
  // If the sink throws, each future's destructor waits for its task.
  std::deque<std::future<PartVisitor>> parts;
  for (std::size_t next_index = 0; next_index < reader.get_part_count() || !parts.empty(); parts.pop_front()) {
    for (; next_index < reader.get_part_count() && parts.size() < kPipelinedPartCount; ++next_index) {
      // Deferred only at the host's limit on threads.
      parts.push_back(std::async(std::launch::async | std::launch::deferred, [&coreset, next_index] {
        return coreset.decode_part(&ResultReader::decode_part, next_index);
      }));
    }
    parts.front().get()([&](MatrixView rows) {
      if (origin.empty()) return sink(view_bytes(rows.get_values()));
      check_stored_fields(origin.size() == rows.dimension, "origin");
      Float64Matrix points = convert_matrix<double>(rows);
      translate_rows(points, origin, 1);
      is_float64 ? sink(view_bytes(points.get_view().get_values()))
                 : sink(view_bytes(convert_matrix<float>(points.get_view()).get_view().get_values()));
    });
  }
}

}  // namespace

HttpResponse make_download_response(std::shared_ptr<JobStore> store, const proto::JobRecord& record,
                                    ResultArray array) {
  const std::string& job_id = record.specification().job_id();
  const proto::JobResult& result = record.result();
  const ColumnTransform transform = decode_transform(result.transform(), result.dimension());
  HttpResponse response{.headers = {{"content-type", "application/octet-stream"}}};
  if (array == ResultArray::kCenters) {
    JobBlobs blobs(std::move(store), job_id);
    const auto centers = std::make_shared<Float64Matrix>(load_centers(blobs, result));
    transform.restore_centers(*centers);
    const std::string header = make_npy_header("<f8", {centers->get_row_count(), centers->get_dimension()});
    response.content_length = header.size() + centers->get_view().get_values().size_bytes();
    response.write_body = [header, centers](const BodySink& sink) {
      sink(header);
      sink(view_bytes(centers->get_view().get_values()));
    };
    return response;
  }
  const auto coreset = open_coreset(store, result.coreset_job_id().empty() ? job_id : result.coreset_job_id());
  coreset->check_failed_part();
  const std::uint64_t row_count = coreset->reader->get_row_count();
  const bool is_weights = array == ResultArray::kWeights;
  const bool is_float64 = result.has_float64_coreset() && !transform.origin.empty();
  // A float32 coreset omits the origin of earlier algorithm versions, which is below its precision.
  const std::vector origin = is_float64 ? transform.origin : std::vector(std::from_range, result.transform().origin());
  const auto [point_dtype, value_size_bytes] =
      is_float64 ? std::pair("<f8", sizeof(double)) : std::pair("<f4", sizeof(float));
  const std::string header =
      is_weights ? make_npy_header("<f8", {row_count}) : make_npy_header(point_dtype, {row_count, result.dimension()});
  response.content_length =
      header.size() + row_count * (is_weights ? sizeof(double) : result.dimension() * value_size_bytes);
  response.write_body = [coreset, is_weights, header, origin, is_float64](const BodySink& sink) {
    sink(header);
    if (is_weights) {
      for (std::size_t index = 0; index < coreset->reader->get_part_count(); ++index)
        sink(view_bytes(coreset->decode_part(&ResultReader::decode_weights, index)));
    } else {
      write_points(*coreset, origin, is_float64, sink);
    }
  };
  return response;
}

}  // namespace coreset
