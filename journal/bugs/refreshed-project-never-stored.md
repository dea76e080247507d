# A link was checked against a project that its directory never had

**Found by** the simulator, with split directories.

**How it showed.** A link succeeded although the file's only directory became a project of its own during the call, and had had a third project before.

**Cause.** `RefreshProject` returned the ancestors' project after it had asked the directory to inherit that. A directory that has just become a project inherits nothing.

**Fix.** After such a request it reads the path again.

**Cost.** One more walk while a change of project is still spreading.

**Test.** The simulator's check for links across projects.
