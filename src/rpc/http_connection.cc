#include "rpc/http_connection.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/chunk_encode.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/span_body.hpp>
#include <boost/beast/http/write.hpp>
#include <optional>

#include "base/buffer.h"
#include "base/error.h"

namespace coreset {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

constexpr unsigned kHttpVersion = 11;
constexpr std::uint32_t kMaxHeaderSize = 16384;
constexpr std::size_t kInputBufferSize = 2 * TlsStream::kRecordSize;
constexpr std::size_t kBodyPieceSize = std::size_t{1} << 18;

// Presents a TlsStream as Beast's SyncStream. Stream failures propagate as exceptions.
class StreamAdapter {
 public:
  explicit StreamAdapter(TlsStream& stream) : stream_(stream) {}

  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers, beast::error_code& error) {
    const asio::mutable_buffer buffer = *asio::buffer_sequence_begin(buffers);
    const std::size_t size = stream_.read({static_cast<char*>(buffer.data()), buffer.size()});
    error = size == 0 ? asio::error::eof : beast::error_code();
    return size;
  }

  // Gathers small buffers into one record, and encrypts whole records of large ones where they are.
  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers, beast::error_code& error) {
    error = {};
    const std::size_t total_size = asio::buffer_size(buffers);
    if (total_size == 0) return 0;
    const asio::const_buffer first = *asio::buffer_sequence_begin(buffers);
    std::array<char, TlsStream::kRecordSize> record;
    const std::string_view bytes =
        first.size() >= record.size()
            ? std::string_view(static_cast<const char*>(first.data()), first.size() / record.size() * record.size())
            : std::string_view(record.data(), asio::buffer_copy(asio::buffer(record), buffers));
    stream_.write(bytes, bytes.size() < total_size);
    return bytes.size();
  }

  // The concept requires these overloads, but Beast calls only the ones above.
  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers);
  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers);

 private:
  TlsStream& stream_;
};

void check_read(const beast::error_code& error) {
  if (!error || error == http::error::need_buffer) return;
  if (error == http::error::end_of_stream || error == http::error::partial_message) {
    throw Error(ErrorCode::kUnavailable, "the peer closed the connection");
  }
  if (error == http::error::header_limit || error == http::error::buffer_overflow) {
    throw Error(ErrorCode::kResourceExhausted, "HTTP header exceeds max_header_bytes={}", kMaxHeaderSize);
  }
  throw Error(ErrorCode::kInvalidArgument, "malformed HTTP message: {}", error.message());
}

HttpHeaders export_headers(const http::fields& fields) {
  HttpHeaders headers;
  for (const auto& field : fields) {
    headers.emplace(boost::algorithm::to_lower_copy(std::string(field.name_string())), field.value());
  }
  return headers;
}

void import_headers(const HttpHeaders& headers, http::fields& fields) {
  for (const auto& [name, value] : headers) {
    check_argument(value.find_first_of("\r\n") == std::string::npos, "HTTP header {} contains a line break", name);
    fields.set(name, value);
  }
}

}  // namespace

struct HttpConnection::State {
  template <bool IsRequest>
  using Parser = std::optional<http::parser<IsRequest, http::buffer_body>>;

  template <bool IsRequest>
  auto& read_header(Parser<IsRequest>& parser) {
    request_parser.reset();
    response_parser.reset();
    parser.emplace();
    parser->header_limit(kMaxHeaderSize);
    parser->body_limit(boost::none);
    beast::error_code error;
    http::read_header(stream, input, *parser, error);
    check_read(error);
    return parser->get();
  }

  auto visit_parser(const auto& visitor) {
    return request_parser ? visitor(*request_parser) : visitor(response_parser.value());
  }

  bool is_body_complete() {
    return visit_parser([](auto& parser) { return parser.is_done(); });
  }

  // Returns the number of bytes stored, which may be zero after chunk framing.
  std::size_t read_body_piece(std::span<char> output) {
    return visit_parser([&](auto& parser) {
      parser.get().body().data = output.data();
      parser.get().body().size = output.size();
      beast::error_code error;
      http::read_some(stream, input, parser, error);
      check_read(error);
      return output.size() - parser.get().body().size;
    });
  }

  void write_streamed_body(const HttpResponse& response) {
    std::uint64_t size = 0;
    const std::uint64_t declared_size = response.content_length.value_or(UINT64_MAX);
    response.write_body([&](std::string_view bytes) {
      size += bytes.size();
      if (bytes.empty() || size > declared_size) return;
      beast::error_code error;
      if (response.content_length) {
        asio::write(stream, asio::buffer(bytes), error);
      } else {
        asio::write(stream, http::make_chunk(asio::buffer(bytes)), error);
      }
    });
    if (response.content_length && size != declared_size) {
      throw Error(ErrorCode::kInternal, "HTTP body has size_bytes={}, expected content_length={}", size, declared_size);
    }
    beast::error_code error;
    if (!response.content_length) asio::write(stream, http::make_chunk_last(), error);
  }

  StreamAdapter stream;
  beast::flat_buffer input{kInputBufferSize + kMaxHeaderSize};
  // At most one is set: that of the last message read.
  Parser<true> request_parser;
  Parser<false> response_parser;
};

HttpConnection::HttpConnection(TlsStream& stream)
    : tls_stream_(stream), state_(std::make_unique<State>(StreamAdapter(stream))) {
  // Beast reads no more at a time than the buffer's capacity.
  const std::size_t max_size = state_->input.max_size();
  state_->input.reserve(kInputBufferSize);
  state_->input.max_size(max_size);
}

HttpConnection::~HttpConnection() = default;

bool HttpConnection::wait_for_message() {
  if (state_->input.size() > 0) return true;
  beast::error_code error;
  state_->input.commit(state_->stream.read_some(state_->input.prepare(TlsStream::kRecordSize), error));
  return !error;
}

HttpRequest HttpConnection::read_request_header() {
  const auto& header = state_->read_header(state_->request_parser);
  return {.method = header.method_string(), .target = header.target(), .headers = export_headers(header)};
}

HttpResponse HttpConnection::read_response_header() {
  const auto& header = state_->read_header(state_->response_parser);
  return {.status = static_cast<int>(header.result_int()), .headers = export_headers(header)};
}

std::string HttpConnection::read_body(std::uint64_t max_size_bytes, const std::function<void()>& on_progress) {
  const auto check_size = [&](std::uint64_t size) {
    if (size > max_size_bytes) {
      throw Error(ErrorCode::kResourceExhausted, "message body has size_bytes={}, expected at most {}", size,
                  max_size_bytes);
    }
  };
  const auto declared_size = state_->visit_parser([](auto& parser) { return parser.content_length(); });
  check_size(declared_size.value_or(0));
  std::string body;
  for (std::size_t size = 0; !state_->is_body_complete(); check_size(size)) {
    if (size == body.size()) {
      body.resize_and_overwrite(declared_size.value_or(2 * size + TlsStream::kRecordSize),
                                [](char* /*data*/, std::size_t capacity) { return capacity; });
    }
    size += state_->read_body_piece(std::span(body).subspan(size));
    if (state_->is_body_complete()) body.resize(size);
    if (on_progress) on_progress();
  }
  return body;
}

void HttpConnection::stream_body(const BodySink& sink) {
  Buffer<char> piece(kBodyPieceSize);
  while (!state_->is_body_complete()) {
    std::size_t size = 0;
    while (size < piece.size() && !state_->is_body_complete()) {
      size += state_->read_body_piece(std::span(piece).subspan(size));
    }
    if (size > 0) sink({piece.data(), size});
  }
}

bool HttpConnection::is_persistent() const {
  return state_->visit_parser([](auto& parser) { return parser.keep_alive(); });
}

void HttpConnection::write_request(const HttpRequest& request, std::string_view body,
                                   const std::function<bool()>& should_send_body) {
  check_argument(std::ranges::none_of(request.target, [](unsigned char character) { return character <= ' '; }),
                 "HTTP target {:?} contains a character that must be percent-encoded", request.target);
  http::request<http::span_body<const char>> message;
  message.version(kHttpVersion);
  message.method_string(request.method);
  message.target(request.target);
  import_headers(request.headers, message);
  message.body() = {body.data(), body.size()};
  message.prepare_payload();
  http::request_serializer<http::span_body<const char>> serializer(message);
  beast::error_code error;
  if (should_send_body) {
    http::write_header(state_->stream, serializer, error);
    if (!should_send_body()) return;
  }
  http::write(state_->stream, serializer, error);
}

void HttpConnection::write_response(const HttpResponse& response) {
  http::response<http::span_body<const char>> message;
  message.version(kHttpVersion);
  message.result(response.status);
  import_headers(response.headers, message);
  const bool allows_body = response.status >= 200 && response.status != 204 && response.status != 304;
  if (allows_body && response.write_body && !response.content_length) {
    message.chunked(true);
  } else if (allows_body) {
    message.content_length(response.write_body ? response.content_length.value_or(0) : response.body.size());
  }
  const bool sends_body =
      allows_body && !(state_->request_parser && state_->request_parser->get().method() == http::verb::head);

  http::response_serializer<http::span_body<const char>> serializer(message);
  beast::error_code error;
  if (sends_body && !response.write_body) {
    message.body() = {response.body.data(), response.body.size()};
    http::write(state_->stream, serializer, error);
    return;
  }
  http::write_header(state_->stream, serializer, error);
  if (sends_body) state_->write_streamed_body(response);
}

}  // namespace coreset
