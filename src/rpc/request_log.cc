#include "rpc/request_log.h"

#include <spdlog/spdlog.h>

namespace coreset {

std::string get_operation_name(const google::protobuf::Message& request) {
  const auto* oneof = request.GetDescriptor()->FindOneofByName("operation");
  const auto* field = oneof == nullptr ? nullptr : request.GetReflection()->GetOneofFieldDescriptor(request, oneof);
  if (field == nullptr) return {};
  std::string name;
  if (field->message_type() != nullptr) name = get_operation_name(request.GetReflection()->GetMessage(request, field));
  return name.empty() ? std::string(field->name()) : name;
}

RequestLog::~RequestLog() {
  if (!spdlog::should_log(spdlog::level::debug)) return;
  spdlog::debug("served job_id={} operation={} seconds={:.4f}", job_id_, get_operation_name(request_),
                stopwatch_.elapsed().count());
}

}  // namespace coreset
