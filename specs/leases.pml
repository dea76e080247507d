/* Two mounts cache one name under leases and change it. A change commits first, revokes second, and delays only
 * replies. Each system call that reaches the daemon holds its mount's kernel lock on the directory.
 *
 * Checked: no deadlock although a lease of a live mount never expires; no call returns a version older than one that
 * an earlier call returned, also across a leader change and with a grant that a revocation overtakes.
 *
 * Variants that must fail:
 *   ACK_NEEDS_KERNEL_LOCK  The acknowledgement always waits for the kernel's invalidation.
 *   NO_SEQUENCE_CHECK      A mount accepts a grant that a revocation has overtaken.
 *   NO_READ_DELAY          Only the change's own reply waits for acknowledgements.
 *   NO_GRACE_PERIOD        A new leader answers before the mounts have dropped their leases. */

#define CALL_COUNT 2

/* The leader. */
byte version = 1;
bool has_lease[2];
byte sent_sequence[2], acknowledged_sequence[2];

/* The mounts. A cached version of 0 is none. */
byte daemon_cache[2], kernel_cache[2], received_sequence[2];
bool directory_lock[2];
bool is_paused[2];

byte newest_returned;

inline note_pending_revocations() { awaited[0] = sent_sequence[0]; awaited[1] = sent_sequence[1] }
#define ARE_ACKNOWLEDGED (acknowledged_sequence[0] >= awaited[0] && acknowledged_sequence[1] >= awaited[1])

inline note_returned(result) { newest_returned = (result > newest_returned -> result : newest_returned) }

inline delay_read() {
#ifdef NO_READ_DELAY
  skip
#else
  ARE_ACKNOWLEDGED
#endif
}

inline revoke(holder) {
  if
  :: has_lease[holder] -> has_lease[holder] = false; sent_sequence[holder]++
  :: else
  fi
}

proctype Application(bit mount) {
  byte call_index, oldest_allowed, result, awaited[2];
  for (call_index : 1 .. CALL_COUNT) {
    oldest_allowed = newest_returned;
    if
    :: atomic { kernel_cache[mount] != 0 -> result = kernel_cache[mount] }
    :: atomic { !directory_lock[mount] -> directory_lock[mount] = true }
       if
       :: atomic { daemon_cache[mount] != 0 -> result = daemon_cache[mount]; kernel_cache[mount] = result }
       :: atomic { result = version; has_lease[mount] = true; note_pending_revocations() }  /* Lookup */
          delay_read();
          atomic {
            if
#ifdef NO_SEQUENCE_CHECK
            :: true ->
#else
            :: received_sequence[mount] <= awaited[mount] ->
#endif
               daemon_cache[mount] = result; kernel_cache[mount] = result
            :: else
            fi
          }
       :: atomic { version++; result = version; revoke(0); revoke(1); note_pending_revocations() }  /* Mutate */
          ARE_ACKNOWLEDGED
       fi;
       directory_lock[mount] = false
    fi;
    atomic {
      assert(result >= oldest_allowed);
      note_returned(result);
      result = 0; oldest_allowed = 0; awaited[0] = 0; awaited[1] = 0
    }
  }
}

/* One lookup by a third client, which takes no lease. */
proctype UncachedReader() {
  byte result, awaited[2];
  atomic { result = version; note_pending_revocations() }
  delay_read();
  note_returned(result)
}

proctype RevocationHandler(bit mount) {
end_idle:
  do
  :: atomic {
       !is_paused[mount] && received_sequence[mount] < sent_sequence[mount] ->
       received_sequence[mount] = sent_sequence[mount]; daemon_cache[mount] = 0
     }
     atomic {
       if
       :: !directory_lock[mount]  /* The kernel's invalidation has returned. */
#ifndef ACK_NEEDS_KERNEL_LOCK
       :: true                    /* The kernel's cache time has passed. */
#endif
       fi;
       kernel_cache[mount] = 0
     }
     acknowledged_sequence[mount] = received_sequence[mount]
  :: atomic {  /* The lease expires on the mount's clock no later than on the leader's. */
       is_paused[mount] && acknowledged_sequence[mount] < sent_sequence[mount] ->
       daemon_cache[mount] = 0; kernel_cache[mount] = 0;
       received_sequence[mount] = sent_sequence[mount]; acknowledged_sequence[mount] = sent_sequence[mount]
     }
  od
}

/* The new leader knows no lease. Attaching to its term acts as the revocation of all of them. */
proctype LeaderChange() {
  atomic {
    has_lease[0] = false; has_lease[1] = false;
#ifndef NO_GRACE_PERIOD
    sent_sequence[0]++; sent_sequence[1]++
#endif
  }
}

init {
  atomic {
    if :: is_paused[1] = true :: skip fi;
    run Application(0); run Application(1); run UncachedReader();
    run RevocationHandler(0); run RevocationHandler(1); run LeaderChange()
  }
}
