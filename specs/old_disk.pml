/* Three Raft replicas, which restart at any time. One of them may return with an old or empty disk.
 *
 * A restarted replica counts toward no quorum until it has copied the log of a leader that both other replicas have
 * confirmed since the restart. Otherwise an election needs all three, and the most complete log wins. The leader
 * of term T appends one entry, so a log is a set of terms, and the more complete log is the larger number.
 *
 * Checked: a term has at most one leader, and a leader has every entry that an earlier term committed.
 *
 * Variants that must fail:
 *   NO_CATCH_UP        A restarted replica votes at once, as in plain Raft.
 *   UNCONFIRMED_LEADER It catches up from any replica that believes itself the leader. */

#define MAX_TERM 3
#define MAX_RESTART_COUNT 3
#define ENTRY(term) (1 << (term))
#ifdef UNCONFIRMED_LEADER
#define IS_CONFIRMED_BY(other) true
#else
#define IS_CONFIRMED_BY(other) (is_current[other] && term[other] == term[self])
#endif

mtype = { FOLLOWER, CANDIDATE, ELECTED, LEADER };

byte term[3], log[3];  /* Durable. Raising the term is also the vote in it. */
mtype role[3] = FOLLOWER;
bool is_current[3] = true;
bool has_acknowledgement[3];  /* It may come from a replica that has since restarted. */

byte image_term, image_log;  /* An earlier state of replica 0's disk. */
bool has_rolled_back;
byte restart_count;

byte led_terms;
byte committed_entries;  /* In their own terms. Each stands for the log that precedes it too. */

inline follow(replica, new_term) {
  term[replica] = new_term; role[replica] = FOLLOWER; has_acknowledgement[replica] = false
}

inline lead() {
  assert((led_terms & ENTRY(term[self])) == 0);
  assert((committed_entries & (ENTRY(term[self]) - 1) & ~log[self]) == 0);
  led_terms = led_terms | ENTRY(term[self]);
  log[self] = log[self] | ENTRY(term[self]);
  role[self] = LEADER
}

inline interact(peer) {
  if
  :: role[self] == CANDIDATE && is_current[peer] && term[peer] < term[self] && log[peer] <= log[self] ->
     follow(peer, term[self]); role[self] = ELECTED
  :: role[self] == LEADER && is_current[peer] && term[peer] <= term[self] ->
     assert((committed_entries & log[peer] & ~log[self]) == 0);
     follow(peer, term[self]); log[peer] = log[self]; has_acknowledgement[self] = true
  :: role[self] == LEADER && !is_current[peer] && term[peer] <= term[self] && IS_CONFIRMED_BY(3 - self - peer) ->
     follow(peer, term[self]); log[peer] = log[self]; is_current[peer] = true
  :: term[peer] > term[self] -> follow(self, term[peer])
  fi
}

proctype Replica(byte self) {
  byte first_peer = (self + 1) % 3, second_peer = (self + 2) % 3;
end_running:
  do
  :: atomic { interact(first_peer) }
  :: atomic { interact(second_peer) }
  :: atomic {
       is_current[self] && role[self] != LEADER && term[self] < MAX_TERM ->
       term[self]++; role[self] = CANDIDATE
     }
  :: atomic { role[self] == ELECTED -> lead() }
  :: atomic {
       role[self] == LEADER && has_acknowledgement[self] -> committed_entries = committed_entries | ENTRY(term[self])
     }
  :: atomic {  /* An election with all voters present. */
       term[self] < MAX_TERM && term[first_peer] <= term[self] && term[second_peer] <= term[self] &&
       log[first_peer] <= log[self] && log[second_peer] <= log[self] ->
       follow(self, term[self] + 1); follow(first_peer, term[self]); follow(second_peer, term[self]);
       lead();
       log[first_peer] = log[self]; log[second_peer] = log[self];
       is_current[0] = true; is_current[1] = true; is_current[2] = true
     }
  :: atomic { self == 0 && !has_rolled_back -> image_term = term[0]; image_log = log[0] }
  :: atomic {
       restart_count < MAX_RESTART_COUNT -> restart_count++;
       follow(self, term[self]);
#ifndef NO_CATCH_UP
       is_current[self] = false;
#endif
       if
       :: self == 0 && !has_rolled_back ->
          has_rolled_back = true; term[0] = image_term; log[0] = image_log; image_term = 0; image_log = 0
       :: skip
       fi
     }
  od
}

init { atomic { run Replica(0); run Replica(1); run Replica(2) } }
