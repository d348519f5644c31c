"""What the control API's replies hold."""

import dataclasses
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, TypeVar
from urllib.parse import quote

from . import _relay
from ._command import find_program

Store = Literal["rows", "schema", "files", "objects"]
Json = dict[str, Any]
T = TypeVar("T")


def decode(kind: type[T], reply: Json, **given: Any) -> T:
    """Builds a dataclass from a reply, ignoring fields that a newer server has added."""
    names = {f.name for f in dataclasses.fields(kind)}  # type: ignore[arg-type]
    return kind(**({k: v for k, v in reply.items() if k in names} | given))


@dataclass(frozen=True)
class Loss:
    """Why a branch may lack some of its writes while it has later ones."""

    kind: str
    detail: str
    at: datetime


@dataclass(frozen=True)
class BranchInfo:
    """A live branch, as `Client.list` shows it."""

    name: str
    id: int
    depth: int
    created: datetime
    parent: str | None = None
    snapshot: bool = False
    expires: datetime | None = None
    labels: Mapping[str, str] = field(default_factory=dict)
    host: str | None = None
    losses: tuple[Loss, ...] = ()
    real_databases: bool = False
    max_bytes: int | None = None

    @staticmethod
    def from_reply(reply: Json) -> "BranchInfo":
        losses = tuple(decode(Loss, loss, at=datetime.fromisoformat(loss["at"])) for loss in reply.get("losses", ()))
        times = {k: datetime.fromisoformat(reply[k]) for k in ("created", "expires") if k in reply}
        return decode(BranchInfo, reply, losses=losses, **times)


@dataclass(frozen=True)
class Access:
    """What opens one branch, and nothing else. Addresses are host:port, one for each of a few nodes.

    Where the `tine` program is installed, `database_url` and `s3_options` lead through this machine's relay, so that
    no client waits on a frozen node. For a URL that goes to another machine or a container, take them from `direct`.
    """

    branch: str
    user: str
    secret: str = field(repr=False)
    sql: list[str]
    s3: list[str]
    file: list[str]
    database: str
    bucket: str
    region: str
    tls: bool = False
    sql_user: str | None = None
    _program: str | None = field(default=None, repr=False, compare=False)

    @property
    def direct(self) -> "Access":
        """The same, but its clients go straight to the first node, and wait for as long as that is frozen."""
        return dataclasses.replace(self, _program=None)

    def _reached(self) -> "Access":
        """As stock clients see it. The program is looked for only now, since this may have been sent to another machine."""
        program = self._program and find_program(self._program)
        if not program:
            return self
        sql, s3 = _relay.addresses(program, self.sql, self.s3, self.file, self.tls)
        return dataclasses.replace(self, sql=[sql], s3=[s3], tls=False)

    @property
    def database_url(self) -> str:
        """For psycopg, SQLAlchemy or any other PostgreSQL client. Connecting fails if no answer comes for 35 s."""
        way = self._reached()
        user = quote(self.sql_user or self.user, safe="")
        database = quote(self.database, safe="")
        return f"postgresql://{user}:{self.secret}@{way.sql[0]}/{database}?{way._ssl}&connect_timeout=35"

    @property
    def s3_options(self) -> dict[str, str]:
        """Keyword arguments for `boto3.client("s3", ...)`."""
        way = self._reached()
        return {
            "endpoint_url": f"{'https' if way.tls else 'http'}://{way.s3[0]}",
            "region_name": self.region,
            "aws_access_key_id": self.user,
            "aws_secret_access_key": self.secret,
            **({"verify": way._authority} if way._authority else {}),
        }

    @property
    def _authority(self) -> str | None:
        path = os.environ.get("SSL_CERT_FILE")
        return os.path.abspath(path) if self.tls and path else None

    @property
    def _ssl(self) -> str:
        if self._authority:
            return f"sslmode=verify-full&sslrootcert={quote(self._authority, safe='')}"
        return "sslmode=verify-full" if self.tls else "sslmode=disable"


@dataclass(frozen=True)
class Token:
    """A token with fewer rights than the admin's. Only a new one has its `secret`."""

    name: str
    can: list[str]
    under: str
    secret: str = field(default="", repr=False)
    max_branches: int | None = None
    max_ttl_seconds: float | None = None
    max_bytes: int | None = None
    branches: int = 0  # that count against `max_branches` now
    reserved_bytes: int = 0  # of `max_bytes`
    path: str | None = None
    prefix: str | None = None
    read_only: bool = False


@dataclass(frozen=True)
class Change:
    """One changed row, file or object. `before` and `after` are its columns or metadata."""

    store: Store
    op: Literal["added", "modified", "deleted"]
    key: str
    before: Json | None
    after: Json | None
    table: str | None = None
    patch: str = ""
    shortened: bool = False  # as in a Conflict


@dataclass(frozen=True)
class Diff:
    """What a branch has changed. `counts` includes the changes past the limit."""

    against: str
    changes: list[Change]
    counts: Mapping[Store, int]
    other_databases: Sequence[str] = ()
    """Those that the branch has created, which a diff leaves out."""
    unlisted: Mapping[Store, int] = field(default_factory=dict)
    """How many changes are past the limit, and so in neither `changes` nor `patch`."""
    left_out: Mapping[Store, int] = field(default_factory=dict)
    """How many files and objects the call's paths and exclusions have left out."""

    @property
    def complete(self) -> bool:
        """Whether every change that the diff covers is listed."""
        return not self.unlisted

    @property
    def patch(self) -> str:
        """The unified diff of the listed files, if it was asked for. Each object's is in its `Change`.

        If the limit has cut the list, a last line says so, which `git apply` passes over.
        """
        cut = f"# incomplete: {self.unlisted['files']} more files have changed\n" if "files" in self.unlisted else ""
        text = "".join(change.patch for change in self.changes if change.store == "files")
        return text + cut if text else ""


@dataclass(frozen=True)
class Choice:
    """Settles one conflict. It is void if the target changes that key after the report."""

    conflict: str
    take: Literal["source", "target", "ours", "theirs"]


@dataclass(frozen=True)
class Exclusion:
    """Leaves a table, a file or directory, or an object key prefix out of a merge.

    `Exclusion("gitignored")` leaves out the files that git ignores in the source.
    """

    store: Literal["rows", "files", "objects", "gitignored"]
    name: str = ""


@dataclass(frozen=True)
class Conflict:
    """One reason for refusing a merge. `ours` is the source's side, `theirs` the target's."""

    id: str
    store: Store
    kind: str
    key: str
    base: Json | None
    ours: Json | None
    theirs: Json | None
    table: str | None = None
    detail: str = ""
    shortened: bool = False  # long texts are cut off, since the report would be too large

    def take(self, side: Literal["source", "target", "ours", "theirs"]) -> Choice:
        """The choice to pass to the next merge."""
        return Choice(self.id, side)


@dataclass(frozen=True)
class Joined:
    """A row, file, object or git ref that both sides changed, and in which a merge keeps both changes."""

    store: Store
    kind: Literal["lines", "columns", "commits", "kept"]
    key: str
    table: str | None = None
    detail: str = ""


@dataclass(frozen=True)
class MergeResult:
    """The outcome of a merge. A refusal is a result, not an exception."""

    branch: str
    into: str
    landed: bool
    counts: Mapping[Store, int]
    conflicts: list[Conflict]
    joined: list[Joined] = dataclasses.field(default_factory=list)
    id: int | None = None
    """In the target's log, if it landed."""
    carries: Sequence[str] = ()
    """The source's ancestors whose changes it brings too."""
    reverts: int | None = None
    note: str = ""
    """Why nothing landed, if that was not for conflicts."""
    other_databases: Sequence[str] = ()
    """Those that the source has created, which a merge leaves out."""

    @staticmethod
    def from_reply(reply: Json) -> "MergeResult":
        joined = [decode(Joined, item) for item in reply.get("joined", ())]
        return decode(MergeResult, reply, conflicts=[decode(Conflict, conflict) for conflict in reply["conflicts"]], joined=joined)


@dataclass(frozen=True)
class LogEntry:
    """A merge that landed. `revertible_until` is None once it can no longer be reverted."""

    id: int
    time: datetime
    branch: str
    into: str
    actor: str
    counts: Mapping[Store, int]
    labels: Mapping[str, str] = field(default_factory=dict)
    since: str | None = None
    carries: Sequence[str] = ()
    reverts: int | None = None
    reverted_by: int | None = None
    revertible_until: datetime | None = None
    move: Literal["reset", "rebase"] | None = None
    """Set if this is no merge: `into` was reset to `branch`, or rebased onto it."""

    @staticmethod
    def from_reply(reply: Json) -> "LogEntry":
        return decode(LogEntry, reply, **{k: datetime.fromisoformat(reply[k]) for k in ("time", "revertible_until") if k in reply})
