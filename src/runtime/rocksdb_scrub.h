#pragma once

#include <string>

#include <rocksdb/db.h>

#include "io/key_value_store.h"

namespace firn {

// Blocks. Visits the keys of `snapshot` from `begin` on, and then verifies all blocks of the table files whose first
// key is in the visited range: a scan reads no filter, and takes the blocks that are cached from memory.
rocksdb::Status ScrubRocksDb(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, const std::string& begin,
                             KeyValueReader::Visitor visitor);

}  // namespace firn
