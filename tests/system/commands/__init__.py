"""The commands do what the manual says."""
