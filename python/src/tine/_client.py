"""The blocking client."""

import builtins
import contextlib
import copy
import os
import ssl
import subprocess
import tempfile
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import asdict
from datetime import timedelta
from pathlib import Path
from typing import Any, Self

from ._command import Owner, find_program, in_tree
from ._errors import NotFound, TineError
from ._files import Files
from ._helper import by_helper
from ._sandbox import Sandbox, prepared
from ._transport import Transport
from ._types import Access, BranchInfo, Change, Choice, Diff, Exclusion, Json, LogEntry, Loss, MergeResult, Token, decode
from ._usage import Order, Top, Usage

Duration = float | timedelta
"""A time to live: seconds, or a timedelta."""

_NOBODY = (65534, 65534)


def _mount_flags(local: bool, allow_other: bool, owner: Owner | None, at: str | os.PathLike[str] | None = None) -> list[str]:
    flags = [flag for flag, wanted in (("--local", local), ("--allow-other", allow_other)) if wanted]
    if at is not None:
        flags.append(f"--at={os.fspath(at)}")
    return flags if owner is None else [*flags, f"--owner={owner[0]}:{owner[1]}"]


def _seconds(ttl: Duration | None) -> float | None:
    return ttl.total_seconds() if isinstance(ttl, timedelta) else ttl


def _limits(**limits: float | None) -> Json:
    """Refuses a limit of zero, which the API would take for none."""
    for name, limit in limits.items():
        if limit is not None and limit <= 0:
            raise ValueError(f"{name} must be above zero, or None for no limit")
    return limits


def _scope(path: str | None, prefix: str | None, read_only: bool) -> Json:
    """Refuses an empty path or prefix, which the API would take for no limit."""
    if "" in (path, prefix):
        raise ValueError("a path or prefix cannot be empty; None means no limit")
    for name in path, prefix:
        (name or "").encode()  # JSON would pass a lone surrogate, which a node reads as another name
    return {name: value for name, value in (("path", path), ("prefix", prefix), ("read_only", read_only)) if value}


class Client:
    """A cluster, by default the one in $TINE_URL and $TINE_TOKEN. Safe to share between threads.

    Every change carries a request id and is repeated on other nodes for up to `retry_for`
    seconds, so it happens once even if a node dies. `program` is the `tine` that mounts.
    """

    def __init__(
        self,
        url: str | None = None,
        token: str | None = None,
        *,
        retry_for: float = 30,
        tls: ssl.SSLContext | None = None,
        program: str = "tine",
    ) -> None:
        url, token = url or os.environ.get("TINE_URL"), token or os.environ.get("TINE_TOKEN")
        if not url or not token:
            raise ValueError("no cluster given: set TINE_URL and TINE_TOKEN ('tine dev --dir DIR' writes both to DIR/env)")
        self._transport = Transport(url, token, retry_for, tls)
        self._program = program
        self._retry_for, self._tls = retry_for, tls
        self._admin = {"TINE_URL": url, "TINE_TOKEN": token}
        self._ids: dict[str, int] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes idle connections."""
        self._transport.close()

    def _change(self, call: str, **request: Any) -> Json:
        return self._transport.call(call, request | {"request_id": uuid.uuid4().hex, "ids": self._ids})

    def _ask(self, call: str, name: str, **request: Any) -> Json:
        reply = self._transport.call(call, {"branch": name, **request})
        if (self._ids or {}).get(name, reply["id"]) != reply["id"]:
            raise NotFound(f"the branch {name!r} that was meant is gone, and another has taken its name")
        return reply

    def _meaning(self, *branches: BranchInfo) -> "Client":
        """A client for calls on those very branches, and not on later ones of their names."""
        exact = copy.copy(self)
        exact._ids = {branch.name: branch.id for branch in branches}
        exact._admin = self._admin | {"TINE_MEANT": f"{branches[0].name}={branches[0].id}" if branches else ""}
        return exact

    def _find_program(self) -> str:
        return find_program(self._program) or self._program

    def _tine(self, *arguments: str) -> None:
        command = [self._find_program(), *arguments]
        done = subprocess.run(command, env=os.environ | self._admin, capture_output=True, text=True, check=False)
        if done.returncode:
            raise TineError(done.stderr.strip())

    def _at(self, verb: str, directory: str | os.PathLike[str], *arguments: str, **errand: Any) -> None:
        """Is `tine VERB ARGUMENTS DIRECTORY`, which `errand` says to the helper."""
        environment = {name: value for name, value in (os.environ | self._admin).items() if name != "TINE_MEANT"}
        if not by_helper(self._find_program(), environment, directory, errand | {"verb": verb}):
            self._tine(verb, *arguments, os.fspath(directory))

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
    ) -> "Group":
        """Makes `count` forks of one instant of `parent`. A `with` block discards them at its end.

        `real_databases` has their CREATE DATABASE always make real ones, or never. By default they do as `parent` does, or as suits the server.
        Each may write `max_bytes` to files and objects together, and as much to rows.
        """
        if count < 1:
            raise ValueError(f"count must be at least 1, not {count}")
        kind = {"from": parent, "snapshot": snapshot, "real_databases": real_databases, **_limits(max_bytes=max_bytes)}
        return self._fork(name=name, count=count, ttl_seconds=_seconds(ttl), labels=dict(labels or {}), **kind)

    def _fork_for(self, parent: str, ttl: Duration | None, **request: Any) -> "Branch":
        """One fork that lives so long, or as long as the token allows."""
        return self._fork(**{"from": parent}, ttl_seconds=_seconds(ttl), fit_ttl=True, **request)[0]

    def _keep(self, name: str, ttl: Duration | None) -> None:
        """Renews a branch for so long, or as long as the token allows."""
        self._change("renew", branches=[name], ttl_seconds=_seconds(ttl), fit_ttl=True)

    def _fork(self, **request: Any) -> "Group":
        reply = self._change("fork", **request)
        return Group(self, [Branch(self, fork, reply["doors"]) for fork in reply["branches"]])

    def branch(self, name: str, *, path: str | None = None, prefix: str | None = None, read_only: bool = False) -> "Branch":
        """An existing branch, or "main".

        Its `access`, `files`, mounts and commands can be limited to the directory `path`, to the keys with a `prefix`, or to reading.
        """
        scope = _scope(path, prefix, read_only)
        reply = self._ask("open", name, **scope)
        return Branch(self, reply, reply["doors"], scope)

    def list(self, labels: Mapping[str, str] | None = None) -> builtins.list[BranchInfo]:
        """The live branches that carry all the labels, oldest first."""
        found: builtins.list[BranchInfo] = []
        page: Json = {"next": 0}
        while "next" in page:
            page = self._transport.call("list", {"labels": dict(labels or {}), "after": page["next"]})
            found += map(BranchInfo.from_reply, page["branches"])
        return found

    def renew(self, *names: str, ttl: Duration | None) -> None:
        """Gives branches a new time to live, counted from now. None means for ever."""
        self._change("renew", branches=names, ttl_seconds=_seconds(ttl))

    def discard(self, *names: str, descendants: bool = False) -> None:
        """Discards branches, if they exist. With `descendants`, all that was forked from them goes too."""
        self._change("discard", branches=names, descendants=descendants)

    def create_token(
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
        """Makes a token that can make only those calls, on only the branch `under` and its descendants.

        Its forks go when `under` does. `max_branches` of them can be live, each for `max_ttl`, and their `max_bytes` can add up to its own.
        `path`, `prefix` and `read_only` limit all the credentials and diffs that it is given, as in `branch`.
        """
        limits = _limits(max_branches=max_branches, max_ttl_seconds=_seconds(max_ttl), max_bytes=max_bytes)
        reply = self._change("create-token", can=[*can], under=under, name=name, **limits, **_scope(path, prefix, read_only))
        return decode(Token, reply, secret=reply["token"])

    def tokens(self) -> builtins.list[Token]:
        """The tokens, oldest first, without their secrets."""
        return [decode(Token, token) for token in self._transport.call("tokens", {})["tokens"]]

    def revoke_token(self, name: str) -> None:
        """Ends a token at once."""
        self._change("revoke-token", name=name)

    def log(
        self, branch: str = "main", *, labels: Mapping[str, str] | None = None, limit: int | None = None, before: int | None = None
    ) -> builtins.list[LogEntry]:
        """The merges that a branch has taken and that carry all the labels, newest first: up to `limit`, by default 100."""
        reply = self._transport.call("log", {"branch": branch, "labels": dict(labels or {}), "limit": limit, "before": before})
        return [*map(LogEntry.from_reply, reply["merges"])]

    def revert(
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
        """Undoes a merge, in every store or in none. Later writes to what it wrote are conflicts."""
        settled = {
            "exclude": [*map(asdict, exclude)],
            "choices": [*map(asdict, choices)],
            "keep_seconds": _seconds(keep),
            "lock_limit_mib": lock_limit_mib,
        }
        return MergeResult.from_reply(self._change("revert", merge=merge, dry_run=dry_run, labels=dict(labels or {}), **settled))

    def usage(self, name: str) -> Usage:
        """What a live branch has asked of all nodes, and what they refused it."""
        return Usage.from_reply(self._ask("usage", name))

    def top(self, by: Order = "time", *, labels: Mapping[str, str] | None = None, limit: int | None = None) -> Top:
        """The forks that carry all the labels and have used the most: up to `limit`, by default 20."""
        return Top.from_reply(self._transport.call("top", {"by": by, "labels": dict(labels or {}), "limit": limit}))

    def status(self) -> Json:
        """Nodes, stores and merges, as `tine status --json` prints them."""
        return self._transport.call("status", {})


class Branch:
    """One branch. `access` opens it with stock clients, and `files` is its tree. A `with` block discards it at its end."""

    def __init__(self, client: Client, fork: Json, doors: Json, scope: Json | None = None) -> None:
        self.info = BranchInfo.from_reply(fork)
        self._client, self._scope = client._meaning(self.info), scope or {}
        self._scope_flags = [f"--{key.replace('_', '-')}={value}" for key, value in self._scope.items()]
        self.name = self.info.name
        nearest = {kind: [first, *(door for door in doors[kind] if door != first)] for kind, first in fork.get("nearest", {}).items()}
        self.access = decode(Access, doors | nearest | fork["credentials"], branch=self.name, _program=client._program)
        urls = [f"{'https' if self.access.tls else 'http'}://{door}" for door in self.access.s3]
        self.files = Files(urls, self.access.user, self.access.secret, retry_for=client._retry_for, tls=client._tls)

    def __repr__(self) -> str:
        return f"<Branch {self.name}>"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.discard()

    def fork(
        self,
        *,
        name: str | None = None,
        count: int = 1,
        ttl: Duration | None = None,
        labels: Mapping[str, str] | None = None,
        real_databases: bool | None = None,
        max_bytes: int | None = None,
    ) -> "Group":
        """As `Client.fork`, from this branch. If it was opened with a `path`, a `prefix` or `read_only`, so are the forks."""
        forks = self._client.fork(
            self.name, name=name, count=count, ttl=ttl, labels=labels, real_databases=real_databases, max_bytes=max_bytes
        )
        return self._limited(forks)

    def snapshot(self, *, name: str | None = None, ttl: Duration | None = None) -> "Branch":
        """A read-only fork."""
        return self._limited(self._client.fork(self.name, name=name, ttl=ttl, snapshot=True))[0]

    def _limited(self, forks: "Group") -> "Group":
        return Group(self._client, [self._client.branch(fork.name, **self._scope) for fork in forks]) if self._scope else forks

    def diff(
        self,
        against: str | None = None,
        *,
        limit: int | None = None,
        patch: bool = False,
        paths: Iterable[str] = (),
        exclude: Iterable[Exclusion] = (),
    ) -> Diff:
        """What this branch has changed since it left an ancestor, by default the nearest, or how it differs from any other.

        `paths` are the only files to cover, and `exclude` is as in `merge`. Check the result's `complete` before you grade it.
        """
        request = {"branch": self.name, "against": against, "limit": limit, "patch": patch or None, "ids": self._client._ids}
        narrowed = {"paths": [paths] if isinstance(paths, str) else [*paths] or None, "exclude": [*map(asdict, exclude)] or None}
        reply = self._client._transport.call("diff", {**request, **narrowed})
        return decode(Diff, reply, changes=[decode(Change, change) for change in reply["changes"]])

    def merge(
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
        """Lands this branch's changes in another, by default its nearest ancestor, in every store or in none.

        `since` leaves out what an ancestor or snapshot holds. With `after_merge`, it raises `Overtaken` unless that
        is the id of the target's latest merge, or 0 for none. `keep` is how long the merge can be reverted.
        With `combine`, the columns in `greatest` keep the greater value where both sides changed them.
        `lock_limit_mib` is how much of main's tables a change of schema may read or write while it has them locked.
        `winner_of` lands a rollout of that branch in the usual way: since it, by default into main, with `combine`, without
        what git ignores, and with the later of two changes to a column such as `updated_at`.
        """
        reply = self._client._change(
            "merge",
            branch=self.name,
            into=into,
            dry_run=dry_run,
            combine=combine or None,
            greatest=[*greatest] or None,
            exclude=[*map(asdict, exclude)],
            choices=[*map(asdict, choices)],
            since=since,
            winner_of=winner_of,
            labels=dict(labels or {}),
            after_merge=after_merge,
            keep_seconds=_seconds(keep),
            lock_limit_mib=lock_limit_mib,
        )
        return MergeResult.from_reply(reply)

    def rebase(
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
        """Puts the branch's changes on today's main, in place. The options are as for `merge`, and a conflict changes nothing.

        `drop_left_out` allows it although the branch then loses what a merge into main left out, or main has reverted.
        """
        settled = {"exclude": [*map(asdict, exclude)], "choices": [*map(asdict, choices)], "combine": combine, "greatest": [*greatest]}
        reply = self._client._change(
            "rebase", branch=self.name, dry_run=dry_run, since=since, labels=dict(labels or {}), drop_left_out=drop_left_out, **settled
        )
        return MergeResult.from_reply(reply)

    def reset(self, to: "Branch | str") -> None:
        """Makes the branch show just what a snapshot does. Its connections and mounts go on working, and open transactions fail."""
        client = self._client if isinstance(to, str) else self._client._meaning(self.info, to.info)
        self.info = BranchInfo.from_reply(client._change("reset", branch=self.name, to=to if isinstance(to, str) else to.name))

    def renew(self, ttl: Duration | None) -> None:
        """Gives the branch a new time to live, counted from now. None means for ever."""
        self._client.renew(self.name, ttl=ttl)

    def discard(self, *, descendants: bool = False) -> None:
        """Discards the branch. With `descendants`, all that was forked from it goes too."""
        self._client.discard(self.name, descendants=descendants)

    def run(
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
        """Runs a command in the mounted tree, with the branch's environment and no admin token.

        `local`, `allow_other` and `owner` are as for `mount`, and `options` are those of `subprocess.run`.
        `cwd` starts at the tree's root. `at` is where the command sees the tree, as in `tine run --at`.
        """
        return subprocess.run(**self._invocation(command, env, _mount_flags(local, allow_other, owner, at), **options))  # noqa: PLW1510

    def _invocation(self, command: Sequence[str], env: Mapping[str, str] | None, flags: list[str], **options: Any) -> dict[str, Any]:
        """The arguments of `subprocess.run` for the `tine` that runs a command."""
        command = in_tree(command, options.pop("shell", False), options.pop("executable", None))
        if (cwd := options.pop("cwd", None)) is not None:
            if os.path.isabs(cwd):
                raise ValueError(f"cwd is {cwd!r}; give a path from the root of the branch's tree")
            flags.append(f"--cwd={os.fsdecode(cwd)}")
        # `env` is meant for the command, so the caller's says where `tine` is and whom it trusts.
        program = self._client._find_program()
        trust = {"SSL_CERT_FILE": authority} if (authority := self.access._authority) else {}
        environment = {**trust, **(os.environ if env is None else env), **self._client._admin}
        return options | {"args": [program, "run", *flags, *self._scope_flags, self.name, "--", *command], "env": environment}

    @contextlib.contextmanager
    def mount(
        self, directory: str | os.PathLike[str] | None = None, *, local: bool = False, allow_other: bool = False, owner: Owner | None = None
    ) -> Iterator[Path]:
        """Mounts the branch's tree for the length of a `with` block, by default at a temporary directory.

        A `local` mount owns the branch's files, and is much quicker. A write to it is acknowledged only by
        `fsync`, `sync`, the end of the block, or a fork, diff or merge of the branch.
        `allow_other` lets other users in. So does `owner`, to whom every file then appears to belong.
        """
        with contextlib.ExitStack() as stack:
            if directory is None:
                directory = tempfile.mkdtemp(prefix="tine-")
                stack.callback(os.rmdir, directory)
            path = Path(directory).absolute()
            flags = [*_mount_flags(local, allow_other, owner), *self._scope_flags]
            how = {"local": local, "allow_other": allow_other, "owner": owner and f"{owner[0]}:{owner[1]}", "scope": self._scope}
            self._client._at("mount", path, *flags, "--", self.name, branch=self.name, id=(self._client._ids or {}).get(self.name), **how)
            stack.callback(self._client._at, "unmount", path)
            yield path

    @contextlib.contextmanager
    def sandbox(
        self, *, owner: Owner | None = None, shared: bool = False, read_only: Iterable[str | os.PathLike[str]] = ()
    ) -> Iterator[Sandbox]:
        """Gives the branch, and nothing else, to untrusted commands for the length of a `with` block.

        The tree is a local mount, unless it is `shared`. Root's commands run as `owner`, by default nobody.
        They see the machine's /usr, and the paths in `read_only`.
        """
        if isinstance(read_only, str):
            raise TypeError("read_only is a string; give a list of paths")
        owner = owner or (_NOBODY if os.geteuid() == 0 else None)
        program = self._client._find_program()
        with prepared(program, self._client._admin, self.name, owner, shared, *self._scope_flags) as directory:
            yield Sandbox(directory, os.path.abspath(program), owner, shared, tuple(os.path.abspath(path) for path in read_only))

    def sync(self, directory: str | os.PathLike[str]) -> None:
        """Acknowledges all that has been written in the branch's mount at `directory`, and raises if a write was dropped."""
        self._client._at("sync", directory, "--")

    def release(self) -> None:
        """Takes the branch back from a local mount that is gone, without what that had not acknowledged."""
        self._client._tine("release", "--", self.name)

    def losses(self) -> tuple[Loss, ...]:
        """Why the branch may have lost writes, as of now. While it has any, it cannot be merged."""
        return self._client.branch(self.name).info.losses

    def usage(self) -> Usage:
        """What the branch has asked of all nodes, and what they refused it. Ask before discarding it."""
        return self._client.usage(self.name)

    def accept_loss(self) -> None:
        """Takes the branch as it is, and clears its `losses`."""
        self._client._change("accept-loss", branches=[self.name])


class Group(tuple[Branch, ...]):
    """Forks of one instant. A `with` block discards them all at its end."""

    _client: Client

    def __new__(cls, client: Client, branches: Iterable[Branch]) -> Self:
        group = super().__new__(cls, branches)
        group._client = client._meaning(*(branch.info for branch in group))
        return group

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.discard()

    def renew(self, ttl: Duration | None) -> None:
        """Gives every branch a new time to live, counted from now."""
        self._client.renew(*(branch.name for branch in self), ttl=ttl)

    def discard(self, *, descendants: bool = False) -> None:
        """Discards every branch in one call."""
        self._client.discard(*(branch.name for branch in self), descendants=descendants)
