"""Usage is exact, the policy keeps space free, and nothing leaks (Q1, G1 to G3)."""
