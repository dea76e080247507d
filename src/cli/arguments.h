#pragma once

#include <span>

#include <CLI/CLI.hpp>

#include "common/ids.h"
#include "common/result.h"

namespace firn {

// As CLI::App::parse, but any file name can be an argument. CLI11 by itself reads "[a,b]" as the two values a and b,
// gives a meaning to "++", "%%" and "{}", and ends the subcommand at "--". `arguments` excludes the program's name.
void ParseArguments(CLI::App& app, std::span<char*> arguments);

// A transform for every integer option, because CLI11 reads a number with a leading 0 as octal.
std::string RemoveLeadingZeros(std::string text);

// `stat` and JSON give FIDs in decimal, and logs and fsck in hexadecimal.
Result<Fid> ParseFid(const std::string& text);

}  // namespace firn
