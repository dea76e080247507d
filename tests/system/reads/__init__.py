"""A read or stat sees every write that returned before it (D1)."""
