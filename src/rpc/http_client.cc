#include "rpc/connection_pool.h"
#include "rpc/http.h"

namespace coreset {
namespace {

constexpr std::uint64_t kMaxBufferedBodyBytes = std::uint64_t{4} << 30;

// Carries an exception of the caller's sink through the pool, which would take kUnavailable for a network failure.
struct SinkFailure {
  std::exception_ptr exception;
};

}  // namespace

struct HttpClient::State : ConnectionPool {
  using ConnectionPool::ConnectionPool;
};

HttpClient::HttpClient(const ClusterConfig& config, const NodeConfig* client)
    : state_(std::make_unique<State>(config, client)) {}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_request(const NodeConfig& node, const HttpRequest& request,
                                      const HttpCallOptions& options) {
  HttpRequest header{.method = request.method, .target = request.target, .headers = request.headers};
  header.headers.emplace("host", format_address(node.address));
  const BodySink sink = [&](std::string_view bytes) {
    try {
      options.body_sink(bytes);
    } catch (...) {
      throw SinkFailure{std::current_exception()};
    }
  };
  HttpResponse response;
  ByteCount byte_count;
  try {
    state_->run_exchange(
        node, {.progress_timeout = options.progress_timeout, .stop_token = options.stop_token, .may_repeat = true},
        byte_count, [&](HttpConnection& connection) {
          connection.write_request(header, request.body);
          response = connection.read_response_header();
          if (options.body_sink && response.status / 100 == 2) {
            connection.stream_body(sink);
          } else {
            response.body = connection.read_body(kMaxBufferedBodyBytes);
          }
        });
  } catch (const SinkFailure& failure) {
    std::rethrow_exception(failure.exception);
  }
  return response;
}

}  // namespace coreset
