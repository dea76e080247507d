/* A client subscribes to a directory at any time, while it adds one name itself and another client adds a second. The
 * shard announces a name when it proposes the entry, and not again when it applies it.
 *
 * Checked: the subscriber never reports a name as absent after the call that added it has returned.
 *
 * Variants that must fail:
 *   NO_INCOMING_NAMES       The names at the start omit those of entries that are proposed but not applied.
 *   NO_ANNOUNCEMENT_WAIT    A change returns before its announcement is acknowledged.
 *   EXEMPT_EARLIER_REQUEST  The shard does not announce the subscriber's own request that is older than the subscription.
 *   REPLACE_ON_START        The client replaces its names by those of the response, which an announcement can overtake. */

#define OWN_NAME 1
#define OTHER_NAME 2

/* Sets of names. */
byte proposed, applied, announced, returned;
bool is_subscribed;

/* The client. */
bool is_recording, is_valid;
byte known;

proctype AddName(byte name) {
  bool is_recorded;
  atomic {  /* The request is sent. */
    is_recorded = name == OWN_NAME && is_recording;
    known = known | (is_recorded -> name : 0)
  }
  atomic {
    proposed = proposed | name;
#ifdef EXEMPT_EARLIER_REQUEST
    is_recorded = name == OWN_NAME;
#endif
    announced = announced | (is_subscribed && !is_recorded -> name : 0)
  }
  applied = applied | name;
#ifndef NO_ANNOUNCEMENT_WAIT
  (announced & name) == 0;
#endif
  returned = returned | name
}

proctype Subscribe() {
  byte names;
  is_recording = true;
  atomic {
    is_subscribed = true;
#ifdef NO_INCOMING_NAMES
    names = applied
#else
    names = proposed
#endif
  }
  atomic {
#ifdef REPLACE_ON_START
    known = 0;
#endif
    known = known | names; is_valid = true
  }
}

proctype HandleAnnouncements() {
  byte received;
end_idle:
  do
  :: atomic { announced != 0 -> received = announced; known = known | received }
     announced = announced & ~received
  od
}

proctype LookUp() {
end_idle:
  atomic { is_valid -> assert((returned & ~known) == 0) }
}

init {
  atomic { run AddName(OWN_NAME); run AddName(OTHER_NAME); run Subscribe(); run HandleAnnouncements(); run LookUp() }
}
