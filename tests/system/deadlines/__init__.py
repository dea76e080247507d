"""Every call on names returns within 30 s (A1)."""
