#pragma once

#include <google/protobuf/message.h>
#include <spdlog/stopwatch.h>

#include <string>
#include <string_view>

namespace coreset {

// Returns the name of the field in the oneof `operation` of `request`, or of that field's own `operation`.
std::string get_operation_name(const google::protobuf::Message& request);

// Logs the operation and the duration of a request at level debug, when it is destroyed. Both arguments outlive it.
class RequestLog {
 public:
  RequestLog(std::string_view job_id, const google::protobuf::Message& request) : job_id_(job_id), request_(request) {}
  RequestLog(const RequestLog&) = delete;
  RequestLog& operator=(const RequestLog&) = delete;
  ~RequestLog();

 private:
  std::string_view job_id_;
  const google::protobuf::Message& request_;
  spdlog::stopwatch stopwatch_;
};

}  // namespace coreset
