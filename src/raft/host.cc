#include <utility>

#include "raft/lane_driver.h"
#include "raft/replica.h"
#include "raft/replica_driver.h"

namespace firn::raft {
namespace {

class ProcessHost final : public Host {
 public:
  ProcessHost(Environment& environment, std::unique_ptr<WriteAheadLog> wal)
      : environment_(environment), wal_(std::move(wal)) {
    for (size_t index = 0; index < environment.lanes.size(); ++index) {
      lanes_.push_back(std::make_unique<LaneDriver>(environment, *wal_, lanes_, index));
    }
    for (const auto& lane : lanes_) lane->Post([driver = lane.get()] { driver->StartServing(); });
  }

  Task<Result<std::unique_ptr<Replica>>> StartReplica(ReplicaOptions options) override {
    LaneDriver& lane = *lanes_[options.group % lanes_.size()];
    return ReplicaDriver::Start(environment_, *wal_, lane, std::move(options));
  }

  Task<> DeleteLog(GroupId group) override { return wal_->DeleteGroup(group); }
  std::optional<Duration> TakeWriteDelay() override { return wal_->GetWriteTimer().TakeDelay(GetNow()); }

 private:
  Environment& environment_;
  std::unique_ptr<WriteAheadLog> wal_;
  std::vector<std::unique_ptr<LaneDriver>> lanes_;
};

}  // namespace

Task<Result<std::unique_ptr<Host>>> Host::Open(Environment& environment) {
  Result<std::unique_ptr<WriteAheadLog>> wal = co_await WriteAheadLog::Open(environment);
  FIRN_CO_RETURN_IF_ERROR(wal);
  co_return std::unique_ptr<Host>(std::make_unique<ProcessHost>(environment, std::move(*wal)));
}

}  // namespace firn::raft
