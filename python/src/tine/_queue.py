"""Lands winners in a target, each only after a check has passed on the target with it.

Checks overlap: a winner's trial also takes the winners ahead of it, on the guess that they will land.
A verdict counts only if the guess proves right, and the landing is conditional on the target's log.
So a winner lands on exactly the merges that it was checked with.
"""

import contextlib
import functools
import inspect
import threading
import uuid
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import CancelledError, Future, as_completed
from dataclasses import dataclass, field

from ._client import Branch, Client
from ._errors import Overtaken, TineError
from ._types import Conflict, Exclusion, MergeResult

_WINDOW = 16  # winners on trial at once; each trial takes a merge for every winner ahead of it
_MAX_OVERTAKEN = 5
_LIFE = 24 * 3600  # ends the branches of a queue whose process has died


@dataclass(frozen=True)
class Landing:
    """What became of a winner. If it neither landed nor has conflicts, its check failed."""

    winner: str
    checks: int
    """How many times the check ran."""
    merge: MergeResult | None = None
    """The merge that landed it."""
    conflicts: list[Conflict] = field(default_factory=list)

    @property
    def landed(self) -> bool:
        return self.merge is not None


def _is_left_to_landing(conflict: Conflict) -> bool:
    if conflict.store == "schema":
        return conflict.key.startswith("rows of view ")
    return (conflict.store, conflict.kind) == ("rows", "constraint") and conflict.key.startswith("trigger ")


@dataclass(eq=False)
class _Place:
    """One attempt of a winner."""

    merge: Callable[..., MergeResult]
    cancelled: threading.Event
    landed: "Future[int | None]" = field(default_factory=Future)  # the id of its merge
    guesses: dict["Future[int | None]", bool] = field(default_factory=dict)  # its trial's

    def offer(self, trial: Branch) -> MergeResult:
        """Merges into a trial. Only main can run a constraint trigger again, or refresh a view from the merged rows, so those are left to the landing."""
        took = self.merge(trial.name, keep=0)
        waived = [c.take("ours") for c in took.conflicts if _is_left_to_landing(c)]
        return self.merge(trial.name, keep=0, choices=waived) if waived else took


@dataclass
class _Trial:
    """A fork of the target that has taken the winners ahead, and been offered one more."""

    branch: Branch
    base: int  # the target's last merge before the fork
    guesses: dict["Future[int | None]", bool]  # whether each winner ahead will land
    took: MergeResult

    def foreseen(self) -> bool:
        """Waits until every guess has proved right, or one wrong."""
        return all((landed.result() is not None) == self.guesses[landed] for landed in as_completed(self.guesses))

    def after(self) -> int:
        return max([self.base, *(landed.result() or 0 for landed in self.guesses)])


class Queue:
    """A merge queue for one target. Share it among all who merge there, and call `land` from many threads."""

    def __init__(self, client: Client, target: str = "main") -> None:
        self._client, self._target = client, target
        self._window = threading.Semaphore(_WINDOW)
        # Held while a trial is made and while a winner lands, so that each earlier winner is in the fork or waiting.
        self._lock = threading.RLock()
        self._waiting: list[_Place] = []

    def land(
        self,
        winner: Branch,
        check: Callable[[Branch], bool],
        *,
        since: str | None = None,
        combine: bool = False,
        greatest: Iterable[str] = (),
        exclude: Iterable[Exclusion] = (),
        labels: Mapping[str, str] | None = None,
        lock_limit_mib: int | None = None,
    ) -> Landing:
        """Takes a snapshot of the winner, and merges that if `check` is true of a trial with it.

        The check may write to the trial, which is thrown away. It runs again if what lies ahead of the
        winner changes. Raises `Overtaken` if merges from outside the queue keep landing first.
        """
        return self._land(winner, check, threading.Event(), since, combine, greatest, exclude, labels, lock_limit_mib)

    def _land(
        self,
        winner: Branch,
        check: Callable[[Branch], bool],
        cancelled: threading.Event,
        since: str | None,
        combine: bool,
        greatest: Iterable[str],
        exclude: Iterable[Exclusion],
        labels: Mapping[str, str] | None,
        lock_limit_mib: int | None,
    ) -> Landing:
        checks = overtaken = 0

        def counted(trial: Branch) -> bool:
            nonlocal checks
            checks += 1
            return check(trial)

        with self._fork(winner._client, winner.name, "winner", snapshot=True) as frozen, self._window:
            labels = {**(labels or {}), "winner": winner.name}
            merge = functools.partial(
                frozen.merge,
                since=since,
                combine=combine,
                greatest=[*greatest],
                exclude=[*exclude],
                labels=labels,
                lock_limit_mib=lock_limit_mib,
            )
            while True:
                try:
                    verdict = self._attempt(_Place(merge, cancelled), counted)
                except Overtaken:
                    overtaken += 1
                    if overtaken > _MAX_OVERTAKEN:
                        raise
                    continue
                if verdict is not None:
                    return Landing(winner.name, checks, *verdict)

    def _attempt(self, own: _Place, check: Callable[[Branch], bool]) -> tuple[MergeResult | None, list[Conflict]] | None:
        """Returns the merge that landed and the conflicts, or None if the trial rested on a wrong guess."""
        with contextlib.ExitStack() as leaving:
            leaving.callback(self._settle, own, None)
            trial = self._make_trial(own)
            try:
                with trial.branch:
                    passed = trial.took.landed and check(trial.branch)
            except Exception:
                leaving.close()
                if own.cancelled.is_set() or trial.foreseen():
                    raise
                return None  # a winner ahead may have been the cause
            if inspect.isawaitable(passed):
                raise TypeError("the check has to be awaited; use AsyncQueue")
            if not passed:
                leaving.close()  # those behind need not wait to learn that
            if not trial.foreseen():
                return None
            if not passed:
                return None, trial.took.conflicts
            with self._lock:
                if own.cancelled.is_set():
                    raise CancelledError
                result = own.merge(self._target, after_merge=trial.after())
                self._settle(own, result.id)
            return result if result.landed else None, result.conflicts

    def _make_trial(self, own: _Place) -> _Trial:
        omitted: list[_Place] = []
        with self._lock:
            while True:
                made = self._try_trial(own, omitted)
                if isinstance(made, _Trial):
                    return made
                omitted.append(made)

    def _try_trial(self, own: _Place, omitted: list[_Place]) -> _Trial | _Place:
        """Returns a winner ahead instead, if its merge fails. That may have landed all the same, and its failure is its own to report."""
        with contextlib.ExitStack() as undo:
            base = max([0, *(entry.id for entry in self._client.log(self._target, limit=1))])
            branch = undo.enter_context(self._fork(self._client, self._target, "trial"))
            guesses = dict.fromkeys((place.landed for place in self._waiting), False)
            for place in self._waiting:
                try:
                    guesses[place.landed] = place not in omitted and place.offer(branch).landed
                except TineError:
                    return place
            took = own.offer(branch)
            if took.landed:
                own.guesses = guesses
                self._waiting.append(own)
            undo.pop_all()
            return _Trial(branch, base, guesses, took)

    def _settle(self, own: _Place, merge: int | None) -> None:
        """Also takes out everyone who guessed wrongly of `own`, so that no new trial rests on them."""
        with self._lock:
            if own not in self._waiting:
                return
            self._waiting.remove(own)
            own.landed.set_result(merge)
            for behind in [*self._waiting]:
                if behind.guesses.get(own.landed) == (merge is None):
                    self._settle(behind, None)

    def _fork(self, client: Client, parent: str, role: str, *, snapshot: bool = False) -> Branch:
        name = f"{role}-{uuid.uuid4().hex[:12]}"
        return client._fork_for(parent, _LIFE, name=name, labels={"queue": self._target}, snapshot=snapshot)
