"""Records what clients send and get back while processes fail, and checks the record. See docs/design/testing.md."""
