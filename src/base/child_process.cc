#include "base/child_process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

namespace coreset {
namespace {

// Uses vfork, since posix_spawn cannot request a signal on the parent's death and fork would copy the page tables once
// per child.
pid_t start_child(char* const* arguments, int input_descriptor, int output_descriptor, int log_descriptor) {
  const pid_t parent_id = ::getpid();
  // The child makes only system calls before exec.
  const pid_t process_id = ::vfork();  // NOLINT(bugprone-unsafe-functions)
  if (process_id != 0) return process_id;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // A separate process group keeps a terminal's Ctrl-C from the children, so they stop when their parent says.
  if (::getppid() == parent_id && ::setpgid(0, 0) == 0 && ::dup2(input_descriptor, STDIN_FILENO) >= 0 &&
      ::dup2(output_descriptor, STDOUT_FILENO) >= 0 && ::dup2(log_descriptor, STDERR_FILENO) >= 0) {
    ::closefrom(STDERR_FILENO + 1);
    ::execv(arguments[0], arguments);
  }
  ::_exit(127);
}

}  // namespace

pid_t spawn_process(std::vector<std::string> arguments, const FileDescriptor& input, const FileDescriptor& output,
                    const FileDescriptor& log) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  return start_child(pointers.data(), input.get(), output.get(), log.get());
}

std::string wait_for_exit(pid_t process_id) {
  int status = 0;
  while (::waitpid(process_id, &status, 0) < 0 && errno == EINTR) {
  }
  return WIFSIGNALED(status) ? fmt::format("signal {} ({})", WTERMSIG(status), ::strsignal(WTERMSIG(status)))
                             : fmt::format("exit status {}", WEXITSTATUS(status));
}

}  // namespace coreset
