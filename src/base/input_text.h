#pragma once

#include <string>
#include <string_view>

// Every error message quotes the contents of a user's file through quote_input, so that they can be withheld.
namespace coreset {

// Returns the start of `text` in quotes, or a placeholder after withhold_input_text().
[[nodiscard]] std::string quote_input(std::string_view text);

// For a process whose error messages leave its site. It cannot be undone.
void withhold_input_text();

}  // namespace coreset
