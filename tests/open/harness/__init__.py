"""What the scripts of the open bugs share. See docs/dev/testing.md."""
