/* Two renames, each between any two of three shards, and a client that reads the names through its cache. Each shard
 * has one key. The lower shard prepares an intent; the higher one applies its part and the decision in one log entry.
 * Its leader may fail before or after that entry. Either rename may move a directory below the other's.
 *
 * Checked: no deadlock; the client never sees one half of a rename after the other; no intent remains; the two
 * directories never form a loop.
 *
 * Variants that must fail:
 *   SOURCE_FIRST           Keys are taken source first instead of in ascending shard order.
 *   REVOKE_AFTER_DECISION  The participant revokes when it commits instead of before it votes.
 *   EARLY_FINISH           The coordinator finishes the intent before its own revocation is acknowledged.
 *   NO_MOVE_LOCK           The loop check runs without the directory-move lock. */

#define SHARD_COUNT 3
#define READ_COUNT 3

/* Commits are numbered from 1. A key's value is the number of the last commit that its shard has applied to it. */
byte value[SHARD_COUNT];
bool has_intent[SHARD_COUNT];
bool has_lease[SHARD_COUNT], is_revoking[SHARD_COUNT];
bool move_lock;
bool is_below_other[2];

byte commit_count;
byte changed_keys[3];  /* For each commit, a bit for each shard. */
byte newest_observed;  /* The last commit that a finished call has shown to have happened. */

byte cached_value[SHARD_COUNT];

inline revoke(shard) { is_revoking[shard] = has_lease[shard] }
inline observe(commit) { newest_observed = (commit > newest_observed -> commit : newest_observed) }

proctype Rename(bit index) {
  byte participant, coordinator, commit;
  bool moves_directory;
  atomic {
    select (participant : 0 .. SHARD_COUNT - 1);
    if
#ifdef SOURCE_FIRST
    :: participant != 0 -> coordinator = 0
    :: participant == 2 -> coordinator = 1
#else
    :: participant == 2 -> participant = 0; coordinator = 2
#endif
    :: participant == 0 -> coordinator = 1
    :: participant != 2 -> coordinator = 2
    fi;
    if :: moves_directory = true :: skip fi
  }
  if
  :: moves_directory ->
#ifndef NO_MOVE_LOCK
     atomic { !move_lock -> move_lock = true }
#endif
     if
     :: is_below_other[1 - index] -> goto done  /* EINVAL */
     :: else
     fi
  :: else
  fi;

  atomic {
    !has_intent[participant] -> has_intent[participant] = true;
#ifndef REVOKE_AFTER_DECISION
    revoke(participant)
#endif
  }
  !is_revoking[participant];

  if
  :: true ->  /* The coordinator's leader fails. Its successor has no decision, so Resolve answers "aborted". */
     has_intent[participant] = false;
     goto done
  :: true
  fi;

  atomic {
    !has_intent[coordinator] ->
    commit_count++; commit = commit_count;
    changed_keys[commit] = (1 << participant) | (1 << coordinator);
    value[coordinator] = commit; revoke(coordinator);
    is_below_other[index] = moves_directory;
    assert(!(is_below_other[0] && is_below_other[1]))
  }
  /* The decision is durable: a successor would go on from here, after a grace period that drops the lease. */
#ifndef EARLY_FINISH
  !is_revoking[coordinator];
#endif
  if
  :: observe(commit)  /* The reply does not wait for the participant. */
  :: skip
  fi;
  atomic {
    value[participant] = commit; has_intent[participant] = false;
#ifdef REVOKE_AFTER_DECISION
    revoke(participant)
#endif
  }
done:
  if :: moves_directory -> move_lock = false :: else fi
}

#define IS_OVERWRITTEN_BY(commit) (result < commit && commit <= newest_observed && (changed_keys[commit] >> shard) & 1)

proctype Reader() {
  byte read_index, shard, result;
  for (read_index : 1 .. READ_COUNT) {
    select (shard : 0 .. SHARD_COUNT - 1);
    atomic {
      if
      :: has_lease[shard] -> result = cached_value[shard]
      :: !has_lease[shard] && !has_intent[shard] ->
         result = value[shard]; cached_value[shard] = result; has_lease[shard] = true
      fi;
      assert(!IS_OVERWRITTEN_BY(1) && !IS_OVERWRITTEN_BY(2));
      observe(result);
      result = 0; shard = 0
    }
  }
}

/* An acknowledgement depends on no other wait. */
proctype RevocationHandler(byte shard) {
end_idle:
  do
  :: atomic { is_revoking[shard] -> has_lease[shard] = false; cached_value[shard] = 0; is_revoking[shard] = false }
  od
}

init {
  atomic {
    run Rename(0); run Rename(1); run Reader();
    run RevocationHandler(0); run RevocationHandler(1); run RevocationHandler(2)
  }
}
