#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "archive/archive_client.h"
#include "cli/import/line_records.h"
#include "cli/import/manifest.h"
#include "client/client.h"
#include "cluster/map_client.h"
#include "io/task_scope.h"

namespace firn {

struct ImportProgress {
  uint64_t created_count = 0;
  uint64_t created_bytes = 0;
  uint64_t unchanged_count = 0;      // Files that an earlier run has imported.
  uint64_t skipped_count = 0;        // Lines of an earlier run whose paths were removed, renamed or changed since.
  uint64_t conflict_count = 0;       // Paths that exist with other content.
  uint64_t finished_line_count = 0;  // No line up to this one needs to be sent again.
};

// Sends a manifest's batches to their shards, several at a time. Each batch is one log entry, and repeating it changes
// nothing, so an interrupted import leaves only whole stubs and can simply run again.
class Importer {
 public:
  // With `reapplies`, the lines that would be skipped are applied again.
  Importer(Network& network, const ClusterConfig& config, size_t job_count, bool checks_all_objects, bool reapplies);

  // Checks every line, against the archive nodes' volumes too. Changes nothing.
  Task<Status> Check(ManifestReader& reader);
  // Stops at the first bad line or failed request. Prints each conflict and goes on.
  Task<Status> Import(ManifestReader& reader);

  ImportProgress GetProgress() const;

 private:
  using ObjectSizes = std::map<std::pair<NodeId, std::string /*key*/>, std::optional<uint64_t>>;

  struct Directory {
    std::optional<Result<Fid>> fid;
    Notifier resolved;
  };

  Task<Status> ReadManifest(ManifestReader& reader, bool should_import);
  // Asks for those site objects of `batch` that need a check.
  Task<Result<ObjectSizes>> FetchObjectSizes(const ManifestReader& reader, const ManifestBatch& batch);
  Task<Status> CheckCopies(const ManifestReader& reader, const pb::Import::File& file, uint64_t line_number,
                           const ObjectSizes& object_sizes);
  Task<Status> KeepValidLines(const ManifestReader& reader, ManifestBatch& batch);
  Task<> RunBatch(const ManifestReader& reader, ManifestBatch batch);
  Task<Status> ImportBatch(const ManifestReader& reader, ManifestBatch& batch);
  Task<Status> ImportLinkBatch(const ManifestReader& reader, const ManifestBatch& batch, Fid parent);
  Task<Status> ImportFileBatch(const ManifestReader& reader, ManifestBatch& batch, Fid parent);
  // Clears the FID of each item whose existing file is not that of its line. Returns the imported objects of the files.
  Task<Result<std::map<ObjectId, pb::ArchiveObject>>> CompareExistingFiles(const pb::Import& request,
                                                                           std::vector<pb::ItemResult>& items);
  Task<Status> CompareAttributes(const pb::Import::File& line, pb::ItemResult& item);
  bool IsApplied(const pb::Import::File& line) const { return reapplies_ || !line.only_compares(); }
  void ReportConflict(const ManifestReader& reader, uint64_t line_number, std::string_view problem);
  Task<Status> RegisterCopies(std::vector<pb::ArchiveObject> objects);
  // Returns 0 if the directory is absent and no line of `batch` is to be applied.
  Task<Result<Fid>> PrepareDirectory(ManifestBatch& batch);
  Task<Result<Fid>> FindDirectory(const ManifestBatch& batch);
  Task<Status> SetOwner(Fid directory, const pb::Import::File& line);
  // `mode` applies only if the last component is absent. Without it, the directory is created as its recorded line
  // describes it, if it has one.
  Task<Result<Fid>> ResolveDirectory(std::string path, std::optional<uint32_t> mode);
  Task<Result<Fid>> CreateDirectory(const std::string& path, std::optional<uint32_t> mode);
  bool HasLineRecords() { return GetFeatureLevel(maps_.GetMap()) >= kFormat5Level; }

  Network& network_;
  const ClusterConfig& config_;
  const size_t job_count_;
  const bool reapplies_;
  bool checks_all_objects_;  // Otherwise only the first of each node.
  std::set<NodeId> checked_nodes_;
  Caller caller_;
  Client client_;
  MapClient maps_;
  std::unique_ptr<ArchiveClient> archive_;
  LineRecords records_;
  std::map<uint64_t, uint64_t> volume_sizes_;
  std::map<std::string, std::shared_ptr<Directory>> directories_;
  std::list<const ManifestBatch*> preparing_batches_;  // Those in PrepareDirectory, in the order of their lines.
  Notifier directory_prepared_;
  ImportProgress progress_;
  std::set<uint64_t> unfinished_lines_;  // The first of each batch that is in flight or has failed.
  Notifier batch_ended_;
  Status failure_;
};

}  // namespace firn
