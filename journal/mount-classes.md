# Dividing `FileHandlers` and `PageCache`

Each was one class over four files, so any function could change any of about 50 fields for each file, and no state was asserted.

| Was | Is |
| --- | --- |
| `FileHandlers` | `OpenHandlers`, `ReadHandlers` and `WriteHandlers` serve requests. `AppendDetector`, `WriteCallTracker` and `WriteLimiter` each follow one aspect of a writing call. They share the `OpenFileTable` |
| `PageCache` | `CachedFileTable` holds the state. `Resizer` lowers sizes, `SizeUpdater` raises them, `ReplyPreparer` adjusts replies, `ContentInvalidator` passes on other mounts' changes, and `WriteTracker` and `WritebackTracker` follow writes. `PageCache` only owns them |

The dependencies have no cycle. The function bodies stayed, so that the move could change no answer. Four flags of `CachedFile` became two explicit states, and its handle counts are asserted.

- **Not asserted:** `min_size <= max_size`. A reply for a closed file lowers `max_size` after a suspension, no proof was found that `min_size` cannot have risen meanwhile, and a wrong assertion ends the mount.
- **Cost:** about 490 more lines, in headers and constructors. The parts of `PageCache` still share the fields of `CachedFile`.
- **The branches for libfuse 3.14 stay.** Without micromamba or conda, `scripts/build` uses Debian 12's version, so dropping them would leave those users without a build.
