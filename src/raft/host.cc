#include <utility>

#include "raft/reactor_driver.h"
#include "raft/replica.h"
#include "raft/replica_driver.h"

namespace firn::raft {
namespace {

class ProcessHost final : public Host {
 public:
  ProcessHost(Environment& environment, std::unique_ptr<WriteAheadLog> wal)
      : environment_(environment),
        wal_(std::move(wal)),
        fast_path_(environment.log_reactor.value(), *wal_,
                   [this](GroupId group) { GetReactor(group).RequestReclaim(group); }) {
    for (size_t index = 0; index < environment.reactors.size(); ++index) {
      reactors_.push_back(std::make_unique<ReactorDriver>(environment, *wal_, fast_path_, reactors_, index));
    }
    for (const auto& reactor : reactors_) reactor->Post([driver = reactor.get()] { driver->StartServing(); });
  }

  Task<Result<std::unique_ptr<Replica>>> StartReplica(ReplicaOptions options) override {
    ReactorDriver& reactor = GetReactor(options.group);
    return ReplicaDriver::Start(environment_, *wal_, reactor, std::move(options));
  }

  Task<> DeleteLog(GroupId group) override { return wal_->DeleteGroup(group); }
  bool HasLog(GroupId group) override { return wal_->HasGroup(group); }
  std::optional<Duration> TakeWriteDelay() override { return wal_->GetWriteTimer().TakeDelay(GetNow()); }
  bool IsLogOutOfSpace() const override { return wal_->IsOutOfSpace(); }

 private:
  ReactorDriver& GetReactor(GroupId group) { return *reactors_[group % reactors_.size()]; }

  Environment& environment_;
  std::unique_ptr<WriteAheadLog> wal_;
  AppendFastPath fast_path_;
  std::vector<std::unique_ptr<ReactorDriver>> reactors_;
};

}  // namespace

Task<Result<std::unique_ptr<Host>>> Host::Open(Environment& environment) {
  Result<std::unique_ptr<WriteAheadLog>> wal = co_await WriteAheadLog::Open(environment);
  FIRN_CO_RETURN_IF_ERROR(wal);
  co_return std::unique_ptr<Host>(std::make_unique<ProcessHost>(environment, std::move(*wal)));
}

}  // namespace firn::raft
