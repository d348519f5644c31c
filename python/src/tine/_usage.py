"""What branches have asked of the cluster."""

from dataclasses import dataclass
from datetime import datetime
from typing import Literal

from ._types import BranchInfo, Json, decode

Order = Literal["time", "sql", "waits", "running", "bytes", "connections", "refusals"]
Door = Literal["sql", "files", "objects"]


@dataclass(frozen=True)
class DoorUsage:
    """The requests at one kind of door. The times include those of requests in progress."""

    requests: int
    seconds: float
    queued_seconds: float
    longest_seconds: float
    bytes_in: int
    bytes_out: int


@dataclass(frozen=True)
class Refusal:
    """How often Tine failed a request with one code, where the store itself might have served it."""

    door: Door
    kind: Literal["unsupported", "limit", "failure", "doubtful", "retried", "differs"]
    code: str
    count: int


@dataclass(frozen=True)
class RunningRequest:
    """A request in progress. `what` has none of its values."""

    node: str
    door: Door
    seconds: float
    what: str | None = None
    waits_for: str | None = None
    server_pid: int | None = None


@dataclass(frozen=True)
class UsageGap:
    """Why a node's share is, or may be, missing."""

    node: str
    reason: str


def _gaps(reply: Json) -> tuple[UsageGap, ...]:
    return tuple(decode(UsageGap, gap) for gap in reply.get("gaps", ()))


@dataclass(frozen=True)
class Usage:
    """A branch's use of all nodes since it was forked. With any `gaps`, each figure is only a lower bound.

    It is `clean` if it has no gaps, no losses, and no refusals but those of the kind "retried".
    """

    branch: BranchInfo
    owner: str
    clean: bool
    sql: DoorUsage
    files: DoorUsage
    objects: DoorUsage
    connections: int
    logins: int
    lock_seconds: float
    last_used: datetime | None
    refusals: tuple[Refusal, ...]
    running: tuple[RunningRequest, ...]
    gaps: tuple[UsageGap, ...]
    mount: str | None = None

    @staticmethod
    def from_reply(reply: Json) -> "Usage":
        return decode(
            Usage,
            reply,
            branch=BranchInfo.from_reply(reply),
            last_used=datetime.fromisoformat(reply["last_used"]) if "last_used" in reply else None,
            refusals=tuple(decode(Refusal, each) for each in reply.get("refusals", ())),
            running=tuple(decode(RunningRequest, each) for each in reply.get("running", ())),
            gaps=_gaps(reply),
            **{door: decode(DoorUsage, reply[door]) for door in ("sql", "files", "objects")},
        )


@dataclass(frozen=True)
class Top:
    """The forks that have used the most, in order. With any `gaps`, one that belongs here may be missing."""

    branches: tuple[Usage, ...]
    gaps: tuple[UsageGap, ...]

    @staticmethod
    def from_reply(reply: Json) -> "Top":
        return Top(tuple(map(Usage.from_reply, reply["branches"])), _gaps(reply))
