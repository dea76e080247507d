"""Nodes and disks are added, drained and replaced under load."""
