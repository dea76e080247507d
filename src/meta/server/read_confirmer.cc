#include "meta/server/read_confirmer.h"

#include "common/retry_delays.h"

namespace firn::meta {

ReadConfirmer::ReadConfirmer(LeaderContext& context, const ShardState& state, const raft::Replica& replica)
    : context_(context), state_(state), replica_(replica) {
  if (!replica_.IsVerified()) state_.SetReadRecorder(this);
}

void ReadConfirmer::BeginUserRead() {
  ++user_read_count_;
  if (!replica_.IsVerified()) state_.SetReadRecorder(this);
}

void ReadConfirmer::RecordRead(std::string_view begin, std::string_view end) {
  // Below kFormat5Level no outcomes are compared.
  if (state_.outcome_hash() == 0) return;
  if (!is_in_confirmed_read_ && !ConfirmsAllReads()) return;
  const bool is_first = ranges_.empty();
  ranges_.emplace(begin, end);
  if (!is_first) return;
  unconfirmed_numbers_.insert(++last_number_);
  tasks_.Spawn(CompareRecords(last_number_));
}

Task<> ReadConfirmer::CompareRecords(uint64_t number) {
  co_await Sleep(Duration::zero());
  pb::Command command;
  for (const auto& [begin, end] : std::exchange(ranges_, {})) {
    pb::KeyRangeList::Range& range = *command.mutable_compare_records()->add_ranges();
    range.set_begin(begin);
    range.set_end(end);
  }
  while (!(co_await context_.Execute(command)).ok()) co_await Sleep(kLeaderRetryDelay);
  unconfirmed_numbers_.erase(number);
  confirmed_.NotifyAll();
  if (replica_.IsVerified()) state_.SetReadRecorder(nullptr);
}

Task<> ReadConfirmer::WaitForConfirmation() {
  const uint64_t number = last_number_;
  while (!unconfirmed_numbers_.empty() && *unconfirmed_numbers_.begin() <= number) co_await confirmed_.Wait();
}

Task<> ReadConfirmer::ConfirmReads(FunctionRef<void()> read) {
  state_.SetReadRecorder(this);
  is_in_confirmed_read_ = true;
  read();
  is_in_confirmed_read_ = false;
  if (replica_.IsVerified()) state_.SetReadRecorder(nullptr);
  co_await WaitForConfirmation();
}

}  // namespace firn::meta
