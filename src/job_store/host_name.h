#pragma once

#include <unistd.h>

#include <array>
#include <climits>
#include <string>

#include "base/file_descriptor.h"

namespace coreset {

inline std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  check_system_call(gethostname(host_name.data(), host_name.size()), "find the name of", "this host");
  return host_name.data();
}

}  // namespace coreset
