"""The Python client for Tine.

with tine.Client().fork(count=16, ttl=600) as group:
    for branch in group:
        branch.run(["make", "test"])
"""

from ._async import AsyncBranch, AsyncClient, AsyncFiles, AsyncGroup, AsyncQueue, AsyncSandbox
from ._client import Branch, Client, Group
from ._errors import Busy, Denied, Discarded, Exists, Incomplete, Invalid, NotFound, OverLimit, Overtaken, Owned, TineError, Unavailable
from ._files import Entry, Files
from ._queue import Landing, Queue
from ._rollout import Bind, Rollout
from ._sandbox import Sandbox
from ._types import Access, BranchInfo, Change, Choice, Conflict, Diff, Exclusion, Joined, LogEntry, Loss, MergeResult, Token
from ._usage import DoorUsage, Refusal, RunningRequest, Top, Usage, UsageGap

__version__ = "0.7.0"

__all__ = [
    "Access",
    "AsyncBranch",
    "AsyncClient",
    "AsyncFiles",
    "AsyncGroup",
    "AsyncQueue",
    "AsyncSandbox",
    "Bind",
    "Branch",
    "BranchInfo",
    "Busy",
    "Change",
    "Choice",
    "Client",
    "Conflict",
    "Denied",
    "Diff",
    "Discarded",
    "DoorUsage",
    "Entry",
    "Exclusion",
    "Exists",
    "Files",
    "Group",
    "Incomplete",
    "Invalid",
    "Joined",
    "Landing",
    "LogEntry",
    "Loss",
    "MergeResult",
    "NotFound",
    "OverLimit",
    "Overtaken",
    "Owned",
    "Queue",
    "Refusal",
    "Rollout",
    "RunningRequest",
    "Sandbox",
    "TineError",
    "Token",
    "Top",
    "Unavailable",
    "Usage",
    "UsageGap",
]
