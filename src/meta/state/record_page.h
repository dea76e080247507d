#pragma once

#include <string>
#include <string_view>

#include "common/function.h"
#include "common/result.h"

// The unit in which a backup transfers and stores a shard's records. See docs/reference/formats.md.
namespace firn::meta {

void AppendPageRecord(std::string& page, std::string_view key, std::string_view value);
void ForEachPageRecord(std::string_view page, FunctionRef<void(std::string_view key, std::string_view value)> visitor);

// Whether a page of `page_size` bytes ends with `key`. Mostly the key decides, so a change leaves other pages the same.
bool IsPageEnd(std::string_view key, size_t page_size);

// 16 bytes that identify the content of `page`.
std::string HashPage(std::string_view page);

std::string CompressPage(std::string_view page);
// Fails with CORRUPTED.
Result<std::string> DecompressPage(std::string_view compressed);

}  // namespace firn::meta
