#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace coreset {

// Starts the program arguments[0] with only these three descriptors, and returns its ID, or -1 with errno set. The
// child is killed when the calling thread ends, and exits with 127 if the program cannot run.
[[nodiscard]] pid_t spawn_process(std::vector<std::string> arguments, const FileDescriptor& input,
                                  const FileDescriptor& output, const FileDescriptor& log);

// Reaps the child, and returns how it ended, such as "signal 9 (Killed)".
std::string wait_for_exit(pid_t process_id);

}  // namespace coreset
