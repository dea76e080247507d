/* A client of any slowness caches two names and their directory, while other clients change both names and list the
 * directory. It complements leases.pml with time: the session lease bounds each wait, and the two changes commute.
 * Leases never expire here, so that only the session lease protects the client.
 *
 * Checked: the client never uses a cached value that lacks a change that some call has returned; no change waits longer
 * than the session lease; a change does not wait if the client caches neither its name nor the directory.
 *
 * Variants that must fail:
 *   RENEW_AFTER_RELEASE    The session lease is renewed although a change has gone ahead without an acknowledgement.
 *   UNCAPPED_RENEWAL       A renewal ignores the age of unacknowledged revocations.
 *   NO_DIRECTORY_WAIT      A change ignores the other change's revocation of the directory.
 *   LIST_AFTER_LATEST      A listing waits only for the latest change of the directory.
 *   OVERTAKEN_LISTING      A change returns before the earlier change that a delayed listing has shown without it.
 *   CHAINED_CHANGES        A change waits for all revocations of the other change. */

#define SESSION_LEASE 2
#define MAX_TIME 5
#define DIRECTORY 2  /* Keys 0 and 1 are the names. */

/* A value is the set of changes that it reflects: bit N stands for the change of name N. */
#define COVERED(key) (key == DIRECTORY -> 3 : 1 << key)

byte now;
byte returned;  /* The changes that some call has returned or revealed. */

/* The leader. */
mtype = { NONE, AWAITED, RELEASED };
byte applied, listed, latest_change, session_lease_end;
bool has_lease[3];
mtype revocation[3] = NONE;
byte issue_time[3], revoker[3];
bool was_granted[3];

/* The client. */
bool is_cached[3];
byte cache[3], client_expiry;

#define IS_AWAITED(key) (revocation[key] == AWAITED)
#if defined(NO_DIRECTORY_WAIT)
#define IS_PENDING(name) ((applied & (1 << name)) && (IS_AWAITED(name) || (IS_AWAITED(DIRECTORY) && revoker[DIRECTORY] == name)))
#elif defined(CHAINED_CHANGES)
#define IS_PENDING(name) ((applied & (1 << name)) && (IS_AWAITED(0) || IS_AWAITED(1) || IS_AWAITED(DIRECTORY)))
#else
#define IS_PENDING(name) ((applied & (1 << name)) && (IS_AWAITED(name) || IS_AWAITED(DIRECTORY)))
#endif

inline revoke(key, cause) {
  if
  :: has_lease[key] ->
     has_lease[key] = false; issue_time[key] = now; revoker[key] = cause;
     revocation[key] = (now < session_lease_end -> AWAITED : RELEASED)
  :: else
  fi
}

#define IS_ANY_PENDING(changes) (((changes & 1) && IS_PENDING(0)) || ((changes & 2) && IS_PENDING(1)))

proctype Change(bit name) {
  byte predecessors;  /* The changes that a listing has ordered before this one. */
  atomic {
    predecessors = listed;
    applied = applied | (1 << name); latest_change = name;
    revoke(name, name); revoke(DIRECTORY, name);
    assert(!IS_PENDING(name) || was_granted[name] || was_granted[DIRECTORY])
  }
end_wait:
  atomic {
#ifdef OVERTAKEN_LISTING
    !IS_PENDING(name) ->
#else
    !IS_PENDING(name) && !IS_ANY_PENDING(predecessors) ->
#endif
    returned = returned | (1 << name) | predecessors
  }
}

/* Takes its result at once, and delays the reply. */
proctype List() {
  byte result;
  bit latest;
  atomic { result = applied; listed = applied; latest = latest_change }
end_wait:
  atomic {
#ifdef LIST_AFTER_LATEST
    !IS_PENDING(latest) ->
#else
    !IS_ANY_PENDING(result) ->
#endif
    returned = returned | result
  }
}

/* Any request of the client renews its session lease. A late response is no different, because the client counts from
 * the time at which it sent the request. */
inline renew_session_lease() {
  lease_end = now + SESSION_LEASE;
  for (key : 0 .. 2) {
    if
#ifndef RENEW_AFTER_RELEASE
    :: revocation[key] == RELEASED -> lease_end = 0
#endif
#ifndef UNCAPPED_RENEWAL
    :: revocation[key] == AWAITED && issue_time[key] + SESSION_LEASE < lease_end ->
       lease_end = issue_time[key] + SESSION_LEASE
#endif
    :: else
    fi
  }
  session_lease_end = (lease_end > session_lease_end -> lease_end : session_lease_end);
  client_expiry = session_lease_end;
  lease_end = 0; key = 0
}

/* One process for each key. Each step can take any time. */
proctype Client(byte own_key) {
  byte key, lease_end;
end_idle:
  do
  :: d_step { renew_session_lease() }
  :: d_step {  /* A read. No lease covers a pending key. */
       revocation[own_key] == NONE && !IS_ANY_PENDING(COVERED(own_key)) ->
       has_lease[own_key] = true; was_granted[own_key] = true;
       is_cached[own_key] = true; cache[own_key] = applied & COVERED(own_key)
     }
  :: d_step { revocation[own_key] != NONE -> is_cached[own_key] = false; cache[own_key] = 0 }
  :: d_step { revocation[own_key] != NONE && !is_cached[own_key] -> revocation[own_key] = NONE; issue_time[own_key] = 0 }
  :: d_step {
       is_cached[own_key] && now < client_expiry ->
       assert((returned & COVERED(own_key) & ~cache[own_key]) == 0);
       returned = returned | cache[own_key]
     }
  od
}

proctype Clock() {
  byte key;
end_idle:
  do
  :: d_step {
       now < MAX_TIME -> now++;
       for (key : 0 .. 2) {
         if
         :: IS_AWAITED(key) && session_lease_end <= now -> revocation[key] = RELEASED
         :: else
         fi;
         assert(!IS_AWAITED(key) || now < issue_time[key] + SESSION_LEASE)
       }
       key = 0
     }
  od
}

init {
  atomic { run Change(0); run Change(1); run List(); run Client(0); run Client(1); run Client(DIRECTORY); run Clock() }
}
