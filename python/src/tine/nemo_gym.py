"""A sandbox provider for NeMo Gym. It wraps one of Gym's own, and gives each sandbox a fork."""

import dataclasses
import functools
from collections.abc import Mapping
from pathlib import Path, PurePosixPath
from typing import Any

from ._async import _acquire, _finish
from ._client import Client
from ._rollout import Rollout

# Gym's providers that give a sandbox a network of its own, and the option by which each takes binds.
_BINDS = {"docker": "volumes", "bwrap": "mounts"}
# The second lets no bind cover the directory that it calls the working one.
_SPARE = {"bwrap": "/.workdir"}


class Provider:
    """`provider` is the config of the one that runs the sandboxes, or that one itself. The other keys are those of `Rollout`.

    A spec's `provider_options["tine"]` overrides them. With `keep`, a fork outlives its sandbox by its time to live.
    """

    name = "tine"

    def __init__(self, provider: Any, *, client: Client | None = None, **options: Any) -> None:
        if isinstance(provider, Mapping):
            from nemo_gym.sandbox.providers import create_provider  # nothing else here needs the framework

            provider = create_provider(provider)
        if provider.name not in _BINDS:
            raise ValueError(f"Tine wraps the provider {' or '.join(_BINDS)}, and not {provider.name}")
        self._inner, self._client, self._options = provider, client or Client(), options
        self._live: dict[str, tuple[Rollout, bool]] = {}

    def rollout(self, sandbox_id: str) -> Rollout:
        """That of a running sandbox, to snapshot, reset, score or merge."""
        return self._live[sandbox_id][0]

    async def create(self, spec: Any) -> Any:
        theirs = dict(spec.provider_options)
        options = {"workdir": spec.workdir or "/workspace", **self._options, **theirs.pop("tine", {})}
        keep = options.pop("keep", False)
        rollout = await _acquire(functools.partial(Rollout, self._client, **options), Rollout.close)
        try:
            key = _BINDS[self._inner.name]
            given = theirs.get(key) or []
            binds = [f"{bind.source}:{bind.target}:{'ro' if bind.read_only else 'rw'}" for bind in rollout.binds]
            theirs[key] = [*binds, *([given] if isinstance(given, str | Mapping) else given)]
            env, workdir = {**rollout.env, **spec.env}, _SPARE.get(self._inner.name, rollout.workdir)
            handle = await self._inner.create(dataclasses.replace(spec, provider_options=theirs, env=env, workdir=workdir))
        except BaseException:
            await _finish(rollout.close)
            raise
        self._live[handle.sandbox_id] = rollout, keep
        return handle

    def _absolute(self, handle: Any, path: str | None) -> str:
        return str(PurePosixPath(self.rollout(handle.sandbox_id).workdir, path or ""))

    async def exec(self, handle: Any, command: str, *, cwd: str | None = None, **options: Any) -> Any:
        return await self._inner.exec(handle, self.rollout(handle.sandbox_id).script(command), cwd=self._absolute(handle, cwd), **options)

    async def upload_file(self, handle: Any, source_path: Path, target_path: str) -> None:
        await self._inner.upload_file(handle, source_path, self._absolute(handle, target_path))

    async def download_file(self, handle: Any, source_path: str, target_path: Path) -> None:
        await self._inner.download_file(handle, self._absolute(handle, source_path), target_path)

    async def status(self, handle: Any) -> Any:
        return await self._inner.status(handle)

    async def close(self, handle: Any) -> None:
        try:
            await self._inner.close(handle)
        finally:
            if live := self._live.pop(handle.sandbox_id, None):
                await _finish(lambda: live[0].close(keep=live[1]))

    async def aclose(self) -> None:
        await self._inner.aclose()
