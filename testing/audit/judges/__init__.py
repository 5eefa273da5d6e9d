"""Judges that hold a record against the promises."""
