# Two writes of the same bytes were mixed after a fault

**Found by** a model's record of clients' calls.

**Symptom.** Two mounts wrote the same range at once, during a failover or while one was paused. Both calls returned their full count, and the file had a part of each.

**Cause.** An attach reasserted only the reservation of an append (`split-appends.md`). After a reservation had timed out, only the rest of an append was refused.

**Fix.** An attach reasserts the range of a write at an offset too. The leader refuses the further parts of a call whose reservation it has ended for another change, so that
call returns the count of the bytes that precede the change.

That left three cases, of which a test showed the last two: a failover that loses the first part's reply, a mount that is paused across a failover, and a hidden caller,
whose refused request was stored because it might be a new call.

A later part now names the data version after its predecessor. A leader that has not itself committed an earlier part under that reservation lets the log refuse the
part if another client has since changed both its range and the earlier bytes, or has appended to those. A hidden caller's refused request is repeated
with the same check. The first version checked only the part's own range, and an independent test got short writes after a plain failover.

The inode's history merges old ranges, which would shorten the disjoint writes of parallel programs. So the check skips merged entries, and the history
merges none until all sessions have attached, for 5 s after a shared writer's attach, and for 30 s after a reservation was ended for another change.

**Cost.** A write that keeps another mount's overlapping write, append, truncation or allocation waiting for 5 s is short, and so is one that such a change overtakes in a failover. If a hidden caller's new call continues its previous one
after such a fault, and another mount has changed the same bytes meanwhile, it gets `ESTALE`.

Eight further changes after those periods still merged the overlapping one, and so hid it. The check now skips merged entries only while the leader's period lasts and the previous part is under 5 s old.
A later part takes them for overlaps, so its call can be short although no byte of it was changed.

**Tests.** `test_interleaved_writes.py`, `ReservedRangeSurvivesAFailover` and `RestOfAnOverwrittenWriteIsRefused`.
