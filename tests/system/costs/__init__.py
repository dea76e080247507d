"""Calls cost a bounded number of requests, also with thousands of clients."""
