#pragma once

#include <sys/types.h>

#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/time.h"
#include "io/task.h"

namespace firn {

// A page fill that waits for the kernel's size keeps its pages locked, and the holder of the inode's lock may need
// them. So it fails after this time if its caller repeats it.
inline constexpr Duration kRepeatableFillTimeout = 20ms;

// The kernel pins the pages of a direct read's buffer before it sends the request, and copies the reply to them even if
// an invalidation has removed them from their file since. So if `thread` reads `data`, from `offset` of `source`, into
// a shared mapping of one of `mapped_fids` or of a file on another mount in the MappingRegistry, this stores `data`
// through that mapping. Call it before the reply. Returns false if the store has failed, or if the thread may
// have such a mapping and its buffer is unknown.
Task<bool> StoreInMappedBuffer(pid_t thread, Fid source, uint64_t offset, std::string_view data,
                               std::vector<Fid> mapped_fids);

// Whether `thread` runs such a store, for this mount or another. It repeats a page fill that fails.
bool IsMappedBufferThread(pid_t thread);

}  // namespace firn
