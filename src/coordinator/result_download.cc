#include "coordinator/result_download.h"

#include "base/bytes.h"
#include "coordinator/result_reader.h"
#include "formats/npy.h"

namespace coreset {
namespace {

class StoredResult final : public BlobReader {
 public:
  StoredResult(std::shared_ptr<JobStore> store, std::string job_id)
      : store_(std::move(store)), job_id_(std::move(job_id)), reader_(*this) {}

  std::optional<std::string> load_blob(const std::string& key) override { return store_->load_blob(job_id_, key); }

  [[nodiscard]] const ResultReader& get_reader() const { return reader_; }

 private:
  std::shared_ptr<JobStore> store_;
  std::string job_id_;
  ResultReader reader_;
};

void write_values(const ResultReader& reader, ResultArray array, const BodySink& sink) {
  switch (array) {
    case ResultArray::kPoints:
      for (std::size_t part_index = 0; part_index < reader.get_part_count(); ++part_index) {
        sink(view_bytes(reader.decode_part(part_index).get_view().get_values()));
      }
      return;
    case ResultArray::kWeights:
      sink(view_bytes(reader.get_weights()));
      return;
    case ResultArray::kCenters:
      sink(view_bytes(reader.get_centers().get_values()));
      return;
  }
}

}  // namespace

HttpResponse make_download_response(std::shared_ptr<JobStore> store, const proto::JobRecord& record,
                                    ResultArray array) {
  const auto result = std::make_shared<StoredResult>(std::move(store), record.specification().job_id());
  const MatrixView centers = result->get_reader().get_centers();
  const std::uint64_t row_count =
      array == ResultArray::kCenters ? centers.row_count : result->get_reader().get_weights().size();
  const bool is_vector = array == ResultArray::kWeights;
  const std::string header =
      is_vector ? make_npy_header("<f8", {row_count}) : make_npy_header("<f4", {row_count, centers.dimension});
  return {
      .headers = {{"content-type", "application/octet-stream"}},
      .write_body =
          [result, array, header](const BodySink& sink) {
            sink(header);
            write_values(result->get_reader(), array, sink);
          },
      .content_length = header.size() + row_count * (is_vector ? sizeof(double) : centers.dimension * sizeof(float))};
}

}  // namespace coreset
