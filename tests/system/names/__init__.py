"""Calls on names are linearizable and survive (N1, N2)."""
