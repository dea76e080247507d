/* The one-round commit of src/meta/server/parallel_commit.cc: one change on a coordinating shard and two participants.
 * The coordinator's leader is replaced up to twice, also during recovery, and a deposed leader keeps running. A prepare
 * may be lost or late, meet another intent, or fail its checks. Votes and aborts may be lost. The client may repeat its
 * request, which then takes the ordered path. To keep the state space small, only participant 0 also has a cached key,
 * a failover and a repeated prepare.
 *
 * Raft is assumed: an entry is applied before the next term starts or never, and a read lease ends before that term.
 *
 * Checked: the change is applied on all shards or none, once, and only if its checks passed; a success is applied and a
 * refusal is not; no cache holds the old state once the new one can be seen; no intent or decision remains.
 *
 * Variants that must fail:
 *   NO_READ_LEASE           The first leader replies without checking that it still leads.
 *   ABORT_BEFORE_LOGGING    It releases the participants before the end of its staged intent is in the log.
 *   RECOVERY_ABORTS         A later leader aborts every staged intent.
 *   RECOVERY_COMMITS        A later leader commits every staged intent.
 *   RESOLVE_IGNORES_STAGED  Resolve calls a transaction aborted although its staged intent exists.
 *   STALE_FIND              A participant's deposed leader answers FindIntent.
 *   FIND_BEFORE_REVOCATION  FindIntent answers before the intent's revocations are acknowledged.
 *   NO_GRACE_PERIOD         A participant's new leader votes while a lease of its predecessor is in use.
 *   FINISH_ANY_INDEX        A commit names the transaction instead of the intent's log index. */

#define PARTICIPANT_COUNT 2

/* The coordinating shard. Only is_undecided is soft state, of the leader of term 1. */
byte term = 1;
bool is_undecided = true;
bool is_staged, has_decision, has_stored_reply;
byte decided_index[PARTICIPANT_COUNT];
byte coordinator_apply_count;

typedef Participant {
  byte intent_index;  /* 0 if there is no intent. */
  bool has_failed_check;
  byte apply_count;
  bool has_lease;    /* A client caches the old state. */
  bool is_revoking;  /* Soft state. */
  bool has_new_leader
}
Participant shard[PARTICIPANT_COUNT];

typedef Votes {
  byte index[PARTICIPANT_COUNT];
  bool has_failed_check
}
Votes first_votes;
bool is_collecting_votes = true;

bool is_acknowledged, is_refused;

#define HAS_PASSED(votes) (votes.index[0] != 0 && votes.index[1] != 0 && !votes.has_failed_check)
#define HAS_ANY_INTENT (is_staged || shard[0].intent_index != 0 || shard[1].intent_index != 0)
#define IS_CACHED shard[0].has_lease
#ifdef NO_GRACE_PERIOD
#define IS_GRACE_PERIOD_OVER(id) true
#else
#define IS_GRACE_PERIOD_OVER(id) (!shard[id].has_new_leader || !shard[id].has_lease)
#endif
#define IS_VISIBLE(id) (!shard[id].is_revoking && IS_GRACE_PERIOD_OVER(id))

inline finish_intent(id, finished_index, commit) {
  if
#ifdef FINISH_ANY_INDEX
  :: shard[id].intent_index != 0 && (commit || shard[id].intent_index == finished_index) ->
#else
  :: shard[id].intent_index != 0 && shard[id].intent_index == finished_index ->
#endif
     assert(!commit || !shard[id].has_failed_check);
     shard[id].apply_count = shard[id].apply_count + commit;
     shard[id].intent_index = 0; shard[id].has_failed_check = false
  :: else
  fi
}

/* An abort arrives at once or is lost. A late one could do no more, because it names its intent by log index. */
inline send_aborts(votes) {
  if :: finish_intent(0, votes.index[0], false) :: skip fi;
  if :: finish_intent(1, votes.index[1], false) :: skip fi
}

/* Keeps states that differ only in dead variables from being counted apart. */
inline clear_votes(votes) { votes.index[0] = 0; votes.index[1] = 0; votes.has_failed_check = false }

/* One log entry ends the staged intent. A commit also stores the decision and the reply. */
inline conclude(votes, commit) {
  is_staged = false;
  if
  :: commit ->
     assert(!IS_CACHED);
     coordinator_apply_count++; has_stored_reply = true; has_decision = true;
     decided_index[0] = votes.index[0]; decided_index[1] = votes.index[1]
  :: else
  fi
}

#ifdef NO_READ_LEASE
#define HAS_READ_LEASE true
#else
#define HAS_READ_LEASE (term == 1)
#endif

/* TryParallelCommit. A deposed leader gets no entry into the log. */
proctype FirstLeader() {
  bool has_own_intent;
  atomic {
    if
    :: term == 1 -> is_staged = true; has_own_intent = true
    :: skip  /* Another intent is in the way, or the entry is lost. */
    fi
  }
  atomic {  /* At any time, because a missing vote may have timed out. */
    is_collecting_votes = false;
    if
    :: has_own_intent && HAS_PASSED(first_votes) && HAS_READ_LEASE ->
       assert(!IS_CACHED); is_acknowledged = true; is_undecided = false
#ifdef ABORT_BEFORE_LOGGING
    :: send_aborts(first_votes)
#else
    :: skip  /* A check failed, a vote is missing, or the read lease has lapsed. */
#endif
    fi
  }
  atomic {
    if
    :: term == 1 ->
       conclude(first_votes, is_acknowledged);
       if
       :: !is_acknowledged ->
          send_aborts(first_votes);
          if :: is_refused = true /* The ordered path fails too, with UNAVAILABLE. */ :: skip fi
       :: else
       fi
    :: else
    fi;
    is_undecided = false; has_own_intent = false; clear_votes(first_votes)
  }
}

#ifdef FIND_BEFORE_REVOCATION
#define MAY_ANSWER_FIND(id) IS_GRACE_PERIOD_OVER(id)
#else
#define MAY_ANSWER_FIND(id) IS_VISIBLE(id)
#endif

inline find_intent(id) {
  atomic {
    if
    :: MAY_ANSWER_FIND(id) ->
       votes.index[id] = shard[id].intent_index;
       votes.has_failed_check = votes.has_failed_check || shard[id].has_failed_check
#ifdef STALE_FIND
    :: shard[id].has_new_leader
#endif
    fi
  }
}

#if defined(RECOVERY_COMMITS)
#define RECOVERED_DECISION true
#elif defined(RECOVERY_ABORTS)
#define RECOVERED_DECISION false
#else
#define RECOVERED_DECISION HAS_PASSED(votes)
#endif

/* RecoverStagedIntent, in the leader of the next term. */
proctype LaterLeader() {
  byte own_term;
  Votes votes;
  atomic {
    if
    :: term++; if :: is_staged -> own_term = term :: else -> goto done fi
    :: goto done
    fi
  }
  find_intent(0);
  find_intent(1);
  atomic {
    if
    :: term == own_term ->
       conclude(votes, RECOVERED_DECISION);
       if :: !has_decision -> send_aborts(votes) :: else fi
    :: else
    fi;
    own_term = 0; clear_votes(votes)
  }
done:
}

/* Commit and ForgetDecisions. Every leader repeats them for the stored decision, so they survive a failover. */
proctype DecisionSender() {
end_idle:
  atomic { has_decision -> finish_intent(0, decided_index[0], true) }
  atomic { finish_intent(1, decided_index[1], true) }
  atomic { finish_intent(0, decided_index[0], true) }  /* A repeat. */
  atomic { has_decision = false; decided_index[0] = 0; decided_index[1] = 0 }
}

/* PrepareIntent, for each delivery of the prepare. The number of deliveries left serves as its log index. */
proctype PrepareHandler(byte id; byte delivery_count) {
  byte index;
  bool has_failed_check;
  do
  :: atomic {
       delivery_count > 0 ->
       if
       :: shard[id].intent_index == 0 ->
          shard[id].intent_index = delivery_count;
          if :: shard[id].has_failed_check = true :: skip fi;
          shard[id].is_revoking = shard[id].has_lease && !shard[id].has_new_leader
       :: else
       fi;
       index = shard[id].intent_index; has_failed_check = shard[id].has_failed_check; delivery_count--
     }
     atomic {
       if
       :: IS_VISIBLE(id) && is_collecting_votes && first_votes.index[id] == 0 ->
          first_votes.index[id] = index;
          first_votes.has_failed_check = first_votes.has_failed_check || has_failed_check
       :: skip  /* The vote is lost. */
       fi;
       index = 0; has_failed_check = false
     }
  :: atomic { delivery_count = 0; break }  /* The rest are lost, or another intent is in the way. */
  od
}

#ifdef RESOLVE_IGNORES_STAGED
#define MAY_COMMIT (term == 1 && is_undecided)
#else
#define MAY_COMMIT (is_staged || (term == 1 && is_undecided))
#endif
#define IS_ABORTED(id) (has_decision -> decided_index[id] != shard[id].intent_index : !MAY_COMMIT)

/* Resolve. Only the answer "aborted" has an effect. */
proctype Resolver(byte id) {
end_idle:
  do
  :: atomic { shard[id].intent_index != 0 && IS_ABORTED(id) -> finish_intent(id, shard[id].intent_index, false) }
  od
}

/* The cached copy is dropped at a revocation or at its expiry. Before that, a failover may lose the revocation. */
proctype LeaseHolder(byte id) {
  if
  :: atomic { shard[id].has_new_leader = true; shard[id].is_revoking = false }
  :: skip
  fi;
  atomic { shard[id].has_lease = false; shard[id].is_revoking = false }
}

/* A repeat of the request waits for every intent, and then replays the stored reply or applies the change. */
proctype Retry() {
  atomic {
    !HAS_ANY_INTENT && !IS_CACHED && !(term == 1 && is_undecided) ->
    if
    :: !has_stored_reply && !is_acknowledged && !is_refused ->
       coordinator_apply_count++; shard[0].apply_count++; shard[1].apply_count++; has_stored_reply = true
    :: skip
    fi
  }
}

init {
  atomic {
    shard[0].has_lease = true;
    run FirstLeader(); run LaterLeader(); run LaterLeader(); run DecisionSender(); run Retry();
    run PrepareHandler(0, 2); run Resolver(0); run LeaseHolder(0);
    run PrepareHandler(1, 1); run Resolver(1)
  }
  timeout;  /* No other process can take a step. */
  atomic {
    assert(!HAS_ANY_INTENT && !has_decision);
    assert(coordinator_apply_count <= 1);
    assert(shard[0].apply_count == coordinator_apply_count && shard[1].apply_count == coordinator_apply_count);
    assert(!is_acknowledged || coordinator_apply_count == 1);
    assert(!is_refused || coordinator_apply_count == 0)
  }
}
