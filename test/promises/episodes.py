"""Judges the webs of web.go."""
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import replace

from pasts import NEVER, Event, Meeting, Past, Version


def gist(message):
    return re.sub(r'p[0-9a-f]{5}[-/.]\S*|\b[0-9a-f]*\d[0-9a-f]*\b', '#', message)[:220].replace('\n', ' ')


KEPT_SECONDS = 40
REMEMBERED_COPIES = 8  # how far a version's record is sure to reach
Ends = dict[str, list[Version]]  # by cell, the versions that a merge may leave
Guesses = dict[str, tuple[int, ...]]  # by cell, which way each doubt about its past went
MOST_DOUBTS = 10  # about one cell, whose every outcome is tried


class Branch:
    def __init__(self, parent=None):
        self.now = defaultdict(lambda: NEVER, parent.now if parent else {})
        self.received = set(parent.received if parent else ())  # versions that no merge offers it again
        self.late = set(parent.late if parent else ())  # (cell, value) that a failed call may write at any time
        self.merges, self.parent, self.discarded = [], parent, False
        self.began = dict(self.now)
        self.cuts = parent.cuts if parent else frozenset()  # in its history, by forks and merges
        self.gaps = parent.gaps if parent else frozenset()  # patterns for the conflicts that may come of other clients' writes that it lacks
        self.snapshot, self.began_cuts = False, self.cuts
        self.inherited = {}  # by name, each ancestor as it was at the fork

    def descends_from(self, other):
        return self is other or bool(self.parent) and self.parent.descends_from(other)

    def values(self):
        return {k: v.value for k, v in self.now.items() if v.value}

    def columns(self) -> dict[str, str]:
        return {cell: v.value for cell, v in self.now.items() if is_column(cell) and v is not NEVER}

    def late_values(self, cell: str) -> set[str]:
        return {value for k, value in self.late if k == cell}


def listing(cell: str, was: str, now: str) -> list[list[str]]:
    """What options.go records of a right diff."""
    op = 'modified' if was and now else 'added' if now else 'deleted'
    if was == now or cell[0] == 'x':
        return []
    if cell[0] == 't':
        more = int(now or 0) - int(was or 0)
        return [['added' if more > 0 else 'deleted']] * abs(more)
    if cell[0] == 's':
        return [[op, 'rows']] * (op == 'added' and not is_column(cell)) + [[op, 'schema']]
    return [[op, *((was, now) if cell[0] in 'rg' else ())]]


def base_values(ours: dict[str, Version], theirs: dict[str, Version], cell: str) -> set[str]:
    """Those of the latest versions that both sides have had. After a criss-cross there are several."""
    shared = ours.get(cell, NEVER).past & theirs.get(cell, NEVER).past
    return {v.value for v in shared.difference(*(v.earlier for v in shared))} or {''}


def may_be_one_update(ours: dict[str, Version], theirs: dict[str, Version], *cells: str) -> bool:
    """Whether two rows look like a change of key: one goes, and one comes with its other values. No web makes such a change."""
    gone, come = sorted(cells, key=lambda cell: ours[cell].value)
    no_other_values = come[0] == 'k'
    return gone[0] == come[0] in 'rguk' and ours[gone].value == '' != ours[come].value and (no_other_values or theirs[gone].value == ours[come].value)


def at_or_below(top: str, cells: Collection[str]) -> list[str]:
    return [cell for cell in cells if cell == top or cell.startswith(top + '/')]


def is_column(cell: str) -> bool:
    return cell.startswith('sc')


def orphans(values):
    return [k for k, v in values.items() if v and k.startswith('f/') and k.count('/') > 1 and not values.get(k.rpartition('/')[0])]


class Web:
    """Replays one web by the rule of docs/merging.md. Where that allows several outcomes, the next read says which it was."""

    def __init__(self, family: str, guesses: Guesses) -> None:
        self.breaches, self.n = [], Counter()
        self.state = {'web': 'state', 'part': 'partial'}[family]
        self.branches, self.landed = defaultdict(Branch), {}
        self.added = {}  # by version, to the number of equal rows in the table with no key
        self.author = {}  # by version
        self.cuts = []  # for each, the cuts before it, its cells and its branch
        self.heard = []  # for each cut, the versions that its branch had received
        self.wrong = set()  # cells whose past is no longer known, after a breach
        self.guesses, self.doubts = guesses, defaultdict(list)  # by cell, in how many ways each could go
        self.renamed = {}  # by the version that a rename made, the old cell and its removal
        self.foreign = set()  # the merges that brought a branch more than its descendants' work
        self.columns = {}  # by merge, those that it left, or that had been dropped by then
        self.reverts = set()  # the ids of those that landed
        self.open = {}  # by branch and cell, the versions that the last merge may have left

    def step(self, e: Event) -> None:
        getattr(self, e['k'].split()[1])(e, self.branches[e['on']])

    def object(self, promise: str, e: Event, why: str, cells: Collection[str] = ()) -> None:
        self.breaches.append((promise, e, why, cells))

    def fail(self, promise: str, e: Event, why: str, cells: Collection[str]) -> None:
        """The cells are judged no further, since that would only repeat it. All others are."""
        self.wrong.update(cells)
        self.object(promise, e, why, cells)

    def guess(self, cell: str, ways: int) -> int:
        if ways == 1:
            return 0
        made, at = self.guesses.get(cell, ()), len(self.doubts[cell])
        self.doubts[cell].append(ways)
        self.n['webs: doubts about a past'] += 1
        return made[at] % ways if at < len(made) else 0

    def store(self, b: Branch, cell: str, version: Version) -> None:
        if cell[0] == 't':
            self.added[version] = int(version.value or 0) - self.count(version.earlier)
        b.now[cell] = version
        b.received.add(version)
        self.author.setdefault(version, b)

    def write(self, b, cell, value):
        old = b.now[cell]
        self.store(b, cell, Version(value, old.past, row=old.identity if old.value else object()))

    def count(self, versions: Past) -> int:
        """A row with no key has no identity, so each write adds or removes some equal rows, and a branch has the sum of those in its past."""
        return sum(self.added[v] for v in versions)

    def counted(self, versions: Past) -> Version:
        return Version(str(max(self.count(versions), 0) or ''), versions)

    def cut(self, b):
        self.cuts.append((b.cuts, dict(b.now), b))
        self.heard.append(frozenset(b.received))
        b.cuts |= {len(self.cuts) - 1}
        return b.cuts

    def fork(self, e, _):
        self.cut(parent := self.branches[e['from']])
        self.branches[e['on']] = Branch(parent)
        self.branches[e['on']].snapshot = e.get('snapshot', False)
        self.branches[e['on']].inherited = parent.inherited | {e['from']: Branch(parent)}

    def set(self, e, b):
        for cell, value in e['cells'].items():
            self.write(b, cell, value)
            if e['unsure']:
                b.late.add((cell, value))
        gone, made = (sorted(cell for cell, value in e['cells'].items() if cell[0] == 'f' and bool(value) == there) for there in (False, True))
        self.renamed |= {b.now[new]: (old, b.now[old]) for old, new in zip(gone, made)}

    def old_names(self, version: Version) -> dict[str, Version]:
        """The cells from which a file came by renames, each with its removal."""
        names = {}
        for old, removal in filter(None, map(self.renamed.get, version.past)):
            names |= self.old_names(removal) | {old: removal}
        return names

    def drop(self, _: Event, b: Branch) -> None:
        b.discarded = True

    def truncate(self, e, b):
        self.write(b, 'U', '')
        self.n['webs: truncations of main'] += 1

    def compare(self, e, b, want, what):
        got = e['got']
        if wrong := {k: (got.get(k, ''), want.get(k, '')) for k in {*got, *want} - self.wrong if got.get(k) != want.get(k) and (k, got.get(k, '')) not in b.late}:
            self.fail(self.state, e, f'{what} (got, want): {dict(sorted(wrong.items())[:6])}', wrong)

    def read(self, e, b):
        self.n['webs: branches read whole'] += 1
        for cell, ends in self.open.pop(b, {}).items():
            if b.now[cell] is ends[0]:
                shown = [end for end in ends if end.value == e['got'].get(cell, '')] or ends[:1]
                shown = shown[:1] + [end for end in shown if end.earlier != shown[0].earlier]  # a merge may have recorded any
                self.store(b, cell, shown[self.guess(cell, len(shown))])
                if cell in (changes := self.landed[b.merges[-1]][2]):
                    changes[cell] = changes[cell][0], b.now[cell]
        self.compare(e, b, b.values(), 'read')

    def ask(self, e, b):
        self.n['webs: queries that a node may answer itself'] += 1
        rows, n = {k: v for k, v in sorted(b.values().items()) if k[0] == 'r'}, e['n']
        group = lambda k: int(rows[k].split('|')[0]) % 100 if k in rows else None
        keys = {'key': [f'r{n}'], 'group': [k for k in rows if group(k) == n], 'page': [k for k in rows if int(k[1:]) >= n][:3],
                'join': [f"r{group(f'r{n}')}"], 'peers': [k for k in rows if group(k) == group(f'r{n}')]}[e['form']]
        if e['form'] == 'key' or all(b.now[k].value == v for k, v in b.late if k[0] == 'r') and not any(k[0] == 'r' for k in self.wrong):
            self.compare(e, b, {k: rows[k] for k in keys if k in rows}, f"{e['form']} {n} through {e['door']}")

    def log(self, e, b):
        if e['got'] != b.merges[::-1]:
            self.object('log', e, f"lists {e['got']}, and took {b.merges[::-1]}")

    def last_taken(self, b: Branch, ancestor: Branch) -> tuple[dict[str, Version], Past]:
        """An ancestor's cells as a branch last took them, and what it had received."""
        taken = max(i for i in b.cuts if self.cuts[i][2] is ancestor)
        return self.cuts[taken][1], self.heard[taken]

    def misfits(self, e: Event, b: Branch, other: Branch, before: dict[str, Version], received: Past) -> dict[str, str]:
        wrong = {}
        for cell in sorted({*before, *b.now, *e['got']} - self.wrong):
            was, now, got = before.get(cell, NEVER), b.now.get(cell, NEVER), sorted(e['got'].get(cell, []))
            right = [listing(cell, old, new) for old in {was.value} | other.late_values(cell) for new in {now.value} | b.late_values(cell)]
            # What a branch has left out need not count as its change.
            behind = b.descends_from(other) and not was.past <= now.past and now.value in {'', *(v.value for v in was.past)}
            # Nor need a change that the ancestor had left out by the time that the branch took it.
            passed_over = b.descends_from(other) and {now, now.origin} & received - was.past
            if got not in right + [[]] * bool(behind or passed_over):
                wrong[cell] = f'{cell} went from {was.value!r} to {now.value!r}, and is listed as {got}'
        return wrong

    def diff(self, e: Event, b: Branch) -> None:
        """By docs/merging.md, "Diffs"."""
        other = self.branches[e['against']]
        own = b.descends_from(other)
        self.n['webs: diffs against ' + ('an ancestor' + ', after a merge' * bool(b.merges) if own else 'another branch')] += 1
        if wrong := self.misfits(e, b, other, *(self.last_taken(b, other) if own else (other.now, frozenset()))):
            self.object('diff', e, f"against {e['against']}, {'; '.join([*wrong.values()][:3])}", wrong)

    def kept(self, source: Branch, target: Branch, since: Branch) -> list[dict[str, Version]]:
        """The cells at the instants that docs/combining.md says are searched for a base: --since, and the latest cuts that both sides have."""
        common = source.cuts & (target.cuts | since.cuts)
        latest = [self.cuts[i] for i in common.difference(*(self.cuts[i][0] for i in common))]
        return [since.now] + [cells for _, cells, b in latest if not b.discarded or source.descends_from(b) or target.descends_from(b)]

    def may_be_reclaimed(self, m: Meeting) -> bool:
        """Whether a choice may have stopped giving way, which by docs/merging.md takes a writer that is gone."""
        too_long = any(len(side.line) > REMEMBERED_COPIES for side in (m.ours, m.theirs, m.since))
        return too_long or any(self.author[v].discarded for v in m.both | m.since.past)

    def offers(self, e: Event, source: Branch, target: Branch, since: Branch) -> list[str]:
        received = target.received | since.received
        cells = [cell for cell in source.now if not cell.startswith(('x', *(e.get('exclude') or ())))]
        new = [cell for cell in cells if cell[0] == 't' or not received & {source.now[cell], source.now[cell].origin}]
        # All the columns are in one definition, which lands with the changes that it was built on.
        made = lambda versions: sum(1 if v.value else -1 for v in versions if not v.copies) > 0
        if any(is_column(cell) and made(source.now[cell].past & received) != bool(source.now[cell].value) for cell in new):
            new += [cell for cell in cells if is_column(cell) and cell not in new]
        return new

    def merge(self, e: Event, target: Branch) -> None:
        source, choices = self.branches[e['from']], e.get('choices') or {}
        since = source.inherited.get(e['since']) or self.branches[e['since']] if e.get('since') else Branch()
        meet = lambda cell: Meeting(e, cell, source.now[cell], target.now[cell], since.now[cell])
        plan: Ends = {}
        met: Ends = {}  # those at which a conflict is allowed
        for cell in self.offers(e, source, target, since):
            m = meet(cell)
            if cell[0] == 't':
                if brought := m.ours.past - m.theirs.past - target.received - m.since.past:
                    (plan if m.theirs.past | brought == m.ours.past else met)[cell] = [self.counted(m.theirs.past | brought)]
            elif (end := m.plain()) and not (m.has_choice() and self.may_be_reclaimed(m)):
                plan[cell] = [end]
            else:
                ends = [*filter(None, [end]), *m.settlements()]
                (plan if ends and cell[0] == 's' else met)[cell] = ends  # definitions are always joined
        if source.snapshot and source.began_cuts <= target.cuts and not (e['landed'] or e['conflicts'] or 'declined' in e):
            return  # by docs/merging.md, nothing lands from a snapshot in the target's own past
        met |= {cell: [meet(cell).choose(side)] for cell, side in choices.items()}
        self.follow_renames(e, source, target, plan, met)
        for c in e['conflicts']:
            if (cell := c['cell']) in met.keys() - self.wrong - {k for k, _ in source.late | target.late} and c['kind'] == 'both_changed':
                self.n['webs: conflicts that --combine left'] += e['combine']
                if any(meet(cell).must_join(cells.get(cell, NEVER)) for cells in self.kept(source, target, since)):
                    self.object('join', e, f"{cell} was not joined (ours, theirs): {source.now[cell].value, target.now[cell].value}: {c['said']}", [cell])
        has_mains = lambda cuts: any(not self.cuts[i][2].parent for i in cuts - target.cuts)
        excludes_mains = 'r' in (e.get('exclude') or ()) and (not source.parent or has_mains(source.cuts))
        gaps = target.gaps | source.gaps | {*[''] * has_mains(since.cuts), *[r'rows \w+\.r '] * excludes_mains}
        if not self.land(e, target, plan, met, source.now, source.now['U'].origin != target.now['U'].origin, gaps):
            return
        brought_cuts = self.cut(source) - target.cuts - since.cuts
        target.gaps = gaps
        if target.parent and not all(self.cuts[i][2].descends_from(target) for i in brought_cuts):
            self.foreign.add(e['id'])
        target.cuts |= brought_cuts
        target.received |= set() if e.get('since') else source.received
        target.late |= {late for late in source.late if late[0][0] != 'x'}
        self.apply(e, target, plan | met)
        self.n['webs: merges that landed' + ' with since' * bool(e.get('since')) + ' with exclusions' * bool(e.get('exclude'))] += 1

    def goes_with(self, old: str, new: str, seen: dict[str, Version], target: Branch) -> Iterator[str]:
        """The cells that ours takes away with the target's new name. A choice about a directory covers no entry that was added or edited unseen."""
        for cell in at_or_below(new, target.values()):
            version = target.now[cell]
            names = self.old_names(version)
            known = {v.value for name in (cell, old + cell[len(new):], *names) for v in seen.get(name, NEVER).past}
            if version.value in known or cell == new and old in names:
                yield cell

    def settle_renames(self, e: Event, ours: dict[str, Version], seen: dict[str, Version], target: Branch, plan: Ends, met: Ends) -> None:
        """Amends choices by docs/file-merges.md, "Renames". A merge has seen its source's cells, and a revert those that its merge left."""
        choices, settled = e.get('choices') or {}, e.get('renamed') or {}
        kept = {names['theirs'] for old, names in settled.items() if choices[old] == 'theirs'}
        for old, names in settled.items():
            if not ours[old].value and not target.now[old].value:  # the choice is about the new names, and writes nothing here
                met[old] = [end if end is target.now[old] else replace(end, stayed=True) for end in met[old]]
            if choices[old] == 'ours' and names['theirs']:
                plan |= {cell: [Version('', target.now[cell].past)] for cell in self.goes_with(old, names['theirs'], seen, target) if cell not in kept}
            for cell in at_or_below(names['ours'], plan) if choices[old] == 'theirs' and names['ours'] else ():
                del plan[cell]

    def follow_renames(self, e: Event, source: Branch, target: Branch, plan: Ends, met: Ends) -> None:
        """Amends a merge by docs/file-merges.md, "Renames"."""
        self.settle_renames(e, source.now, source.now, target, plan, met)
        choices = e.get('choices') or {}
        for mover, other in (source, target), (target, source):
            for cell, version in list(mover.now.items()):
                if version.value in ('', 'dir') or other.now.get(cell, NEVER) is not NEVER or mover is source and cell not in plan:
                    continue
                for old, removal in self.old_names(version).items():
                    ours, theirs = mover.now[old], other.now.get(old, NEVER)
                    if old not in met or ours.value or version.value not in base_values(mover.now, other.now, old):
                        continue
                    if theirs.value and mover is source and choices.get(old) == 'theirs':
                        plan.pop(cell, None)
                    elif not theirs.value and ours is removal and not choices:  # the other side has removed it, or renamed it differently
                        self.n['webs: renames that must conflict'] += 1
                        met[old] = []

    def strands_an_entry(self, e: Event, ours: dict[str, Version], theirs: dict[str, Version]) -> bool:
        """Whether a choice takes away a directory's new name, under which its side has more than the rename put there, or another choice keeps something."""
        for old, names in e.get('renamed', {}).items():
            top, side = (names['theirs'], theirs) if e['choices'][old] == 'ours' else (names['ours'], ours)
            for cell in at_or_below(top, side) if top else ():
                kept = any(other[e['choices'][was]] == cell for was, other in e['renamed'].items())
                if kept or side[cell].value and base_values(ours, theirs, old + cell[len(top):]) != {side[cell].value}:
                    return True
        return False

    def revert(self, e: Event, target: Branch) -> None:
        began, took, changes = self.landed[e['merge']]
        if 'cannot be reverted' in e.get('declined', '') and (e['e'] - began > KEPT_SECONDS - 1 or took > 1):
            return  # it is no longer kept, or could not get its cut within a second
        if e['merge'] in self.foreign:  # by docs/merging.md, "Revert"
            if 'does not descend' in e.get('declined', ''):
                self.n['webs: reverts declined, since the work was no descendant\'s'] += 1
                return
            self.fail('revert', e, f"merge {e['merge']} brought the work of a branch that is no descendant, and its revert was not declined for that", changes)
            if 'declined' in e:
                return
        plan: Ends = {}
        met: Ends = {}
        ours = defaultdict(lambda: NEVER)
        for cell, (before, after) in changes.items():
            now = target.now[cell]
            ours[cell] = restored = Version(before.value, now.past, row=before.identity)
            untouched = now.within(after.past) and after.within(now.past) and not any(v.again and v not in after.past for v in now.line)
            if cell[0] == 't':
                ours[cell] = Version(str(max(int(now.value or 0) + int(before.value or 0) - int(after.value or 0), 0) or ''), now.past)
                (plan if now is after else met)[cell] = [ours[cell]]
            elif after.stayed:
                plan[cell] = [Version(now.value, now.past | before.past, before, chosen=True, stayed=True) if untouched and cell[0] in 'fo' else now]
            elif before.value == after.value == '' and cell[0] not in 'fo' and not target.parent:  # main has no history of that
                plan[cell] = [now]
            elif untouched:
                (plan if now is after else met)[cell] = [restored]
            elif before.value == after.value == '' and cell[0] in 'fo' and e['merge'] in self.reverts:  # that revert changed nothing there
                plan[cell] = [now]
            else:
                saved_again = now.value == after.value and (now.value in ('', 'dir') or not now.copies)
                met[cell] = [now] if now.value == before.value or cell[0] == 'f' and before.value == after.value != '' else [restored] * (saved_again and cell[0] in 'fos')
        for cell, side in (e.get('choices') or {}).items():
            met[cell] = [ours[cell] if side == 'ours' else target.now[cell]]
        self.settle_renames(e, ours, {cell: after for cell, (_, after) in changes.items()}, target, plan, met)
        restores_column = any(is_column(cell) and (before.value and not after.value or cell in self.wrong) for cell, (before, after) in changes.items())
        if target.parent and restores_column and 'which a revert cannot bring back' in e.get('declined', ''):
            self.n['webs: reverts declined, since a column cannot come back in a branch'] += 1
            return
        if not target.parent and restores_column and target.columns() != self.columns[e['merge']]:  # by docs/merging.md, "Revert"
            reasons = [c['said'] for c in e.get('conflicts', ()) if c['cell'] == 'sc*']
            if reasons and all('cannot come back in its old place' in said for said in reasons):
                met['sc*'] = []
        if not self.land(e, target, plan, met, ours, 'U' in target.now, target.gaps):
            return
        self.apply(e, target, plan | met)
        self.reverts.add(e['id'])
        self.n['webs: reverts that landed'] += 1

    def land(self, e, target, plan, met, ours, truncated, gaps):
        """Judges a verdict, and returns whether the target changed."""
        if 'after' in e:
            self.n['webs: merges with --after-merge'] += 1
            latest = ([0] + target.merges)[-1]
            if (overtaken := '"overtaken"' in e.get('declined', '')) != (e['after'] != latest):
                self.object('after', e, f"a merge after {e['after']} was {'' if overtaken else 'not '}overtaken, and the target's latest is {latest}")
            if overtaken:
                return False
        self.n['webs: choices that a write made void'] += 'voided' in e
        if 'declined' in e:
            self.n['webs: declined: ' + gist(e['declined'])] += 1
            if not (e['dry'] and not target.parent and 'a dry run cannot tell' in e['declined'] and any(cell[0] in 'su' for cell in plan | met)):
                self.object('once', e, f"a sound call, or its repeat, was refused: {e['declined']}")
            return False
        if not e['landed']:
            self.judge_refusal(e, target, plan, met, ours, truncated, gaps)
            return False
        if lost := [cell for cell, ends in met.items() if not ends and cell not in self.wrong]:
            self.fail(self.state.replace('state', 'conflict'), e,
                      f"{e['k'].split()[1]} landed, though both sides had changed (ours, theirs): { {k: (ours[k].value, target.now[k].value) for k in lost[:6]} }", lost)
        self.n['webs: cells joined'] += sum(cell[0] != 't' and bool(ends) and not ends[0].copies for cell, ends in met.items()) * e['k'].endswith('merge')
        self.n['webs: conflicts settled by choice'] += len(e.get('choices') or ())
        return not e['dry']

    def judge_refusal(self, e, target, plan, met, ours, truncated, gaps):
        self.n['webs: refusals'] += 1
        sides = [target, *(self.branches[e[name]] for name in ('from', 'since') if e.get(name))]
        choices = e.get('choices') or {}
        changed = {*met, *(cell for side in sides for cell, _ in side.late)} - {*choices} | self.wrong
        # docs/merge-details.md lets a merge into a branch refuse a change to a table with no key that main took from it and has since undone.
        main = self.branches['main']
        changed |= {k for k, ends in plan.items() if k[0] == 't' and target is not main and main in map(self.author.get, ends[0].past - target.now[k].past)}
        first = lambda ends: {k: v[0].value for k, v in ends.items() if v}
        shapes = [target.values() | first(plan) | side for side in ({}, {k: ours[k].value for k in met}, first(met))]
        misshapen = any(map(orphans, shapes)) or any(k[0] == 'f' for k in self.wrong) or self.strands_an_entry(e, ours, target.now)
        for c in e['conflicts']:
            row = re.search(r'"v":"([^"]*)"', c['said']) if c['cell'] == 't*' else None
            cell = 't' + row[1] if row else c['cell']
            fair = cell in changed or cell[-1] == '*' and any(k.startswith(cell[:-1]) for k in changed) or cell[0] == 'u' and truncated
            # With main in the web, a merge carries other clients' writes too, and one may have been left out.
            fair = fair or cell == '?' and any(re.match(gap, c['said']) for gap in gaps)
            if "may have changed a row's key" in c['said'] and cell in plan and bool(ours[cell].value) != bool(target.now[cell].value):
                fair = fair or any(side == 'theirs' and may_be_one_update(ours, target.now, cell, chosen) for chosen, side in choices.items())
            half = 'one half of a rename' in c['said'] and cell not in choices and any(choices.get(old) == 'theirs' for old in self.old_names(ours[cell]))
            if not fair and not (c['kind'] == 'tree_shape' and cell != '?' and (misshapen or half)):
                return self.object('conflict', e, f"{e['k'].split()[1]} reports what the target had not changed: {c['kind']} {c['said']}", [cell])
        if not e['conflicts']:
            self.object('conflict', e, 'refused with no report')

    def apply(self, e: Event, target: Branch, ends: Ends) -> None:
        ends = {cell: versions for cell, versions in ends.items() if versions}
        before = {cell: target.now[cell] for cell in ends}
        for cell, (first, *_) in ends.items():
            self.store(target, cell, first)
        self.open[target], self.columns[e['id']] = ends, target.columns()
        self.landed[e['id']] = e['s'], e['e'] - e['s'], {cell: (was, target.now[cell]) for cell, was in before.items() if was is not target.now[cell]}
        target.merges.append(e['id'])


def replay(events: list[Event], guesses: Guesses) -> Web:
    web = Web(events[0]['k'].split()[0], guesses)
    for e in events:
        web.step(e)
    return web


def guesses_that_fit(events: list[Event], cell: str, made: tuple[int, ...] = ()) -> Iterator[tuple[int, ...]]:
    web = replay(events, {cell: made})
    if not any(cell in cells for *_, cells in web.breaches):
        yield made
    for at, ways in list(enumerate(web.doubts[cell]))[len(made):MOST_DOUBTS]:
        for way in range(1, ways):
            yield from guesses_that_fit(events, cell, (*made, *[0] * (at - len(made)), way))


def judge_webs(events: list[Event], broke: Callable[[str, Event, str], None], n: Counter[str], family: str = 'web') -> None:
    """A cell that may have either of two pasts must fit one of them throughout."""
    webs = defaultdict(list)
    for e in events:
        if e['k'].startswith(family + ' '):
            webs[e['web']].append(e)
    n[family + 's'] = len(webs)
    for steps in webs.values():
        web = replay(steps, {})
        if doubted := {cell for *_, cells in web.breaches for cell in cells if web.doubts[cell]}:
            web = replay(steps, {cell: next(guesses_that_fit(steps, cell), ()) for cell in doubted})
        n.update(web.n)
        for promise, e, why, _ in web.breaches:
            broke(promise, e, f"web {e['web']}: {why}")
