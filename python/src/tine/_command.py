"""What the ways of running a command share."""

import os
import shutil
import sysconfig
from collections.abc import Sequence

Owner = tuple[int, int]
"""A user and a group, by number."""


def find_program(name: str) -> str | None:
    """On PATH, or else where pip has put it, as in a virtualenv that is not activated."""
    return shutil.which(name, path=os.pathsep.join([*os.get_exec_path(), sysconfig.get_path("scripts")]))


def in_tree(command: Sequence[str], shell: bool, executable: str | None) -> list[str]:
    """Folds into a command the options of `subprocess.run` that would otherwise apply to `tine`."""
    words = [command] if isinstance(command, str | bytes | os.PathLike) else list(command)
    if shell:
        words = ["/bin/sh", "-c", *words]
    if executable is not None:
        words = [executable, *words[1:]]
    return [os.fsdecode(word) for word in words]
