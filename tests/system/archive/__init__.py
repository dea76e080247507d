"""Only verified copies allow a release, and only a durable unlink a purge (H1, H5)."""
