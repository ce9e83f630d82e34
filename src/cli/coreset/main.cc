#include <fmt/ranges.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <exception>
#include <ranges>

#include "base/error.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/supervision.h"
#include "cli/exit_process.h"
#include "cli/literal_arguments.h"
#include "formats/arrow/arrow_functions.h"

namespace coreset {
namespace {

// docs/cli.md lists these.
int get_exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInternal:
      return 1;
    case ErrorCode::kInvalidArgument:
      return 2;
    case ErrorCode::kDeadlineExceeded:
      return 3;
    case ErrorCode::kResourceExhausted:
      return 4;
    case ErrorCode::kUnavailable:
    case ErrorCode::kFenced:
      return 5;
    case ErrorCode::kCancelled:
      return 6;
    case ErrorCode::kNotFound:
      return 7;
    case ErrorCode::kConflict:
      return 8;
    case ErrorCode::kDataLoss:
      return 9;
    case ErrorCode::kPermissionDenied:
      return 10;
  }
  return 1;
}

int report_failure(ErrorCode code, const char* message) {
  if (const int signal_number = get_interrupt_signal(); signal_number != 0) {
    std::ignore = std::fputs("interrupted\n", stderr);
    return 128 + signal_number;
  }
  std::ignore = std::fprintf(stderr, "error: %s\n", message);
  return get_exit_code(code);
}

int run_program(int argument_count, char** arguments) {
  // Standard output is reserved for results.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("coreset"));
  set_object_store_provider(load_s3_object_store);
  CLI::App app{"Distributed k-means on a small weighted coreset", "coreset"};
  app.set_version_flag("--version", "coreset " CORESET_VERSION);
  app.require_subcommand(1);
  app.add_flag_callback("--supervised", enable_supervision,
                        "For a parent program: stop when standard input closes, and report progress as JSON lines");
  for (const auto& [name, define_command] : get_command_definitions()) define_command(*app.add_subcommand(name));
  try {
    parse_literal_arguments(app, argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    // CLI11 reports only that a subcommand is required.
    if (error.get_exit_code() != 0 && app.get_subcommands().empty()) {
      throw Error(ErrorCode::kInvalidArgument, "command={} is unknown, expected one of: {}; see `coreset --help`",
                  app.remaining().empty() ? "(none)" : app.remaining().front(),
                  fmt::join(get_command_definitions() | std::views::keys, ", "));
    }
    return app.exit(error) == 0 ? 0 : get_exit_code(ErrorCode::kInvalidArgument);
  }
  if (std::fflush(stdout) != 0) throw Error(ErrorCode::kUnavailable, "cannot write to standard output");
  return 0;
}

}  // namespace
}  // namespace coreset

int main(int argument_count, char** arguments) {
  try {
    coreset::exit_process(coreset::run_program(argument_count, arguments));
  } catch (const coreset::Error& error) {
    coreset::exit_process(coreset::report_failure(error.get_code(), error.what()));
  } catch (const std::exception& error) {
    coreset::exit_process(coreset::report_failure(coreset::ErrorCode::kInternal, error.what()));
  }
}
