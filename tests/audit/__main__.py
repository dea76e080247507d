import argparse, time
from pathlib import Path
from audit import recorder

p = argparse.ArgumentParser()
p.add_argument("command")
p.add_argument("--mount", action="append", type=Path)
p.add_argument("--firn", type=Path)
p.add_argument("--history", type=Path)
p.add_argument("--duration", type=float)
p.add_argument("--profile", default="races")
p.add_argument("--seed", type=int, default=1)
a = p.parse_args()
t = recorder.Target(a.mount, a.firn.resolve(), a.history)
if a.command == "record":
    with recorder.run_workloads(t, a.profile, a.seed):
        time.sleep(a.duration)
elif a.command == "finish":
    recorder.record_final_state(t)
else:
    recorder.record_idle_status(t)
