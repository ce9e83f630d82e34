#include "formats/arrow/s3_file_system.h"

#include <arrow/filesystem/s3fs.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>
#include <arrow/util/io_util.h>

#include <algorithm>
#include <array>
#include <map>
#include <regex>

#include "base/error.h"
#include "base/guarded.h"
#include "base/object_uri.h"
#include "base/runtime.h"
#include "base/task_context.h"

namespace coreset {
namespace {

constexpr int kMaxConcurrentReadCount = 16;
// For a connection, and for a transfer that makes no progress.
constexpr double kTimeoutSeconds = 3;

// Jobs and operations repeat a call that fails with kUnavailable, so a request is retried only for some seconds.
class RetryStrategy final : public arrow::fs::S3RetryStrategy {
 public:
  bool ShouldRetry(const AWSErrorDetail& error, std::int64_t attempted_retries) override {
    return error.should_retry && attempted_retries < kMaxRetryCount && !get_task_context().stop_token.stop_requested();
  }

  // The jitter spreads the sites that one store throttles.
  std::int64_t CalculateDelayBeforeNextRetry(const AWSErrorDetail& /*error*/, std::int64_t attempted_retries) override {
    const std::uint64_t delay_ms = kFirstDelayMs << std::min(attempted_retries, kMaxRetryCount);
    return static_cast<std::int64_t>(delay_ms + get_system_runtime().generate_identifier() % delay_ms);
  }

 private:
  static constexpr std::int64_t kMaxRetryCount = 7;
  static constexpr std::uint64_t kFirstDelayMs = 25;
};

// A release's libcurl has no default, since it was built for another prefix.
std::string find_ca_file() {
  for (const char* name : {"AWS_CA_BUNDLE", "SSL_CERT_FILE"}) {
    if (const char* path = std::getenv(name); path != nullptr && *path != '\0') return path;
  }
  for (const char* path :
       {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem"}) {
    if (std::error_code ignored; std::filesystem::exists(path, ignored)) return path;
  }
  return {};
}

arrow::Result<std::shared_ptr<arrow::fs::FileSystem>> open_bucket(const std::string& bucket) {
  if (!arrow::fs::IsS3Initialized()) {
    // The SDK logs to standard output, and its messages name the endpoint.
    ARROW_RETURN_NOT_OK(arrow::fs::Initialize({.tls_ca_file_path = find_ca_file()}));
    ARROW_RETURN_NOT_OK(
        arrow::fs::InitializeS3({.log_level = arrow::fs::S3LogLevel::Off, .install_sigpipe_handler = true}));
    ARROW_RETURN_NOT_OK(arrow::io::SetIOThreadPoolCapacity(kMaxConcurrentReadCount));
  }
  ARROW_ASSIGN_OR_RAISE(auto options, arrow::fs::S3Options::FromUri(std::string(kObjectUriPrefix) + bucket));
  options.connect_timeout = kTimeoutSeconds;
  options.request_timeout = kTimeoutSeconds;
  options.retry_strategy = std::make_shared<RetryStrategy>();
  // A small output takes one request, and a failed part fails its own write.
  options.allow_delayed_open = true;
  options.background_writes = false;
  // Arrow's default allocator would keep the freed blocks of an idle site.
  return arrow::fs::S3FileSystem::Make(options, arrow::io::IOContext(arrow::system_memory_pool()));
}

}  // namespace

S3Location locate_object(const std::filesystem::path& uri) {
  // Never destroyed, since Arrow's threads may outlive static objects.
  static auto& buckets = *new Guarded<std::map<std::string, std::shared_ptr<arrow::fs::FileSystem>>>;
  std::string path = uri.native().substr(kObjectUriPrefix.size());
  const std::string bucket = path.substr(0, path.find('/'));
  const auto file_systems = buckets.lock();
  std::shared_ptr<arrow::fs::FileSystem>& file_system = (*file_systems)[bucket];
  if (!file_system) file_system = unwrap_s3_result(open_bucket(bucket), "open", uri);
  return {file_system, std::move(path)};
}

void check_s3_status(const arrow::Status& status, std::string_view action, const std::filesystem::path& uri) {
  if (status.ok()) return;
  // Arrow gives the SDK's error only as text. The rest of that text may name the endpoint or the access key.
  static const std::regex kErrorPattern(
      R"(AWS Error (\w+)(?: \(HTTP status \d+\))? during \w+(?: operation: curlCode: \d+)?)");
  constexpr std::array kMissingNames = {"NO_SUCH_KEY", "NO_SUCH_BUCKET", "RESOURCE_NOT_FOUND"};
  constexpr std::array kDeniedNames = {"ACCESS_DENIED", "INVALID_ACCESS_KEY_ID", "SIGNATURE_DOES_NOT_MATCH"};
  std::smatch match;
  const bool has_name = std::regex_search(status.message(), match, kErrorPattern);
  if (arrow::internal::ErrnoFromStatus(status) == ENOENT || std::ranges::contains(kMissingNames, match.str(1))) {
    throw Error(ErrorCode::kNotFound, "cannot {} {}: the object or its bucket does not exist", action, uri.string());
  }
  if (std::ranges::contains(kDeniedNames, match.str(1))) {
    throw Error(ErrorCode::kPermissionDenied, "cannot {} {}: {}; check the site's AWS credentials", action,
                uri.string(), match.str());
  }
  throw Error(status.IsInvalid() ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable, "cannot {} {}: {}", action,
              uri.string(), has_name ? match.str() : status.CodeAsString());
}

}  // namespace coreset
