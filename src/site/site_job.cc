#include "site/site_job.h"

#include <utility>

#include "algorithm/sampling/measurement.h"
#include "base/message.h"

namespace coreset {

SiteSampler& SiteJob::get_sampler(const proto::SiteRequest& request) {
  const std::size_t log_size = get_prefix_size(request.log());
  // An exception destroys the sampler, which may have applied part of an entry.
  std::unique_ptr<SiteSampler> sampler = std::move(sampler_);
  if (!sampler || applied_entry_count_ > log_size) {
    const auto allocate_scratch = [&store = store_](std::size_t size_bytes, std::size_t total_size_bytes) {
      const std::shared_ptr<ScratchBuffer> buffer = store.allocate_scratch(size_bytes, total_size_bytes);
      return std::shared_ptr<char>(buffer, buffer->get_bytes().data());
    };
    sampler =
        std::make_unique<SiteSampler>(snapshot_, request.setup(), allocate_scratch, seed_cache_, request.job_id());
    applied_entry_count_ = 0;
  }
  for (; applied_entry_count_ < log_size; ++applied_entry_count_) {
    sampler->apply_entry(parse_message<proto::SamplingEntry>(log_.get_entry(applied_entry_count_)));
  }
  sampler_ = std::move(sampler);
  return *sampler_;
}

std::string SiteJob::handle_sampling(const proto::SiteRequest& request) {
  std::string reply = get_sampler(request).handle_request(request.sampling());
  if (!request.sampling().has_measure()) return reply;
  auto measurement = parse_message<proto::RowMeasurement>(reply);
  add_rounding_errors(measurement, snapshot_.sum_rounding_errors(), snapshot_.find_merged_columns(),
                      snapshot_.get_feature_names());
  measurement.set_lossy_row_count(snapshot_.count_lossy_rows());
  return measurement.SerializeAsString();
}

}  // namespace coreset
