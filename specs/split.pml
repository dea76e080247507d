/* The split of a directory, beside two clients that create one name, a client that caches its absence, and an rmdir.
 * The directory's own partition is on the higher of two shards, and the name's hash selects the hidden one. The leader
 * may fail before the decision, and then tries again. A client may have a layout from before the restore of a backup.
 *
 * Checked: no deadlock; the name is created once, and only in its owner; no cache shows it absent after its creation;
 * rmdir removes only an empty directory, and leaves no partition.
 *
 * Variants that must fail:
 *   FILTER_BEFORE_LOCK      The filter is built before the directory is locked.
 *   NO_OWNER_CHECK          A partition accepts any name.
 *   EARLY_PARTITIONS        The partitions are created before the cached absences are revoked.
 *   WAITING_PARTITIONS      The intent that creates a partition waits for another.
 *   RMDIR_OF_OWN_PARTITION  rmdir checks only the directory's own partition. */

#define HIDDEN 0
#define OWN 1
#define OWNER (is_split && !is_in_filter -> HIDDEN : OWN)

bool exists[2], has_name[2], has_intent[2];
bool is_split, is_in_filter;
bool has_cached_absence, is_revoking;
bool is_created;  /* A create has returned. */

inline revoke() { is_revoking = has_cached_absence }

proctype Split() {
  bool filter;
  byte attempt;
  for (attempt : 1 .. 2) {
    filter = has_name[OWN];
    atomic {
      !has_intent[OWN] ->
      if :: !exists[OWN] -> break :: else fi;
      has_intent[OWN] = true;
#ifndef FILTER_BEFORE_LOCK
      filter = has_name[OWN];
#endif
      revoke()
    }
#ifndef EARLY_PARTITIONS
    !is_revoking;
#endif
    if
    :: atomic { !has_intent[HIDDEN] -> has_intent[HIDDEN] = true }
       if
       :: atomic { is_split = true; is_in_filter = filter; has_intent[OWN] = false }  /* The decision. */
          atomic { exists[HIDDEN] = true; has_intent[HIDDEN] = false }
          break
       :: has_intent[OWN] = false; has_intent[HIDDEN] = false  /* A new leader finds no decision. */
       fi
#ifndef WAITING_PARTITIONS
    :: atomic { has_intent[HIDDEN] -> has_intent[OWN] = false }
#endif
    fi
  }
}

/* Leaves the partition of the name in `route`, or goes to `done` if the directory is gone. */
inline fetch_layout() {
  atomic { !has_intent[OWN] -> if :: exists[OWN] -> route = OWNER :: else -> goto done fi }
}

proctype Create(bit route) {
  do
  :: atomic {
       !has_intent[route] ->
       if
#ifdef NO_OWNER_CHECK
       :: exists[route] ->
#else
       :: exists[route] && route == OWNER ->
#endif
          if
          :: has_name[route] -> goto done  /* EEXIST */
          :: else -> has_name[route] = true; assert(!has_name[1 - route] && route == OWNER)
          fi;
          if :: route == OWN -> revoke() :: else fi;
          break
       :: else
       fi
     }
     fetch_layout()
  od;
  route == HIDDEN || !is_revoking;
  is_created = true;
done:
}

/* Takes its intents in ascending order. With a stale layout it locks a partition that does not exist. */
proctype RemoveDirectory(bool knows_split) {
  bit route;
  bool is_empty, is_refused;
  do
  :: is_empty = true; is_refused = false;
     if
     :: knows_split ->
        atomic { !has_intent[HIDDEN] -> has_intent[HIDDEN] = true; is_refused = !exists[HIDDEN]; is_empty = !has_name[HIDDEN] }
     :: else
     fi;
     atomic {
       !has_intent[OWN] ->
#ifndef RMDIR_OF_OWN_PARTITION
       is_refused = is_refused || knows_split != is_split;
#endif
       if
       :: !is_refused && is_empty && !has_name[OWN] -> assert(!has_name[HIDDEN]); exists[OWN] = false
       :: else
       fi
     }
     if
     :: knows_split -> atomic { exists[HIDDEN] = exists[HIDDEN] && exists[OWN]; has_intent[HIDDEN] = false }
     :: else
     fi;
     if :: !is_refused -> break :: else fi;
     fetch_layout();
     knows_split = is_split
  od;
  assert(exists[OWN] || !exists[HIDDEN]);
done:
}

proctype Lookup() {
  atomic { !has_intent[OWN] && !is_revoking -> has_cached_absence = exists[OWN] && OWNER == OWN && !has_name[OWN] }
end:
  do
  :: atomic { has_cached_absence && is_created -> assert(false) }
  :: atomic { is_revoking -> has_cached_absence = false; is_revoking = false }
  od
}

init {
  bool has_stale_layout;
  atomic {
    exists[OWN] = true;
    if :: has_stale_layout = true :: skip fi;
    run Split();
    run Create(OWN);
    run Create((has_stale_layout -> HIDDEN : OWN));
    run RemoveDirectory(has_stale_layout);
    run Lookup()
  }
}
