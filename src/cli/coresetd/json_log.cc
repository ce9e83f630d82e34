#include "cli/coresetd/json_log.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace coreset {
namespace {

class JsonFormatter final : public spdlog::formatter {
 public:
  JsonFormatter(std::string role, std::string node) : role_(std::move(role)), node_(std::move(node)) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    const nlohmann::ordered_json record{
        {"time", fmt::format("{:%FT%TZ}", std::chrono::floor<std::chrono::milliseconds>(message.time))},
        {"level", fmt::to_string(spdlog::level::to_string_view(message.level))},
        {"role", role_},
        {"node", node_},
        {"message", fmt::to_string(message.payload)},
    };
    output.append(record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
  }

  [[nodiscard]] std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonFormatter>(*this); }

 private:
  std::string role_;
  std::string node_;
};

}  // namespace

void enable_json_log(std::string role, std::string node) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("coresetd"));
  spdlog::set_formatter(std::make_unique<JsonFormatter>(std::move(role), std::move(node)));
}

}  // namespace coreset
