# The event loop

2027-01-07. A 32-core VM that other builds shared (load average 7 to 9). Figures are single runs of
`build/bin/runtime_bench` unless a range is given, and moved by up to 2x when the load rose.

**The problem.** A commit crosses about ten thread boundaries: kernel to mount, mount to leader, leader to followers and
to the log threads, and back. Waking a sleeping thread costs about 30 us here, more than the work at any of these steps.
Every call also starts and cancels a timer.

## epoll directly, not Boost.Asio

| | Asio 1.81 | `SystemLoop` |
| --- | --- | --- |
| Post on the same thread, batches of 100 | 0.050 us | 0.018-0.021 us |
| Start and cancel the earliest timer | 0.94 us | 0.033-0.041 us |

Posting would have been fine. The timer is not, and the loop also needs `CLOCK_BOOTTIME`, an idle hook and control over
when it sleeps, so Asio would have contributed only the `epoll_wait` call. Timers are a binary heap with stored
positions. The `timerfd` is set only before sleeping and only to an earlier time; a stale alarm costs one spurious
wakeup.

I/O is dispatched before timers. After `SIGSTOP` and `SIGCONT`, an answer that arrived meanwhile then beats its timeout.

## Polling before sleeping

| p50 / p99 | No polling | Polling for 200 us |
| --- | --- | --- |
| Post to another loop and back | 59 / 103 us | 3.4 / 25 us |
| TLS echo of 100 bytes, one in flight | 81 / 143 us | 27 / 85 us |
| The same on 2 cores with 2 spinning processes (3 runs) | 23-29 / 72-143 us | 24-29 / 79-111 us |

Two rules limit the cost.

- **A thread polls only while its average wait is under 800 us.** The first idea was a credit that a short wait raises
  and a long one lowers. On paper it fails both ways: at a low request rate it sleeps through the short wait and polls
  through the long one, and heartbeats keep an idle cluster polling. The average bounds the waste and ignores heartbeats.
- **It yields while it polls, and stops polling for up to a second if a yield takes over 250 us.** On a shared core a
  woken thread preempts its neighbour and a polling one does not. The third row shows that polling then does no harm;
  p99.9 was about 6 ms either way.

The price is CPU time: above roughly 1,250 events a second a thread polls after each one, and from 5,000 it occupies its
core. `FIRN_POLL_MICROSECONDS=0` turns it off.

Later the duration rose to 1 ms, and one slow yield no longer suspends polling: `request-path.md`.

## Lanes are now reactors

2027-01-08. "Lane" was a metaphor. "Event loop" is already the name of one of its members, and "worker" that of the blocking pools' threads.
A reactor is the usual term for a thread with its own event loop and I/O. Earlier entries of this journal keep the old word.
