"""Programs give the same results as on a local disk."""
