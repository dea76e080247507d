# A corrupt leader kept a third replica from catching up

**How it showed.** A leader had a flipped bit in a table file, and its scrub found that while one follower was down. One intact digest is no
majority, so the leader became disputed. The follower returned and needed a checkpoint, which a disputed replica does not send. So no majority
could ever form: the shard served with one intact replica, and its deletions stayed on hold, until an operator restarted the leader.

**Cause.** A leader already resigned when it met the corruption while sending a checkpoint. The state checks added an earlier return on that path.

**Fix.** A leader that refuses a checkpoint resigns to a voter that could read the range which it cannot. That voter sends the checkpoint,
and the next check rebuilds the corrupt replica. A leader whose readable state differs from another's does not resign, because the other is
disputed too, and the two would only pass the shard back and forth.

**Test.** `test_corrupt_leader_lets_an_intact_voter_send_the_checkpoint`.
