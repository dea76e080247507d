#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "mover/claimed_file.h"

namespace firn::mover {

// Claims the archives of one assignment and reads their content from the data nodes, a bounded distance ahead.
class ArchiveSource {
 public:
  // Up to kMaxChunkSize bytes of an object. An empty object has one piece.
  struct Piece {
    std::shared_ptr<ClaimedFile> file;
    std::string data;
    bool is_last = false;
  };

  ArchiveSource(JobContext context, const JobControl& control);

  // The next piece, or no value once the queue is empty or the assignment has drained. Omits the remaining pieces of
  // a claim that has ended, which includes one that cannot be read.
  Task<std::optional<Piece>> ReadNext();

  // The files that are already claimed are still returned.
  void StopClaiming() { is_claiming_ = false; }

  // Ends all claims that have no outcome yet with `error`.
  void FailClaims(ErrorCode error);

 private:
  struct PendingPiece {
    std::shared_ptr<ClaimedFile> file;
    uint64_t size = 0;
    bool is_last = false;
    Future<std::string> data;
  };

  Task<> ClaimFiles();
  Task<> StartReads(std::shared_ptr<ActiveClaim> claim);
  Task<> ReadPiece(PendingPiece piece, uint64_t offset);
  bool ShouldSkip(ActiveClaim& claim) const;

  JobContext context_;
  const JobControl& control_;
  std::deque<PendingPiece> pieces_;
  uint64_t pending_bytes_ = 0;
  std::deque<std::weak_ptr<ActiveClaim>> claims_;
  bool is_claiming_ = true;
  bool is_exhausted_ = false;
  Notifier pieces_changed_;
  TaskScope tasks_;
};

}  // namespace firn::mover
