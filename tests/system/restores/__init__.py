"""A restore blocks no call on names, ends, and is counted once (H2 to H4)."""
