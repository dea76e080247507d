# Backups from two hosts removed each other's pages

**Found by** an independent model-written test of the operator's tools.

**Symptom.** Two hosts wrote to one backup directory on a network file system. Both commands exited with 0 and printed the same number, and the restore refused that backup for its missing pages.
A backup also deleted foreign files below `DIRECTORY/pages/*/`, and accepted a directory in the file system that it backed up.

**Cause.** The lock was a `flock` on the directory, which FUSE and NFS keep within one host. The removal of unused pages took every file at that depth for a page.

**Fix.** The command also locks a regular file. Since such a lock can be lost, it checks that all its pages exist and lists the manifests again before it adds one, and lists them again before it removes pages.
It removes only files with the name of a page, and refuses a directory whose mount has the cluster's own id.

**Cost.** One `access` for each page. A script that wrote backups into the same cluster now fails.

**Tests.** `test_backup_on_fuse.py`. Its first test had used its own cluster's mount, and now uses another cluster's.
