#include "formats/arrow/ipc_reader.h"

#include <arrow/buffer.h>
#include <arrow/c/bridge.h>
#include <arrow/io/stdio.h>
#include <arrow/io/transform.h>
#include <arrow/ipc/reader.h>
#include <arrow/util/iterator.h>

#include <array>

#include "formats/arrow/arrow_input_file.h"
#include "formats/arrow/arrow_status.h"
#include "formats/input_file.h"
#include "formats/table/record_batch_reader.h"

namespace coreset {
namespace {

using BatchResult = arrow::Result<std::shared_ptr<arrow::RecordBatch>>;

struct BatchSource {
  std::shared_ptr<arrow::Schema> schema;
  std::function<BatchResult()> read_batch;  // Returns null at the end.
};

arrow::ipc::IpcReadOptions make_read_options() {
  return {.use_threads = false, .ensure_alignment = arrow::ipc::Alignment::kDataTypeSpecificAlignment};
}

arrow::Result<BatchSource> open_stream(std::shared_ptr<arrow::io::InputStream> source) {
  // Arrow takes the end of the input for the end of the stream. It stops at the marker without reaching the former.
  const auto has_input_ended = std::make_shared<bool>(false);
  const auto input = std::make_shared<arrow::io::TransformInputStream>(
      std::move(source), [has_input_ended](const std::shared_ptr<arrow::Buffer>& buffer) {
        *has_input_ended = buffer->size() == 0;
        return buffer;
      });
  ARROW_ASSIGN_OR_RAISE(const auto reader, arrow::ipc::RecordBatchStreamReader::Open(input, make_read_options()));
  const auto read_batch = [=]() -> BatchResult {
    ARROW_ASSIGN_OR_RAISE(auto batch, reader->Next());
    if (batch) return batch;
    if (*has_input_ended) return arrow::Status::Invalid("it is truncated: the end-of-stream marker is missing");
    ARROW_ASSIGN_OR_RAISE(const auto excess, input->Read(1));
    if (excess->size() > 0) return arrow::Status::Invalid("data follows the end-of-stream marker, expected one stream");
    return batch;
  };
  return BatchSource{reader->schema(), read_batch};
}

// A complete stream ends with a marker, so damage before that fails before the end of the file.
BatchSource open_stream_file(const std::shared_ptr<arrow::io::RandomAccessFile>& file,
                             const std::filesystem::path& path) {
  const auto check_is_not_truncated = [file, path](const arrow::Status& status) {
    if (status.ok() || status.detail() || *file->Tell() < *file->GetSize()) return;
    throw Error(get_truncation_code(), "cannot read {}: the file is truncated, damaged or in another format: {}",
                path.string(), status.message());
  };
  arrow::Result<BatchSource> result = open_stream(file);
  check_is_not_truncated(result.status());
  const BatchSource source = unwrap_read_result(std::move(result), path);
  return {source.schema, [=] {
            BatchResult batch = source.read_batch();
            check_is_not_truncated(batch.status());
            return batch;
          }};
}

arrow::Result<BatchSource> open_source(const std::filesystem::path& path) {
  if (path == kStandardInputPath) return open_stream(std::make_shared<arrow::io::StdinStream>());
  const auto input = std::make_shared<InputFile>(path);
  const auto file = make_arrow_file(input);
  constexpr std::array kFileMagic = {'A', 'R', 'R', 'O', 'W', '1'};
  if (input->read_value<std::array<char, kFileMagic.size()>>(0) != kFileMagic) return open_stream_file(file, path);
  input->check_has_end(std::string_view(kFileMagic));
  input->check_is_not_concatenation(std::string_view(kFileMagic), 0);
  ARROW_ASSIGN_OR_RAISE(const auto reader, arrow::ipc::RecordBatchFileReader::Open(file, make_read_options()));
  return BatchSource{reader->schema(), [reader, index = 0]() mutable -> BatchResult {
                       if (index == reader->num_record_batches()) return nullptr;
                       return reader->ReadRecordBatch(index++);
                     }};
}

}  // namespace

std::unique_ptr<RowReader> open_ipc_reader(const std::filesystem::path& path, const ReaderOptions& options) {
  const BatchSource source = unwrap_read_result(open_source(path), path);
  // Arrow's reader does not check that offsets and dictionary indexes stay within their buffers.
  auto batches = arrow::MakeFunctionIterator([source, path]() -> BatchResult {
    BatchResult result = source.read_batch();
    // The C interface would turn an I/O error into text.
    if (result.status().detail()) check_read_status(result.status(), path);
    ARROW_ASSIGN_OR_RAISE(auto batch, std::move(result));
    if (batch) ARROW_RETURN_NOT_OK(batch->ValidateFull());
    return batch;
  });
  const auto reader =
      unwrap_read_result(arrow::RecordBatchReader::MakeFromIterator(std::move(batches), source.schema), path);
  ArrowArrayStream stream{};
  check_read_status(arrow::ExportRecordBatchReader(reader, &stream), path);
  return open_arrow_stream_reader(stream, path, options);
}

}  // namespace coreset
