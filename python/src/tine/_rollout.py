"""A fork for a container that somebody else runs."""

import contextlib
import logging
import os
import shlex
import threading
from collections.abc import Iterable, Mapping, Sequence
from pathlib import PurePosixPath
from typing import NamedTuple, Self

from ._client import Branch, Client, Duration, _seconds
from ._command import Owner
from ._errors import Discarded, NotFound, TineError
from ._sandbox import HOME, git_hook

_PROGRAM = "/.tine/tine"  # some providers show a read-only /opt
_NO_BRIDGE = 125  # as container runtimes exit for a failure of their own


class Bind(NamedTuple):
    """A path of this machine's, and where the container must see it."""

    source: str
    target: str
    read_only: bool


class Rollout:
    """A fork of `parent`, ready for a container. Give that the `binds` and a network of its own, and pass each command through `argv` or `script`.

    The tree appears at `workdir`, and belongs to `owner`, by default this user. The container's localhost:5432 takes any login, and the names in
    `databases` mean the branch's first database. The fork and its snapshots live until `close`, or for `ttl` after this process has died.
    """

    def __init__(
        self,
        client: Client,
        parent: str = "main",
        *,
        workdir: str = "/workspace",
        databases: Iterable[str] = (),
        owner: Owner | None = None,
        ttl: Duration = 600,
        labels: Mapping[str, str] | None = None,
        real_databases: bool | None = None,
    ) -> None:
        self._ttl = _seconds(ttl) or 0
        if self._ttl <= 0:
            raise ValueError("ttl must be above zero")
        if not PurePosixPath(workdir).is_absolute() or PurePosixPath(_PROGRAM).is_relative_to(workdir) or HOME.is_relative_to(workdir):
            raise ValueError(f"workdir is {workdir!r}; give an absolute path that is not above {HOME} or {_PROGRAM}")
        if isinstance(databases, str):
            raise TypeError("databases is a string; give a list of names")
        self._bridge = [_PROGRAM, "bridge", "--detach", "--any-login", *(f"--database={name}" for name in databases)]
        self._snapshots: list[Branch] = []
        self._ended = threading.Event()
        with contextlib.ExitStack() as failed:
            self.branch = failed.enter_context(client._fork_for(parent, ttl, labels=dict(labels or {}), real_databases=real_databases))
            self._open = contextlib.ExitStack()
            sandbox = self._open.enter_context(self.branch.sandbox(owner=owner or (os.geteuid(), os.getegid())))
            failed.pop_all()
        self.workdir = workdir
        self.binds = (
            Bind(str(sandbox.directory), str(HOME), read_only=True),
            Bind(str(sandbox.directory / "tree"), workdir, read_only=False),
            Bind(sandbox._program, _PROGRAM, read_only=True),
        )
        self.env: Mapping[str, str] = git_hook(_PROGRAM)
        """Variables for the container that make git quick. None is secret."""
        threading.Thread(target=self._renew, name=f"tine-renew-{self.branch.name}", daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def argv(self, command: Sequence[str]) -> list[str]:
        """The words that run a command inside, with the branch's variables. They first start the bridge, unless it is running."""
        if isinstance(command, str):
            raise TypeError("the command is a string; give a list of words, or call script")
        return [*self._bridge, "--", *command]

    def script(self, text: str) -> str:
        """The same for a text that a POSIX shell inside will run. Its lines keep their numbers."""
        return f'eval "$({shlex.join(self._bridge)} || echo exit {_NO_BRIDGE})"; {text}'

    def snapshot(self) -> Branch:
        """A checkpoint of rows, tree and objects. It has none of the container's other files, or its processes."""
        made = self.branch._client._fork_for(self.branch.name, self._ttl, snapshot=True)
        self._snapshots.append(made)
        return made

    def reset(self, to: Branch) -> None:
        """Steps back to a snapshot. The container goes on running."""
        self.branch.reset(to)

    def close(self, *, keep: bool = False) -> None:
        """Call it once the container has ended. With `keep`, the fork lives for its `ttl` more, to be scored or merged."""
        if self._ended.is_set():
            return
        self._ended.set()
        with contextlib.ExitStack() as last:
            last.callback(self._keep if keep else Branch.discard, self.branch)
            for snapshot in self._snapshots:
                last.callback(snapshot.discard)
            self._open.close()

    def _keep(self, branch: Branch) -> None:
        branch._client._keep(branch.name, self._ttl)

    def _renew(self) -> None:
        while not self._ended.wait(self._period()):
            for branch in [self.branch, *self._snapshots]:
                try:
                    self._keep(branch)
                except (NotFound, Discarded):
                    if branch is not self.branch:
                        self._snapshots.remove(branch)
                except TineError as error:
                    logging.getLogger("tine").warning("cannot renew %s, and will try again: %s", branch.name, error)

    def _period(self) -> float:
        """A token may have shortened the time to live."""
        info = self.branch.info
        return (min(self._ttl, (info.expires - info.created).total_seconds()) if info.expires else self._ttl) / 4
