"""A branch for an untrusted command: `tine sandbox` outside, and bubblewrap around the command."""

import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import Any

from ._command import Owner, in_tree
from ._errors import TineError
from ._process import Bubblewrap, run

HOME = PurePosixPath("/run/tine")
_PROGRAM = "/opt/tine/tine"
_ENV_FILE = "/tine.env"

# All of the machine that a command sees by default. The rest of /etc may hold secrets.
_SYSTEM = (
    *("/usr", "/bin", "/sbin", "/lib", "/lib64"),
    *("/etc/alternatives", "/etc/group", "/etc/hosts", "/etc/ld.so.cache", "/etc/localtime", "/etc/nsswitch.conf", "/etc/passwd"),
)
_VARIABLES = {"PATH": "/opt/tine:/usr/local/bin:/usr/bin:/bin", "HOME": "/tmp", "LANG": "C.UTF-8"}


def git_hook(program: str) -> dict[str, str]:
    """The variables by which git asks a local mount what has changed."""
    return {"GIT_CONFIG_COUNT": "1", "GIT_CONFIG_KEY_0": "core.fsmonitor", "GIT_CONFIG_VALUE_0": f"{program} fsmonitor"}


@dataclass(frozen=True)
class Sandbox:
    """`directory` has a branch's tree, doors and credentials. Use `run`, or bind it into a container of your own at /run/tine."""

    directory: Path
    _program: str
    _owner: Owner | None
    _shared: bool
    _read_only: tuple[str, ...]

    def run(self, command: Sequence[str], *, env: Mapping[str, str] | None = None, **options: Any) -> "subprocess.CompletedProcess[Any]":
        """Runs a command in the tree, under bubblewrap, with no network, no privileges and none of this process's variables.

        `env` adds variables, and `options` are those of `subprocess.run`. All that the command starts ends with it.
        """
        return run(Bubblewrap, **self._invocation(command, env, **options))

    def _invocation(self, command: Sequence[str], env: Mapping[str, str] | None, **options: Any) -> dict[str, Any]:
        command = in_tree(command, options.pop("shell", False), options.pop("executable", None))
        words = ["bwrap", "--die-with-parent", "--new-session", *(f"--unshare-{kind}" for kind in ("ipc", "pid", "net", "uts", "cgroup"))]
        words += ["--proc", "/proc", "--dev", "/dev", "--chmod", "1777", "/dev/shm", "--perms", "1777", "--tmpfs", "/tmp"]
        shown = [*(("--ro-bind-try", path, path) for path in _SYSTEM), *(("--ro-bind", path, path) for path in self._read_only)]
        for how, source, place in [*shown, ("--ro-bind", self._program, _PROGRAM), ("--ro-bind", str(self.directory), str(HOME))]:
            words += ["--dir", os.path.dirname(place), how, source, place]
        words += ["--bind", str(self.directory / "tree"), str(HOME / "tree")]
        words += ["--chdir", str(HOME / "tree" / os.fsdecode(options.pop("cwd", None) or "")), "--"]
        if self._owner:  # root sets all this up, since the owner may be unable to reach the program
            words += ["/usr/bin/setpriv", f"--reuid={self._owner[0]}", f"--regid={self._owner[1]}", "--clear-groups"]
            words += ["--inh-caps=-all", "--bounding-set=-all", "--"]
        # The bridge sets the variables, or LD_PRELOAD would act on what runs outside. In an argument, they would show in ps.
        variables = {**_VARIABLES, **({} if self._shared else git_hook(_PROGRAM)), **(env or {})}
        if any(not name or "=" in name or "\0" in f"{name}{value}" for name, value in variables.items()):
            raise ValueError("a variable needs a name without '=', and cannot hold a zero byte")
        options["shown"] = (_ENV_FILE, os.fsencode("".join(f"{name}={value}\0" for name, value in variables.items())))
        words += ["/usr/bin/env", "-i", _PROGRAM, "bridge", "--env-file", _ENV_FILE, "--"]
        if "input" not in options:
            options.setdefault("stdin", subprocess.DEVNULL)
        return options | {"args": [*words, *command], "env": {"PATH": os.pathsep.join(os.get_exec_path())}}


@contextlib.contextmanager
def prepared(program: str, admin: Mapping[str, str], branch: str, owner: Owner | None, shared: bool, *scope_flags: str) -> Iterator[Path]:
    """Keeps `tine sandbox` running in a temporary directory, until the block or this process ends."""
    flags = [*(["--shared"] if shared else []), *([f"--owner={owner[0]}:{owner[1]}"] if owner else [])]
    private = Path(tempfile.mkdtemp(prefix="tine-"))  # keeps the machine's other users out of the tree
    directory = private / "sandbox"
    with contextlib.ExitStack() as stack:
        stack.callback(private.rmdir)
        directory.mkdir()
        stack.callback(directory.rmdir)
        directory.chmod(0o755)
        command = [program, "sandbox", *flags, *scope_flags, branch, str(directory), "--", "/bin/sh", "-c", "echo; read -r _ || true"]
        pipe, log = subprocess.PIPE, stack.enter_context(tempfile.TemporaryFile("w+"))
        process = subprocess.Popen(command, env=os.environ | admin, stdin=pipe, stdout=pipe, stderr=log, text=True, start_new_session=True)
        try:
            if process.stdout and process.stdout.readline():
                yield directory
        finally:
            process.communicate("\n")
            if process.returncode:
                log.seek(0)
                raise TineError(log.read().strip())
