"""Wrong metadata deletes nothing, and a backup gives the files back (H6, H8)."""
