#include "runtime/rocksdb_scrub.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include <rocksdb/convenience.h>

#include "runtime/rocksdb_scan_guard.h"

namespace firn {
namespace {

std::vector<rocksdb::LiveFileMetaData> ListTableFiles(rocksdb::DB& db) {
  std::vector<rocksdb::LiveFileMetaData> files;
  db.GetLiveFilesMetaData(&files);
  return files;
}

// Sets `output_last_key` if the visitor has ended the scan.
rocksdb::Status ScanKeys(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, const std::string& begin,
                         KeyValueReader::Visitor visitor, std::optional<std::string>& output_last_key) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.fill_cache = false;
  rocksdb::Status error;
  const RocksDbScanGuard guard(db.GetName(), &error);
  const std::unique_ptr<rocksdb::Iterator> iterator(db.NewIterator(options));
  iterator->Seek(begin);
  while (iterator->Valid() && visitor(iterator->key().ToStringView(), iterator->value().ToStringView()))
    iterator->Next();
  if (iterator->Valid()) output_last_key = iterator->key().ToString();
  return error.ok() ? iterator->status() : error;
}

}  // namespace

rocksdb::Status ScrubRocksDb(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, const std::string& begin,
                             KeyValueReader::Visitor visitor) {
  std::optional<std::string> last_key;
  if (rocksdb::Status status = ScanKeys(db, snapshot, begin, visitor, last_key); !status.ok()) return status;
  rocksdb::Options options = db.GetOptions();
  options.info_log = nullptr;  // It would warn that the id of the file is not compared with the manifest.
  for (const rocksdb::LiveFileMetaData& file : ListTableFiles(db)) {
    if (file.smallestkey < begin || (last_key && file.smallestkey > *last_key)) continue;
    rocksdb::Status status = rocksdb::VerifySstFileChecksum(options, rocksdb::EnvOptions(), file.db_path + file.name);
    // A compaction may have deleted the file. Another error, such as a lack of descriptors, says nothing about it.
    if (status.IsCorruption() &&
        std::ranges::count(ListTableFiles(db), file.name, &rocksdb::LiveFileMetaData::name) > 0)
      return status;
  }
  return rocksdb::Status::OK();
}

}  // namespace firn
