"""Stored data opens whole, and an upgrade ends no job."""
