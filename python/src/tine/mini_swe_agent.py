"""An environment for mini-swe-agent: each episode works in a sandbox, on a fork of its own."""

import contextlib
import platform
import subprocess
import weakref
from dataclasses import asdict, dataclass, field
from typing import Any

from ._client import Client

_DONE = "COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT"  # the framework's prompts tell the model to print this first
_MAX_ARGUMENT = 128 << 10  # Linux's


@dataclass(frozen=True, kw_only=True)
class Config:
    """The keys of the framework's `environment` section."""

    parent: str = "main"
    ttl: float = 3600  # after the last command
    labels: dict[str, str] = field(default_factory=dict)
    real_databases: bool | None = None
    read_only: list[str] = field(default_factory=list)
    cwd: str = ""
    env: dict[str, str] = field(default_factory=dict)
    timeout: float = 30


class Environment:
    """`branch` is the episode's fork. It outlasts `cleanup` by its time to live, so that it can be scored and merged."""

    def __init__(self, *, client: Client | None = None, **config: Any) -> None:
        self.config = c = Config(**config)
        client = client or Client()
        with contextlib.ExitStack() as failed:
            self.branch = failed.enter_context(client._fork_for(c.parent, c.ttl, labels=c.labels, real_databases=c.real_databases))
            held = contextlib.ExitStack()
            self._sandbox = held.enter_context(self.branch.sandbox(read_only=c.read_only))
            self._close = weakref.finalize(self, held.close)  # the framework's runners only drop an environment
            failed.pop_all()

    def execute(self, action: dict[str, Any], cwd: str = "", *, timeout: float | None = None) -> dict[str, Any]:
        """Runs the action's command in bash. The model is told of a timeout or a command that cannot be passed, while a failure of Tine's is raised."""
        timeout = timeout or self.config.timeout
        self._keep(timeout)
        try:
            return self._execute(action.get("command", "").encode(errors="replace"), cwd, timeout)
        finally:
            self._keep(0)

    def _keep(self, longer: float) -> None:
        if self.config.ttl:
            self.branch._client._keep(self.branch.name, self.config.ttl + longer)

    def _execute(self, command: bytes, cwd: str, timeout: float) -> dict[str, Any]:
        if b"\0" in command or len(command) >= _MAX_ARGUMENT:
            return {"output": "", "returncode": -1, "exception_info": f"A command must have under {_MAX_ARGUMENT} bytes, and no NUL."}
        try:
            done = self._sandbox.run(
                ["bash", "-c", command.decode()],
                cwd=cwd or self.config.cwd,
                env=self.config.env,
                timeout=timeout,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
        except subprocess.TimeoutExpired as late:
            said = (late.output or b"").decode(errors="replace")
            return {"output": said, "returncode": -1, "exception_info": f"The command was killed after {late.timeout:g} seconds."}
        said = done.stdout.decode(errors="replace")
        first, _, rest = said.lstrip().partition("\n")
        if done.returncode == 0 and first.strip() == _DONE:
            from minisweagent.exceptions import Submitted  # nothing else here needs the framework

            raise Submitted({"role": "exit", "content": rest, "extra": {"exit_status": "Submitted", "submission": rest}})
        return {"output": said, "returncode": done.returncode, "exception_info": ""}

    def get_template_vars(self, **more: Any) -> dict[str, Any]:
        """What the framework's prompts may name."""
        return asdict(self.config) | platform.uname()._asdict() | more

    def serialize(self) -> dict[str, Any]:
        """What a saved trajectory says of its environment."""
        config = {"environment": asdict(self.config), "environment_type": f"{__name__}.Environment"}
        return {"info": {"branch": self.branch.name, "config": config}}

    def cleanup(self) -> None:
        """Ends the sandbox, and so acknowledges all that it has written."""
        self._close()
