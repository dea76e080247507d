#include "cli/arguments.h"

#include <algorithm>
#include <string>
#include <vector>

namespace firn {
namespace {

// Precedes an argument that CLI11 must not interpret. No real argument can contain it.
constexpr char kLiteralMarker = '\0';

bool HasParserSyntax(const std::string& argument) {
  return argument.empty() || argument.starts_with('[') || argument == "++" || argument == "%%" || argument == "{}";
}

void RemoveMarkersOnAssignment(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](const std::string& value) { return value.substr(value.starts_with(kLiteralMarker) ? 1 : 0); });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) RemoveMarkersOnAssignment(*subcommand);
}

}  // namespace

void ParseArguments(CLI::App& app, std::span<char*> arguments) {
  RemoveMarkersOnAssignment(app);
  std::vector<std::string> marked_arguments;
  bool have_options_ended = false;
  for (const std::string argument : arguments) {
    if (argument == "--" && !have_options_ended) {
      have_options_ended = true;
    } else {
      marked_arguments.push_back(have_options_ended || HasParserSyntax(argument) ? kLiteralMarker + argument
                                                                                 : argument);
    }
  }
  std::ranges::reverse(marked_arguments);  // The order that this overload of parse expects.
  app.parse(marked_arguments);
}

}  // namespace firn
