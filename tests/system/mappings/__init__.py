"""Shared mappings are coherent, and their stores are kept (D1)."""
