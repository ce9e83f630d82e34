#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace coreset {

// CLI11 reads "[a,b]" as a list and "[[aa]]" as "[a]", and takes the argument after "--name=" as its value. It has no
// setting against that, so such an argument ends with this character, which none can contain, while it is parsed.
inline constexpr char kLiteralArgumentSuffix = '\0';

inline void add_suffix_transforms(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](std::string value) {
      if (value.ends_with(kLiteralArgumentSuffix)) value.pop_back();
      return value;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_suffix_transforms(*subcommand);
}

// Like CLI::App::parse, but every option receives its value as it was given.
inline void parse_literal_arguments(CLI::App& app, int argument_count, char** arguments) {
  add_suffix_transforms(app);
  std::vector<std::string> reversed_arguments;
  for (int index = argument_count - 1; index > 0; --index) {
    std::string& argument = reversed_arguments.emplace_back(arguments[index]);
    if (argument.ends_with(']') || argument.ends_with('=')) argument += kLiteralArgumentSuffix;
  }
  app.parse(std::move(reversed_arguments));
}

}  // namespace coreset
