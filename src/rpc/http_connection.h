#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "rpc/http.h"
#include "rpc/tls_stream.h"

namespace coreset {

// HTTP/1.1 messages on one TLS stream. Its source file is the only one that includes Boost.Beast, which is slow to
// compile. Not thread-safe.
//
// Methods throw kUnavailable if the stream fails or ends, kInvalidArgument for a malformed message and
// kResourceExhausted for an oversized one. The connection is unusable afterwards, except to write a refusal.
class HttpConnection {
 public:
  // `stream` must outlive the connection.
  explicit HttpConnection(TlsStream& stream);
  ~HttpConnection();

  [[nodiscard]] NodeIdentity get_peer() const { return tls_stream_.get_peer(); }

  // Blocks until a message begins. Returns false if the stream ends first.
  [[nodiscard]] bool wait_for_message();

  // Each reads a header and leaves the body empty. The caller must then read the body.
  [[nodiscard]] HttpRequest read_request_header();
  [[nodiscard]] HttpResponse read_response_header();

  // Refuses a declared size above `max_size_bytes` before reading any of it. Calls `on_progress`, if set, after each
  // TLS record.
  [[nodiscard]] std::string read_body(std::uint64_t max_size_bytes, const std::function<void()>& on_progress = {});
  void stream_body(const BodySink& sink);

  // Returns whether the last message that was read lets the connection stay open.
  [[nodiscard]] bool is_persistent() const;

  // Sends `body` in place of `request.body`, which spares the caller a copy. `should_send_body`, if set, is called
  // after the header has been sent.
  void write_request(const HttpRequest& request, std::string_view body,
                     const std::function<bool()>& should_send_body = {});
  // Omits the body if it answers a HEAD request.
  void write_response(const HttpResponse& response);

 private:
  struct State;
  const TlsStream& tls_stream_;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
