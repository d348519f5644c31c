"""Judges the record of checkouts.go, by docs/sandboxes.md, "No FUSE".

After a sync that succeeds, the branch has every path that the checkout changed as the directory has it, and nothing else has changed, then or later.
After a reset or a rebase, every sync is refused until one that was forced has landed. No sync changes the directory.
One that is killed or cut off lands whole or not at all, at any time until a later one has answered. So the judge keeps every world that fits the record so far."""
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from itertools import combinations
from pathlib import PurePosixPath

from faults import Event, meets

Tree = dict[str, str]  # by path, what is there
KILLED = -1
MOVED, CLASHES = '--reapply', ('--overwrite', 'put the directory back')  # each refusal says how to go on


def differing(a: Tree, b: Tree) -> set[str]:
    return {path for path in {*a, *b} if a.get(path) != b.get(path)}


def patched(tree: Tree, paths: set[str], source: Tree) -> Tree:
    return {path: v for path, v in tree.items() if path not in paths} | {path: source[path] for path in paths if source.get(path)}


def above(path: str) -> list[str]:
    return [str(parent) for parent in PurePosixPath(path).parents][:-1]


def has_orphans(tree: Tree) -> bool:
    return any(parent not in tree for path in tree for parent in above(path))


@dataclass(frozen=True)
class Commit:
    directory: Tree
    number: int  # of its sync
    paths: set[str]
    onto: Tree  # it lands only while the branch has those paths like this


@dataclass(frozen=True)
class World:
    branch: Tree = field(default_factory=dict)
    sent: Tree = field(default_factory=dict)  # the directory, as of the last sync that the branch shows
    syncs: int = 0  # how many had begun by then
    snapshots: dict[str, 'World'] = field(default_factory=dict)  # of those three
    moved: bool = False  # reset or rebased, since a sync last landed
    on_its_way: Commit | None = None
    may_succeed: bool = False  # the sync that is running
    may_refuse: bool = False  # for a clash
    may_refuse_move: bool = False

    def landed(self, commit: Commit) -> Iterator['World']:
        after = patched(self.branch, commit.paths, commit.directory)
        if not commit.paths & differing(self.branch, commit.onto) and not has_orphans(after):
            yield replace(self, branch=after, sent=commit.directory, syncs=commit.number, moved=False, on_its_way=None)

    def successors(self, sync: Event | None, offers: list[Tree]) -> Iterator['World']:
        """What may happen next that no client sees."""
        if self.on_its_way:
            yield from self.landed(self.on_its_way)
        if sync and self.moved and not sync['force']:
            if self.syncs < len(offers):  # one that the branch shows was not refused
                yield replace(self, on_its_way=None, may_refuse_move=True)
        elif sync:
            directory = sync['directory']
            changed = differing(directory, self.sent)
            # A reset may have taken back a change that the directory has undone too. That path may count as changed, or not.
            undone = {path for path in differing(directory, self.branch) - changed if any(offer.get(path) != directory.get(path) for offer in offers[self.syncs:])}
            for some in (some for size in range(len(undone) + 1) for some in combinations(undone, size)):
                yield from self.offered(Commit(directory, len(offers), changed.union(some), self.branch), sync['force'] == '--overwrite')

    def offered(self, commit: Commit, overwrite: bool) -> Iterator['World']:
        met = set() if overwrite else commit.paths & differing(self.branch, self.sent)
        if met or has_orphans(patched(self.branch, commit.paths, commit.directory)):
            yield replace(self, on_its_way=None, may_refuse=True)
        if not met & differing(self.branch, commit.directory):
            yield replace(self, on_its_way=commit)
            yield from (replace(world, may_succeed=True) for world in self.landed(commit))


class Checkout:
    """Each step returns the worlds that are left, and what to say if none is."""

    def __init__(self, faults: list[Event], n: Counter[str]) -> None:
        self.faults, self.n = faults, n
        self.worlds = [World()]
        self.running: Event | None = None
        self.offers: list[Tree] = []  # the directory at each sync
        self.doubted = False  # whether the last sync gave no answer

    def step(self, e: Event) -> str | None:
        """Returns what is wrong with an event. Nothing can be said of those after it."""
        worlds: list[World] = []
        while self.worlds:
            world = self.worlds.pop()
            if world in worlds:
                continue
            worlds.append(world)
            self.worlds += world.successors(self.running, self.offers)
        if not worlds:
            return None
        self.worlds, why = getattr(self, e['k'].split()[1])(e, worlds)
        return None if self.worlds else why

    def made(self, e: Event, worlds: list[World]) -> tuple[list[World], str]:
        return [replace(w, sent=w.branch) for w in worlds if w.branch == e['directory']], f"a new checkout differs from its branch at {sorted(differing(worlds[0].branch, e['directory']))}"

    def intrusion(self, e: Event, worlds: list[World]) -> tuple[list[World], str]:
        written = {e['path']: e['value']} | dict.fromkeys(above(e['path']) if e['value'] else (), 'dir')
        fits = [w for w in worlds if e['absent'] == (not e['value'] and e['path'] not in w.branch)]
        return [replace(w, branch=patched(w.branch, {*written}, written)) for w in fits], f"another client was wrongly told that {e['path']} was {'absent' if e['absent'] else 'there'}"

    def read(self, e: Event, worlds: list[World]) -> tuple[list[World], str]:
        self.n['checkouts: branches read whole'] += 1
        got = e['got']
        want = min((w.branch for w in worlds), key=lambda tree: len(differing(tree, got)))
        if self.doubted and not self.running and any(w.branch != got for w in worlds):
            waits = any(w.on_its_way and w.on_its_way.paths for w in worlds if w.branch == got)
            self.n['checkouts: reads that ' + ('lack' if waits else 'first show') + ' a sync that gave no answer'] += 1
        left = [replace(w, snapshots=w.snapshots | {e['snapshot']: World(w.branch, w.sent, w.syncs)}) for w in worlds if w.branch == got]
        return left, f'the branch has (got, want): { {path: (got.get(path), want.get(path)) for path in sorted(differing(got, want))[:6]} }'

    def drop(self, e: Event, worlds: list[World]) -> tuple[list[World], str]:
        return [replace(w, snapshots={name: s for name, s in w.snapshots.items() if name != e['snapshot']}) for w in worlds], ''

    def reset(self, e: Event, worlds: list[World]) -> tuple[list[World], str]:
        self.n['checkouts: resets' + ' during a sync' * bool(self.running)] += 1
        return [replace(w, branch=to.branch, sent=to.sent, syncs=to.syncs, moved=True, on_its_way=None) for w in worlds for to in [w.snapshots[e['snapshot']]]], ''

    def rebase(self, e: Event, worlds: list[World]) -> tuple[list[World], str]:
        self.n['checkouts: rebases' + ' during a sync' * bool(self.running)] += 1
        return [] if e['conflicts'] else [replace(w, moved=True, on_its_way=None) for w in worlds], f"a rebase was refused, though main has none of the branch's files: {e['conflicts']}"

    def sync(self, e: Event, worlds: list[World]) -> tuple[list[World], str]:
        self.running = e
        self.offers.append(e['directory'])
        return worlds, ''

    def synced(self, e: Event, worlds: list[World]) -> tuple[list[World], str]:
        if changed := differing(e['directory'], self.offers[-1]):
            return [], f'a sync changed the directory at {sorted(changed)}'
        if e['status'] == 0:
            end, left, why = 'succeeded', [w for w in worlds if w.may_succeed], 'over a change that it had not seen, or unforced after a reset or rebase'
        elif e['status'] == KILLED:
            end, left, why = 'was killed', worlds, ''
        elif MOVED in e['said']:
            end, left, why = 'was refused for a move', [w for w in worlds if w.may_refuse_move], 'though it was forced, or had landed, or there was none'
        elif any(advice in e['said'] for advice in CLASHES):
            end, left, why = 'was refused', [w for w in worlds if w.may_refuse], 'though nobody else had changed its paths'
        else:
            end, left, why = 'failed', worlds if meets(e, self.faults) and 'sync again' in e['said'] else [], 'with no fault, or did not say how to go on'
        self.n['checkouts: a sync ' + end] += 1
        self.n['checkouts: syncs during a fault'] += meets(e, self.faults)
        self.running, self.doubted = None, end in ('was killed', 'failed')
        return [replace(w, may_succeed=False, may_refuse=False, may_refuse_move=False) for w in left if self.doubted or not w.on_its_way], f"a sync {end} {why}: {e['said']}"


def judge_checkouts(events: list[Event], faults: list[Event], broke: Callable[[str, Event, str], None], n: Counter[str]) -> None:
    checkouts: dict[str, Checkout] = defaultdict(lambda: Checkout(faults, n))
    for e in events:
        if e['k'].startswith('checkout ') and (why := checkouts[e['on']].step(e)):
            broke('sync', e, why)
