"""Writes and appends are stored once, whole and in order (D1, D2)."""
