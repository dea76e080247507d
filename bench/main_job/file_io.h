// System calls on the files of the model. Each `path` is relative to `mount`.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <set>
#include <string>

#include "common/result.h"
#include "model.h"
#include "mount_set.h"

namespace firn::campaign {

// Creates `file` exclusively, writes its content and closes it. Returns 0 or an errno.
int CreateFile(Mount mount, const std::string& path, const File& file);

// Each returns how the file system differs from `file`, or nothing if they agree.
std::optional<std::string> CompareAttributes(const struct stat& attributes, const File& file);
std::optional<std::string> CompareBlocks(int descriptor, const File& file);
std::optional<std::string> CompareContent(Mount mount, const std::string& path, const File& file);

// The names in a directory without "." and "..". A name that readdir repeats is repeated.
Result<std::multiset<std::string>> ListDirectory(Mount mount, const std::string& path);

}  // namespace firn::campaign
