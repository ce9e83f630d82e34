#include <fmt/format.h>

#include <exception>

#include "cli/coreset/commands.h"

int main(int argument_count, char** arguments) {
  try {
    CLI::App app{"Distributed k-means on a small weighted coreset", "coreset"};
    app.require_subcommand(1);
    for (const auto& [name, define_command] : coreset::get_command_definitions()) {
      define_command(*app.add_subcommand(name));
    }
    CLI11_PARSE(app, argument_count, arguments);
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
