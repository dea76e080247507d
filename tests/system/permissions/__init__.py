"""Users get only what the mode bits and ACLs allow (S1)."""
