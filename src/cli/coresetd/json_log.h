#pragma once

#include <string>

namespace coreset {

// Makes spdlog write one JSON object per line to standard error, with the keys time, level, role, node and message.
void enable_json_log(std::string role, std::string node);

}  // namespace coreset
