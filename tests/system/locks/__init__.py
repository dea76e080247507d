"""A file lock excludes holders on all mounts (D3)."""
