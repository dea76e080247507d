"""One fault causes no error, and redundancy returns without an operator (A2 to A4)."""
