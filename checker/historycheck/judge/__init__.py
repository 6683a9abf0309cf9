"""Decides from a history alone whether every promise held. docs/promises.md lists the names of the findings."""
