"""Decides from a web's history alone when docs/combining.md says that nothing joins, and when docs/merging.md refuses a --since."""
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

Event = dict[str, Any]
MAX_BASES = 2


class Gap(NamedTuple):
    """What a merge, or its revert, left out of a cut."""
    cut: int
    merge: int
    excluded: frozenset[str] = frozenset()  # empty for all of it
    owed: bool = False  # --since passed it over, and it lands with the next merge that has it


@dataclass(frozen=True)
class Route:
    """How a branch came by what it has. A cut stands for what its branch wrote since the cut before."""
    lineage: frozenset[int] = frozenset()  # its own cuts, and those of its ancestors that it inherited
    cuts: frozenset[int] = frozenset()  # and those that merges brought
    gaps: frozenset[Gap] = frozenset()
    overruled: frozenset[tuple[str, int]] = frozenset()  # branches, each with a merge that chose against some of their work


@dataclass
class Routes:
    """Follows forks, merges, reverts and discards."""
    of: dict[str, Route] = field(default_factory=lambda: {'main': Route()})
    parents: dict[str, str] = field(default_factory=dict)
    snapshots: set[str] = field(default_factory=set)
    discarded: set[str] = field(default_factory=set)
    instants: list[tuple[str, Route]] = field(default_factory=list)  # by cut
    forked: dict[tuple[str, str], Route] = field(default_factory=dict)  # by branch and ancestor
    taken: dict[tuple[str, int], int] = field(default_factory=dict)  # by branch and cut, the merge that brought it
    idle: set[int] = field(default_factory=set)  # merges that had no options and brought no write
    took: dict[int, frozenset[Gap]] = field(default_factory=dict)  # by merge, the gaps that its revert opens or closes

    def descends(self, name: str | None, ancestor: str) -> bool:
        return name is not None and (name == ancestor or self.descends(self.parents.get(name), ancestor))

    def cut(self, name: str) -> Route:
        if name not in self.snapshots:
            route, new = self.of[name], {len(self.instants)}
            self.of[name] = replace(route, lineage=route.lineage | new, cuts=route.cuts | new)
            self.instants.append((name, self.of[name]))
        return self.of[name]

    def fork(self, name: str, parent: str, snapshot: bool) -> None:
        self.of[name], self.parents[name] = self.cut(parent), parent
        self.forked |= {(name, a): route for (b, a), route in self.forked.items() if b == parent} | {(name, parent): self.of[name]}
        if snapshot:
            self.snapshots.add(name)

    def since(self, e: Event) -> frozenset[int]:
        """The cuts that a merge's --since holds."""
        return (self.forked.get((e['from'], e['since'])) or self.of[e['since']]).cuts if e.get('since') else frozenset()

    def passed(self, e: Event) -> frozenset[int]:
        """Those of them that it leaves out."""
        return self.since(e) - self.of[e['on']].cuts

    def owners(self, cuts: Iterable[int]) -> set[str]:
        return {self.instants[c][0] for c in cuts}

    def merge(self, e: Event) -> None:
        source, target, passed = self.cut(e['from']), self.of[e['on']], self.passed(e)
        filled = {g for g in target.gaps if g.owed and g.cut in source.cuts - self.since(e) - {s.cut for s in source.gaps if not s.excluded}}
        new = source.cuts - target.cuts - passed | {g.cut for g in filled}
        # An ancestor that is left out whole leaves no trace. A branch's own work from before a snapshot is declined for good.
        owners, declined = self.owners(new), self.parents[e['since']] if e.get('since') in self.snapshots else None
        skipped = {Gap(c, e['id'], owed=self.instants[c][0] != declined) for c in passed if self.instants[c][0] in owners}
        excluded = {Gap(c, e['id'], frozenset(e['exclude'])) for c in new if e.get('exclude')}
        gaps = target.gaps - filled | skipped | excluded | {g for g in source.gaps if g.cut in new}
        overruled = {o for o in source.overruled if o[0] in owners} | {(b, e['id']) for b in owners if 'theirs' in (e.get('choices') or {}).values()}
        self.of[e['on']] = Route(target.lineage, target.cuts | new | {g.cut for g in skipped}, gaps, target.overruled | overruled)
        self.taken |= {(e['on'], c): e['id'] for c in new}
        foreign = any(not self.descends(b, e['on']) for b in owners)
        self.took[e['id']] = frozenset(Gap(c, e['id']) for c in new if foreign)

    def revert(self, e: Event) -> None:
        target, self.took[e['id']] = self.of[e['on']], self.took[e['merge']]
        self.of[e['on']] = replace(target, gaps=target.gaps ^ self.took[e['id']])

    def brings_main(self, e: Event) -> bool:
        """Whether a merge's --since leaves something out, while its source has writes of main's that neither that base nor the target has."""
        news = self.of[e['from']].cuts - self.of[e['on']].cuts - self.since(e)
        return bool(self.passed(e)) and 'main' in self.owners(news) | {e['from']}

    def is_stranded(self, e: Event) -> bool:
        """Whether the target has writes of the source's lineage, without the work of others that came with them."""
        source, target = self.of[e['from']], self.of[e['on']]
        has, skipped = target.cuts | self.since(e), {g.cut for g in target.gaps if not g.excluded}
        for cut in source.lineage & target.cuts - target.lineage - skipped:
            name, then = self.instants[cut]
            before = max((self.instants[c][1].cuts for c in then.lineage - {cut}), key=len, default=frozenset())
            lacking = then.cuts - before - has - {g.cut for g in then.gaps if not g.excluded}
            if any(self.taken[name, c] not in self.idle for c in lacking):
                return True
        return False

    def bases(self, e: Event) -> set[int]:
        """The latest cuts that both sides of a merge have."""
        common = self.of[e['from']].cuts & (self.of[e['on']].cuts | self.since(e))
        return set(common.difference(*(self.instants[c][1].cuts - {c} for c in common)))

    def has_one_base(self, e: Event) -> bool:
        return len(self.bases(e)) == 1 and not self.doubt(e)

    def doubt(self, e: Event) -> str | None:
        """Why nothing joins in a merge, if that is so."""
        sides = source, target = self.of[e['from']], self.of[e['on']]
        if self.bases(e) <= (source.lineage if e.get('since') else source.lineage | target.lineage):
            return None
        bases, offered = [self.instants[c][1] for c in self.bases(e)], self.owners(source.cuts)
        if len(bases) > MAX_BASES:
            return 'more than two bases'
        unseen = {g.cut for g in target.gaps if self.instants[g.cut][0] in offered and (not g.excluded or g.cut in self.since(e))}
        if e.get('since') and (self.passed(e) or unseen):
            return 'a --since that the target has not taken whole'
        if any(not self.descends(e['from'], b) and not self.descends(e['on'], b) for b in self.owners(self.bases(e)) & self.discarded):
            return 'a discarded third branch'
        left = {(g.cut, g.excluded) for g in source.gaps | target.gaps}
        if any(not left & {(g.cut, g.excluded), (g.cut, frozenset())} for base in bases for g in base.gaps):
            return 'a third branch that left out work'
        if any(c in base.lineage or self.instants[c][0] in offered for base in bases for c in base.cuts - (source.cuts & target.cuts)):
            return 'a third branch that was taken with --since'
        held = self.owners(c for base in bases for c in base.cuts)
        known = frozenset().union(*(base.overruled for base in bases))
        if all(any(b in held for b, _ in side.overruled - known) for side in sides):
            return 'choices on both sides'
        return None
