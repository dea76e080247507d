#pragma once

#include <string>

#include <rocksdb/db.h>
#include <rocksdb/env.h>

namespace firn {

// The environment of all stores. It differs from RocksDB's default in two ways; see journal/key_value_store.md.
// - A write to a full disk takes space from the ballast file or waits for it, because RocksDB 7.8 does not reliably
// recover from ENOSPC.
// - A write-ahead log stays in memory until it is synced. So a store's Write makes no system call, and after a power
//   loss no log can have records that follow the lost end of its predecessor, a gap that recovery would not detect.
rocksdb::Env* GetRocksDbEnvironment();

// rocksdb::DB::Open, for `options` with that environment.
rocksdb::Status OpenRocksDb(const rocksdb::Options& options, const std::string& path, rocksdb::DB** db);

}  // namespace firn
