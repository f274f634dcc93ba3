"""Starts a fake store and qcommit nodes as separate processes. Run the scripts from the project's root."""
