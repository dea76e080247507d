/* A restore races unlink, rename and truncate: the kernel's locks on one mount, the coordinator, and two movers that
 * may stall, die, or repeat their completion. Each atomic block on the server is one log entry.
 *
 * Checked: no deadlock; every namespace call returns even if the archive never answers; a restore ends exactly
 * once, on the file's current identity or cancelled; no temporary file remains.
 *
 * Variants that must fail:
 *   LAYOUT_LOCK         As in Lustre, a restore holds the layout lock, an unlink takes the parent's lock and then the
 *                       layout lock, and the mover creates its temporary file through the namespace.
 *   DEFERRED_PAGE_READ  The reader waits with a page lock held.
 *   NO_ATTEMPT_CHECK    Complete does not compare the attempt.
 *   NO_CANCEL           The last unlink leaves the action running. */

#define MAX_ATTEMPT 3
#define RELEASED_FILE 1
#define OTHER_FILE 2
#define IS_LINKED (entry[0] == RELEASED_FILE || entry[1] == RELEASED_FILE)

mtype = { NO_ACTION, QUEUED, RUNNING };

/* The shard. */
byte entry[2];
bool is_resident;
mtype action = NO_ACTION;
byte attempt;
bool has_temporary_file[MAX_ATTEMPT + 1];
bool is_filled[MAX_ATTEMPT + 1];
byte requested_count, swapped_count, cancelled_count;

/* The kernel's locks, and the server's locks of the LAYOUT_LOCK variant. */
bool directory_lock, inode_lock, page_lock;
bool parent_lock, layout_lock;

bool is_archive_frozen;

#define acquire(lock) atomic { !lock -> lock = true }

inline cancel_if_unlinked() {
#ifndef NO_CANCEL
  if
  :: !IS_LINKED && action != NO_ACTION ->
     action = NO_ACTION; has_temporary_file[attempt] = false; cancelled_count++
  :: else
  fi
#else
  skip
#endif
}

proctype Reader() {
#ifdef DEFERRED_PAGE_READ
  acquire(page_lock);
#endif
#ifdef LAYOUT_LOCK
  acquire(layout_lock);
#endif
  atomic {
    if
    :: IS_LINKED && !is_resident && action == NO_ACTION -> action = QUEUED; requested_count++
    :: else -> layout_lock = false
    fi
  }
  if
  :: is_archive_frozen -> end_waiting_for_archive: action == NO_ACTION
  :: else -> action == NO_ACTION
  fi;
  assert(is_resident || !IS_LINKED);  /* Data, or ESTALE. */
  page_lock = false
}

proctype NamespaceCall() {
  bit source;
  if :: source = 0 :: source = 1 fi;
  if
  :: acquire(inode_lock);  /* truncate: drops the file's pages. */
     !page_lock;
     inode_lock = false
  :: acquire(directory_lock);
     acquire(inode_lock);
#ifdef LAYOUT_LOCK
     acquire(parent_lock);
     acquire(layout_lock);
#endif
     atomic {
       if
       :: entry[source] = 0                                                        /* unlink */
       :: entry[source] != 0 -> entry[1 - source] = entry[source]; entry[source] = 0  /* rename */
       fi;
       cancel_if_unlinked();
       parent_lock = false; layout_lock = false
     }
     inode_lock = false;
     directory_lock = false
  fi
}

inline complete(claimed) {
  atomic {
    if
#ifdef NO_ATTEMPT_CHECK
    :: action == RUNNING ->
#else
    :: action == RUNNING && attempt == claimed ->
#endif
       assert(IS_LINKED && !is_resident && has_temporary_file[claimed] && is_filled[claimed]);
       is_resident = true; has_temporary_file[claimed] = false; action = NO_ACTION; swapped_count++;
       layout_lock = false
    :: else
    fi
  }
}

proctype Mover() {
  byte claimed;
end_idle:
  do
  :: atomic { action == QUEUED -> attempt++; claimed = attempt; action = RUNNING; has_temporary_file[claimed] = true }
#ifdef LAYOUT_LOCK
     acquire(parent_lock);
     parent_lock = false;
#endif
end_reading_archive:
     !is_archive_frozen;
     if
     :: claimed < MAX_ATTEMPT  /* Killed and restarted. */
     :: is_filled[claimed] = true;
        complete(claimed);
        complete(claimed)  /* A retry after a lost response. */
     fi;
     claimed = 0
  od
}

/* A claim can expire at any time, also while its mover is only slow. */
proctype ClaimExpiry() {
end_idle:
  do
  :: atomic { action == RUNNING && attempt < MAX_ATTEMPT -> action = QUEUED; has_temporary_file[attempt] = false }
  od
}

init {
  atomic {
    entry[0] = RELEASED_FILE;
    entry[1] = OTHER_FILE;
#ifndef LAYOUT_LOCK
    if :: is_archive_frozen = true :: skip fi;
#endif
    run Reader(); run Reader(); run NamespaceCall(); run NamespaceCall(); run Mover(); run Mover(); run ClaimExpiry()
  }
  timeout;
  if
  :: action == NO_ACTION ->
     assert(requested_count == swapped_count + cancelled_count && swapped_count <= 1);
     assert(!has_temporary_file[1] && !has_temporary_file[2] && !has_temporary_file[3])
  :: else
  fi
}
