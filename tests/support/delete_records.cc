// firn_delete_records STORE HEX_PREFIX...
//
// Deletes the records with these key prefixes from the store of a stopped node, and prints their number.
#include <iostream>
#include <span>

#include <absl/strings/escaping.h>

#include "common/limits.h"
#include "runtime/rocksdb_store.h"
#include "runtime/system_loop.h"

int main(int argument_count, char** argument_values) {
  using namespace firn;
  const std::span arguments(argument_values, argument_count);
  FIRN_CHECK(arguments.size() > 2, "usage: firn_delete_records STORE HEX_PREFIX...");
  SystemLoop loop;
  const RocksDbFactory factory(64 * kMiB);
  const auto store = factory.OpenStore(arguments[1], {.has_own_log = false});
  FIRN_CHECK(store.ok(), "{}", store.status().ToString());
  WriteBatch batch;
  for (const char* argument : arguments.subspan(2)) {
    const std::string prefix = absl::HexStringToBytes(argument);
    (*store)->Scan(prefix, "", [&](std::string_view key, std::string_view /*value*/) {
      if (key.starts_with(prefix)) batch.Delete(std::string(key));
      return key.starts_with(prefix);
    });
  }
  (*store)->Write(batch);
  FIRN_CHECK(loop.RunUntilComplete((*store)->Sync()).ok());
  std::cout << batch.operations.size() << '\n';
}
