#include "cli/arguments.h"

#include <algorithm>
#include <string>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "common/escape.h"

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

std::string RemoveLeadingZeros(std::string text) {
  text = std::string(absl::StripPrefix(absl::StripLeadingAsciiWhitespace(text), "+"));
  while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.erase(0, 1);
  return text;
}

Result<Fid> ParseFid(const std::string& text) {
  Fid fid = 0;
  const bool is_hexadecimal = absl::StartsWithIgnoreCase(absl::StripAsciiWhitespace(text), "0x");
  if (is_hexadecimal ? absl::SimpleHexAtoi(text, &fid) : absl::SimpleAtoi(text, &fid)) return fid;
  return Status(
      pb::INVALID_ARGUMENT,
      fmt::format("FID is \"{}\"; expected a decimal number, or a hexadecimal one after 0x", EscapeName(text)));
}

}  // namespace firn
