"""What the ways of running a command share."""

import os
from collections.abc import Sequence

Owner = tuple[int, int]
"""A user and a group, by number."""


def in_tree(command: Sequence[str], shell: bool, executable: str | None) -> list[str]:
    """Folds into a command the options of `subprocess.run` that would otherwise apply to `tine`."""
    words = [command] if isinstance(command, str | bytes | os.PathLike) else list(command)
    if shell:
        words = ["/bin/sh", "-c", *words]
    if executable is not None:
        words = [executable, *words[1:]]
    return [os.fsdecode(word) for word in words]
