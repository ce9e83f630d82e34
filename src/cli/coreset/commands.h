#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

namespace coreset {

// Adds options and a callback to one subcommand. The callback reports failure by throwing Error.
using CommandDefinition = void (*)(CLI::App& command);

inline std::map<std::string, CommandDefinition>& get_command_definitions() {
  static std::map<std::string, CommandDefinition> definitions;
  return definitions;
}

// Each command's source file defines one of these at namespace scope.
struct CommandRegistration {
  CommandRegistration(const char* name, CommandDefinition definition) noexcept {
    get_command_definitions().emplace(name, definition);
  }
};

}  // namespace coreset
