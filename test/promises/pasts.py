"""What docs/merging.md, "The rule", allows to become of one cell. Every version keeps its whole past."""
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import combinations

from faults import Event

Past = frozenset['Version']


@dataclass(eq=False, frozen=True, repr=False)
class Version:
    """A version of a cell. An empty value is an absence."""
    value: str = ''
    earlier: Past = frozenset()  # those from which it descends
    copies: 'Version | None' = None  # the one whose value it holds, if a merge wrote it without joining
    chosen: bool = False  # over others
    again: bool = False  # that had made the same change
    stayed: bool = False  # its merge left the target's value alone
    partial: bool = False  # it joins what is in its past, which lacks something that the source had built on
    repeats: Past = frozenset()  # the versions that decided an earlier choice, if this one only stands by that
    row: object = None  # the same in all versions of one row, from its insertion to its deletion

    @property
    def identity(self) -> object:
        return self.line[-1].row

    @property
    def past(self) -> Past:
        return frozenset() if self is NEVER else self.earlier | {self}

    @property
    def origin(self) -> 'Version':
        """The version that a merge does not offer twice."""
        return self.copies.origin if self.copies and not self.chosen and not self.stayed else self

    @property
    def line(self) -> list['Version']:
        return [self, *(self.copies.line if self.copies else ())]

    def within(self, side: Past) -> bool:
        """Whether a side has this version, or has what it holds and nothing that it rejected."""
        if self.past <= side or not self.copies:
            return self.past <= side
        return not (self.chosen and side & self.past - self.copies.past) and self.copies.within(side)

    def follows_from(self, side: Past) -> bool:
        """As `within`, for a side that may have the choices which this version only repeats."""
        if self.past <= side or not self.copies:
            return self.past <= side
        disputed = self.chosen and side & self.past - self.copies.past and not (self.repeats and self.repeats <= side)
        return not disputed and self.copies.follows_from(side)

    @property
    def choice(self) -> Past:
        """The versions that decided its latest."""
        latest = next((v for v in self.line if v.chosen), NEVER)
        return latest.repeats | latest.line[1].past if latest.repeats else latest.past

    def has_choice_outside(self, side: Past) -> bool:
        return not next((v for v in self.line if v.chosen), NEVER).past <= side


NEVER = Version()


def joined(base: str, ours: str, theirs: str, greatest: bool = False) -> str | None:
    """What --combine makes of three values, or None. With --greatest, the first part is the column that it names."""
    if not (base and ours and theirs):
        return None
    parts = list(zip(base.split('|'), ours.split('|'), theirs.split('|')))
    if greatest and parts[0][0] not in parts[0][1:]:
        parts[0] = (max(parts[0][1:], key=int),) * 3
    return None if any(b != o != t != b for b, o, t in parts) else '|'.join(t if o == b else o for b, o, t in parts)


@dataclass
class Meeting:
    """One row, file, object or definition of a merge."""
    e: Event
    cell: str
    ours: Version
    theirs: Version
    since: Version

    def __post_init__(self) -> None:
        self.left_out: Past = frozenset() if self.since.within(self.theirs.past) else self.since.past - self.theirs.past
        self.both = self.ours.past | self.theirs.past
        self.picked = self.both - self.left_out
        self.greatest = bool(self.e.get('greatest')) and self.cell[0] == 'r'

    def choose(self, side: str) -> Version:
        if side == 'ours':
            return Version(self.ours.value, self.both, self.ours, chosen=True)
        return Version(self.theirs.value, self.picked, self.theirs, chosen=True, stayed=True)

    def plain(self) -> Version | None:
        """The target's next version, unless both sides have changed the cell, or the source has built on what is left out."""
        ours, theirs, whole = self.ours, self.theirs, not self.left_out
        landed = Version(ours.value, self.both, ours)
        if theirs.has_choice_outside(ours.past):
            landed = replace(landed, chosen=True, repeats=theirs.choice)
        if ours.past <= theirs.past | self.since.past:
            return theirs
        if ours.within(theirs.past | self.left_out) or whole and ours.line[-1] is theirs.line[-1]:
            if not whole or not ours.has_choice_outside(theirs.past):
                return theirs
            return replace(landed, stayed=True) if theirs.within(ours.past) else replace(self.choose('theirs'), again=ours.line[-1] is theirs.line[-1])
        if whole and theirs.within(ours.past):
            return landed
        kept, lands = ours.follows_from(theirs.past), theirs.follows_from(ours.past)
        return None if not whole or kept == lands else landed if lands else self.choose('theirs')

    def has_choice(self) -> bool:
        """Whether `plain` may rest on a choice's giving way, which it no longer does once what it kept has been reclaimed."""
        return self.ours.has_choice_outside(self.theirs.past) or self.theirs.has_choice_outside(self.ours.past) or self.since.has_choice_outside(self.theirs.past)

    def is_base(self, *bases: Version) -> bool:
        held = frozenset().union(*(base.past for base in bases))
        sides = [self.theirs.past | self.left_out]
        if self.since.past <= self.ours.past or not self.since.has_choice_outside(self.theirs.past):  # else the source has given a choice back
            sides.append(self.theirs.past | self.since.past)
        return any(self.ours.past & side <= held and all(base.within(self.ours.past) and base.within(side) for base in bases) for side in sides)

    def settlements(self) -> Iterator[Version]:
        """The ways in which both sides' changes may land."""
        ours, theirs, by_contents = self.ours.value, self.theirs.value, self.cell[0] in 'fo'
        if ours == theirs and (by_contents or self.cell[0] == 's' and not ours):
            yield self.theirs if self.left_out else replace(self.choose('theirs'), again=True)
        if self.e['combine'] and not self.left_out and self.theirs.partial and self.theirs.earlier <= self.ours.past:
            yield Version(ours, self.both, row=self.ours.identity)  # by docs/combining.md the merge makes a base, which is the target's own version
        shared = [v for v in self.both | self.since.past | {NEVER} if v.within(self.ours.past) and v.within(self.theirs.past | self.since.past)]
        single = [(v,) for v in shared if self.is_base(v)]
        roots: dict[frozenset[str], set[str]] = {}  # by the values of some bases, those of their own base
        for bases in single or (pair for pair in combinations(shared, 2) if self.is_base(*pair)):
            between = Meeting(self.e, self.cell, bases[0], bases[-1], NEVER)
            roots.setdefault(frozenset(v.value for v in bases), set()).update(v.value for v in self.both if v.value and between.is_base(v))
        for values, earlier in roots.items():
            joins = {self.join(self.caught_up(value, values, earlier)) for value in values}
            gives_way = by_contents or self.cell[0] == 's'  # definitions are always joined
            if gives_way and values == {ours}:
                yield self.choose('theirs')
            elif values == {theirs} and (gives_way or self.left_out and not theirs):
                yield Version(ours, self.picked, row=self.ours.identity) if self.left_out else self.choose('ours')
            elif len(joins) == 1 and (value := joins.pop()):
                yield Version(value, self.picked, partial=bool(self.left_out), row=(self.ours if value == ours else self.theirs).identity)

    def caught_up(self, base: str, bases: frozenset[str], roots: set[str]) -> str:
        """One of two bases of a row, with each column that both sides have as the other changed it. That is one change, which each has taken."""
        if self.cell[0] not in 'rg' or not all((self.ours.value, self.theirs.value, *bases)):
            return base
        columns = zip(*(v.split('|') for v in (base, self.ours.value, self.theirs.value, *bases)))
        one_write = self.ours.line[-1] is self.theirs.line[-1]
        return '|'.join(o if o == t and o in either and (one_write or any(root.split('|')[i] != o for root in roots)) else b
                        for i, (b, o, t, *either) in enumerate(columns))

    def join(self, base: str) -> str | None:
        """What the merge makes of the two from some value. Unlike lines, a column that both changed alike is a conflict."""
        values = base, self.ours.value, self.theirs.value
        columns = list(zip(*(v.split('|') for v in values)))[self.greatest:]
        if not self.e['combine'] or self.cell == 'f/big' or self.cell[0] not in 'fo' and any(o != b != t for b, o, t in columns):
            return None
        if self.cell[0] not in 'fo' and base not in values[1:] and self.ours.identity is not self.theirs.identity:  # another row has taken the key
            return None
        return joined(*values, self.greatest)

    def must_join(self, base: Version) -> bool:
        """Whether docs/combining.md says that a merge joins the two from a version that is kept."""
        if self.cell[0] not in 'rgfo' or 'dir' in (base.value, self.ours.value, self.theirs.value) or not self.join(base.value):
            return False
        if self.cell[0] in 'rg' and any(not v.value for v in self.both - base.past):  # even if a revert has brought the row back
            return False
        if self.cell[0] in 'rg' and self.ours.identity is not self.theirs.identity:  # each side has a row of its own under that key
            return False
        both_chose = all(any(v.chosen for v in side.past - base.past) for side in (self.ours, self.theirs))
        return self.is_base(base) and not both_chose and not base.has_choice_outside(self.ours.past & self.theirs.past)
