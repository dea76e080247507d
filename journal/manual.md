# The users' manual and the command reference

## Problem

The pages for users followed the branches of the code, and `docs/commands.md` repeated `--help` by hand.
Only that page described the JSON fields, and some commands had no example.

## The users' pages

They state the contract, task by task, in 4,600 words. The timers and rare cases moved unchanged to `mount-edge-cases.md`, and to
the ends of `undelete.md`, `staging.md`, `tree-queries.md` and `hsm-coordinator.md`.

Two parts could not shrink, because the guarantees refer to them: A3 allows only the errors of the table, and the mount's limits
are outside the fault model. Dropping a row would have promised more than the code does. The opposite mistake was made once: a link
from "nothing is promised" to the whole new page of differences would have withdrawn the promises on locks and appends. The
guarantees now name the excluded differences.

## The reference

| Option | Result |
| --- | --- |
| Nearly all of the help, with shared options described once | 7,600 words |
| The same without the examples, which `--help` and the manual pages keep | 6,600 words. Chosen |
| Only synopses | Not built. It might have met the aim of 3,000 words, but no page would say what an option or a JSON field means |

The generator parses `--help`, so the executable has no code for documents. A test compares the options that it finds with those of
the completion script, which comes from CLI11's own tables.

The committed page must not depend on the machine, and two things did. The default of `--meta-threads` showed an eighth of the
cores as a number. CLI11 orders the options after `Needs:` and `Excludes:` by address, so the generator drops them.
