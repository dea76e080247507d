"""An undelete gives the deleted content, and replaces no name (H7)."""
