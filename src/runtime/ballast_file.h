#pragma once

#include <cstdint>
#include <filesystem>

// A file of allocated blocks in a store's directory. A data or archive node deletes a file only after its index has
// been synced, so on a disk that other data has filled, that sync gets its space from here. So does the opening of
// any store. Both functions block.
namespace firn {

// Creates the file, or gives it `size` bytes again, if the disk has ample space.
void GrowBallastFile(const std::filesystem::path& directory, uint64_t size);

// Frees some of its blocks, and at last its inode. Returns false if there is no file.
bool ShrinkBallastFile(const std::filesystem::path& directory);

}  // namespace firn
