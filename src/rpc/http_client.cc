#include "rpc/connection_pool.h"
#include "rpc/heartbeats.h"
#include "rpc/http.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

constexpr std::uint64_t kMaxBufferedBodyBytes = std::uint64_t{4} << 30;
// A site's larger body waits for its turn at the server, which costs a round trip.
constexpr std::size_t kMaxUnqueuedBodyBytes = 64 << 10;

// Carries an exception of the caller's sink through the pool, which would take kUnavailable for a network failure.
struct SinkFailure {
  std::exception_ptr exception;
};

}  // namespace

struct HttpClient::State : ConnectionPool {
  State(const ClusterConfig& config, const NodeConfig* client)
      : ConnectionPool(config, client), heartbeat_interval(config.limits.progress_timeout / kHeartbeatsPerTimeout) {}

  const Milliseconds heartbeat_interval;
};

HttpClient::HttpClient(const ClusterConfig& config, const NodeConfig* client)
    : state_(std::make_unique<State>(config, client)) {}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_request(const NodeConfig& node, const HttpRequest& request,
                                      const HttpCallOptions& options) {
  HttpRequest header{.method = request.method, .target = request.target, .headers = request.headers};
  header.headers.emplace("host", format_address(node.address));
  if (options.stall_timeout) header.headers.emplace(kHeartbeatRequestHeader, "1");
  const bool is_queued = request.body.size() > kMaxUnqueuedBodyBytes;
  if (is_queued) header.headers.emplace("expect", "100-continue");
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
          // Returns whether the server asks for the body.
          const std::function<bool()> read_response_header = [&] {
            response = skip_heartbeats(connection, state_->heartbeat_interval,
                                       options.stall_timeout.value_or(Milliseconds::max()), byte_count);
            return response.status == 100;
          };
          connection.write_request(header, request.body, is_queued ? read_response_header : nullptr);
          if (!is_queued || response.status == 100) read_response_header();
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
