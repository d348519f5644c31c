"""The asyncio client. Each call is the blocking client's, run on a thread."""

import asyncio
import builtins
import contextlib
import contextvars
import functools
import os
import queue
import ssl
import subprocess
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Generator, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Generic, ParamSpec, Self, TypeVar

from ._client import Branch, Client, Duration, Group, _mount_flags
from ._command import Owner
from ._connection import cancellation
from ._files import Entry, Files, TreePath
from ._process import Bubblewrap, Process, run
from ._queue import Landing, Queue
from ._sandbox import Sandbox
from ._types import BranchInfo, Choice, Diff, Exclusion, Json, LogEntry, Loss, MergeResult, Token
from ._usage import Order, Top, Usage

P = ParamSpec("P")
T = TypeVar("T")
Made = TypeVar("Made", "AsyncBranch", "AsyncGroup")


@functools.cache
def _threads(name: str = "tine") -> ThreadPoolExecutor:
    """Threads start only as calls overlap; asyncio's own pool would hold a group's commands to a few at a time."""
    return ThreadPoolExecutor(max_workers=4096, thread_name_prefix=name)


os.register_at_fork(after_in_child=_threads.cache_clear)  # a forked process has none of its parent's threads


async def _call(function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
    """Once this is cancelled, its thread sends nothing more."""
    context, cancelled = contextvars.Context(), threading.Event()
    context.run(cancellation.set, cancelled)
    try:
        return await asyncio.wrap_future(_threads().submit(lambda: context.run(function, *args, **kwargs)))
    finally:
        cancelled.set()


async def _finish(cleanup: Callable[[], object]) -> None:
    """As `_call`, but it goes on to its end whatever is cancelled."""
    await asyncio.shield(asyncio.wrap_future(_threads().submit(cleanup)))


async def _acquire(make: Callable[[], T], undo: Callable[[T], object]) -> T:
    """As `_call`, but what is made for a task that has been cancelled meanwhile is undone."""
    future = _threads().submit(make)
    try:
        return await asyncio.wrap_future(future)
    except asyncio.CancelledError:
        _threads().submit(lambda: undo(future.result()))
        raise


@contextlib.asynccontextmanager
async def _entered(manager: contextlib.AbstractContextManager[T]) -> AsyncIterator[T]:
    """Enters and leaves a blocking context on threads. It is left even if the task is cancelled."""
    stack = contextlib.ExitStack()
    value = await _acquire(lambda: stack.enter_context(manager), lambda _: stack.close())
    try:
        yield value
    finally:
        await _finish(stack.close)


async def _run(kind: type[Process], **options: Any) -> "subprocess.CompletedProcess[Any]":
    """A cancellation kills the process, as a timeout does, and returns once it is dead."""
    started: queue.SimpleQueue[Process | None] = queue.SimpleQueue()
    running = _threads().submit(run, kind, started.put, **options)
    running.add_done_callback(lambda _: started.put(None))

    def end() -> None:
        if process := started.get():
            process.end()

    try:
        return await asyncio.wrap_future(running)
    except asyncio.CancelledError:
        ending = asyncio.wrap_future(_threads("tine-end").submit(end))  # the commands may have all the other threads
        while not ending.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.shield(ending)
        raise


class AsyncSandbox:
    """As `Sandbox`."""

    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        self.directory = sandbox.directory

    async def run(
        self, command: Sequence[str], *, env: Mapping[str, str] | None = None, **options: Any
    ) -> "subprocess.CompletedProcess[Any]":
        return await _run(Bubblewrap, **self._sandbox._invocation(command, env, **options))


class Pending(Generic[Made]):
    """Branches about to be made: `await` it to keep them, or use `async with` to discard them after."""

    def __init__(self, making: Callable[[], Awaitable[Made]]) -> None:
        self._making: Callable[[], Awaitable[Made]] = making

    def __await__(self) -> Generator[Any, None, Made]:
        return self._making().__await__()

    async def __aenter__(self) -> Made:
        self._made: Made = await self
        return self._made

    async def __aexit__(self, *_: object) -> None:
        await self._made.discard()


def _fork(make: Callable[[], Group]) -> "Pending[AsyncGroup]":
    async def making() -> AsyncGroup:
        return AsyncGroup(await _acquire(make, Group.discard))

    return Pending(making)


class AsyncClient:
    """As `Client`."""

    def __init__(
        self,
        url: str | None = None,
        token: str | None = None,
        *,
        retry_for: float = 30,
        tls: ssl.SSLContext | None = None,
        program: str = "tine",
    ) -> None:
        self._client = Client(url, token, retry_for=retry_for, tls=tls, program=program)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._client.close()

    def fork(
        self,
        parent: str = "main",
        *,
        name: str | None = None,
        count: int = 1,
        ttl: Duration | None = None,
        labels: Mapping[str, str] | None = None,
        snapshot: bool = False,
        real_databases: bool | None = None,
        max_bytes: int | None = None,
    ) -> "Pending[AsyncGroup]":
        return _fork(
            lambda: self._client.fork(
                parent,
                name=name,
                count=count,
                ttl=ttl,
                labels=labels,
                snapshot=snapshot,
                real_databases=real_databases,
                max_bytes=max_bytes,
            )
        )

    async def branch(self, name: str, *, path: str | None = None, prefix: str | None = None, read_only: bool = False) -> "AsyncBranch":
        return AsyncBranch(await _call(self._client.branch, name, path=path, prefix=prefix, read_only=read_only))

    async def list(self, labels: Mapping[str, str] | None = None) -> builtins.list[BranchInfo]:
        return await _call(self._client.list, labels)

    async def renew(self, *names: str, ttl: Duration | None) -> None:
        await _call(self._client.renew, *names, ttl=ttl)

    async def discard(self, *names: str, descendants: bool = False) -> None:
        await _call(self._client.discard, *names, descendants=descendants)

    async def create_token(
        self,
        can: Iterable[str],
        *,
        under: str | None = None,
        name: str | None = None,
        max_branches: int | None = None,
        max_ttl: Duration | None = None,
        max_bytes: int | None = None,
        path: str | None = None,
        prefix: str | None = None,
        read_only: bool = False,
    ) -> Token:
        return await _call(
            self._client.create_token,
            can,
            under=under,
            name=name,
            max_branches=max_branches,
            max_ttl=max_ttl,
            path=path,
            prefix=prefix,
            read_only=read_only,
            max_bytes=max_bytes,
        )

    async def tokens(self) -> builtins.list[Token]:
        return await _call(self._client.tokens)

    async def revoke_token(self, name: str) -> None:
        await _call(self._client.revoke_token, name)

    async def log(
        self, branch: str = "main", *, labels: Mapping[str, str] | None = None, limit: int | None = None, before: int | None = None
    ) -> builtins.list[LogEntry]:
        return await _call(self._client.log, branch, labels=labels, limit=limit, before=before)

    async def revert(
        self,
        merge: int,
        *,
        dry_run: bool = False,
        exclude: Iterable[Exclusion] = (),
        choices: Iterable[Choice] = (),
        labels: Mapping[str, str] | None = None,
        keep: Duration | None = None,
        lock_limit_mib: int | None = None,
    ) -> MergeResult:
        revert = functools.partial(self._client.revert, labels=labels, keep=keep, lock_limit_mib=lock_limit_mib)
        return await _call(revert, merge, dry_run=dry_run, exclude=exclude, choices=choices)

    async def usage(self, name: str) -> Usage:
        return await _call(self._client.usage, name)

    async def top(self, by: Order = "time", *, labels: Mapping[str, str] | None = None, limit: int | None = None) -> Top:
        return await _call(self._client.top, by, labels=labels, limit=limit)

    async def status(self) -> Json:
        return await _call(self._client.status)


class AsyncFiles:
    """As `Files`."""

    def __init__(self, files: Files) -> None:
        self._files = files

    @classmethod
    def from_env(cls) -> Self:
        return cls(Files.from_env())

    async def read(self, path: TreePath) -> bytes:
        return await _call(self._files.read, path)

    async def write(self, path: TreePath, data: bytes | str, *, mode: int | None = None) -> None:
        await _call(self._files.write, path, data, mode=mode)

    async def remove(self, path: TreePath) -> None:
        await _call(self._files.remove, path)

    async def list(self, path: TreePath = "") -> builtins.list[Entry]:
        return await _call(self._files.list, path)


class AsyncBranch:
    """As `Branch`."""

    def __init__(self, branch: Branch) -> None:
        self._branch = branch
        self.name, self.info, self.access = branch.name, branch.info, branch.access
        self.files = AsyncFiles(branch.files)

    def __repr__(self) -> str:
        return f"<AsyncBranch {self.name}>"

    def fork(
        self,
        *,
        name: str | None = None,
        count: int = 1,
        ttl: Duration | None = None,
        labels: Mapping[str, str] | None = None,
        real_databases: bool | None = None,
        max_bytes: int | None = None,
    ) -> "Pending[AsyncGroup]":
        return _fork(
            lambda: self._branch.fork(name=name, count=count, ttl=ttl, labels=labels, real_databases=real_databases, max_bytes=max_bytes)
        )

    def snapshot(self, *, name: str | None = None, ttl: Duration | None = None) -> "Pending[AsyncBranch]":
        async def making() -> AsyncBranch:
            return AsyncBranch(await _acquire(functools.partial(self._branch.snapshot, name=name, ttl=ttl), Branch.discard))

        return Pending(making)

    async def diff(
        self,
        against: str | None = None,
        *,
        limit: int | None = None,
        patch: bool = False,
        paths: Iterable[str] = (),
        exclude: Iterable[Exclusion] = (),
    ) -> Diff:
        return await _call(self._branch.diff, against, limit=limit, patch=patch, paths=paths, exclude=exclude)

    async def merge(
        self,
        into: str | None = None,
        *,
        dry_run: bool = False,
        combine: bool = False,
        greatest: Iterable[str] = (),
        exclude: Iterable[Exclusion] = (),
        choices: Iterable[Choice] = (),
        since: str | None = None,
        labels: Mapping[str, str] | None = None,
        after_merge: int | None = None,
        keep: Duration | None = None,
        lock_limit_mib: int | None = None,
        winner_of: str | None = None,
    ) -> MergeResult:
        merge = functools.partial(
            self._branch.merge, since=since, labels=labels, after_merge=after_merge, keep=keep, lock_limit_mib=lock_limit_mib
        )
        return await _call(
            merge, into, dry_run=dry_run, combine=combine, greatest=greatest, exclude=exclude, choices=choices, winner_of=winner_of
        )

    async def rebase(
        self,
        *,
        dry_run: bool = False,
        combine: bool = False,
        greatest: Iterable[str] = (),
        exclude: Iterable[Exclusion] = (),
        choices: Iterable[Choice] = (),
        since: str | None = None,
        labels: Mapping[str, str] | None = None,
        drop_left_out: bool = False,
    ) -> MergeResult:
        rebase = functools.partial(self._branch.rebase, since=since, labels=labels, drop_left_out=drop_left_out)
        return await _call(rebase, dry_run=dry_run, combine=combine, greatest=greatest, exclude=exclude, choices=choices)

    async def reset(self, to: "AsyncBranch | str") -> None:
        await _call(self._branch.reset, to if isinstance(to, str) else to._branch)

    async def renew(self, ttl: Duration | None) -> None:
        await _call(self._branch.renew, ttl)

    async def discard(self, *, descendants: bool = False) -> None:
        await _finish(lambda: self._branch.discard(descendants=descendants))

    async def run(
        self,
        command: Sequence[str],
        *,
        env: Mapping[str, str] | None = None,
        local: bool = False,
        allow_other: bool = False,
        owner: Owner | None = None,
        at: str | os.PathLike[str] | None = None,
        **options: Any,
    ) -> "subprocess.CompletedProcess[Any]":
        return await _run(Process, **self._branch._invocation(command, env, _mount_flags(local, allow_other, owner, at), **options))

    @contextlib.asynccontextmanager
    async def mount(
        self, directory: str | os.PathLike[str] | None = None, *, local: bool = False, allow_other: bool = False, owner: Owner | None = None
    ) -> AsyncIterator[Path]:
        async with _entered(self._branch.mount(directory, local=local, allow_other=allow_other, owner=owner)) as path:
            yield path

    @contextlib.asynccontextmanager
    async def sandbox(
        self, *, owner: Owner | None = None, shared: bool = False, read_only: Iterable[str | os.PathLike[str]] = ()
    ) -> AsyncIterator[AsyncSandbox]:
        async with _entered(self._branch.sandbox(owner=owner, shared=shared, read_only=read_only)) as sandbox:
            yield AsyncSandbox(sandbox)

    async def sync(self, directory: str | os.PathLike[str]) -> None:
        await _call(self._branch.sync, directory)

    async def release(self) -> None:
        await _call(self._branch.release)

    async def losses(self) -> tuple[Loss, ...]:
        return await _call(self._branch.losses)

    async def usage(self) -> Usage:
        return await _call(self._branch.usage)

    async def accept_loss(self) -> None:
        await _call(self._branch.accept_loss)


class AsyncGroup(tuple[AsyncBranch, ...]):
    """As `Group`."""

    _group: Group

    def __new__(cls, group: Group) -> Self:
        wrapped = super().__new__(cls, map(AsyncBranch, group))
        wrapped._group = group
        return wrapped

    async def renew(self, ttl: Duration | None) -> None:
        await _call(self._group.renew, ttl)

    async def discard(self, *, descendants: bool = False) -> None:
        await _finish(lambda: self._group.discard(descendants=descendants))


class AsyncQueue:
    """As `Queue`, with a check that is a coroutine function."""

    def __init__(self, client: AsyncClient, target: str = "main") -> None:
        self._queue = Queue(client._client, target)

    async def land(
        self,
        winner: AsyncBranch,
        check: Callable[[AsyncBranch], Coroutine[Any, Any, bool]],
        *,
        since: str | None = None,
        combine: bool = False,
        greatest: Iterable[str] = (),
        exclude: Iterable[Exclusion] = (),
        labels: Mapping[str, str] | None = None,
        lock_limit_mib: int | None = None,
    ) -> Landing:
        """Once this is cancelled, so is the check, and the winner lands only if its merge had been sent."""
        loop, cancelled = asyncio.get_running_loop(), threading.Event()
        checking: list[asyncio.Task[Any]] = []

        async def run(trial: Branch) -> bool:
            if cancelled.is_set():
                raise asyncio.CancelledError
            checking.append(asyncio.ensure_future(check(AsyncBranch(trial))))
            return bool(await checking[-1])

        def checked(trial: Branch) -> bool:
            return asyncio.run_coroutine_threadsafe(run(trial), loop).result()

        land = functools.partial(
            self._queue._land, winner._branch, checked, cancelled, since, combine, greatest, exclude, labels, lock_limit_mib
        )
        try:
            # A landing holds its thread while it waits for checks, so their calls must not need one of the same pool.
            return await loop.run_in_executor(_threads("tine-queue"), land)
        finally:
            cancelled.set()
            for task in checking:
                task.cancel()
