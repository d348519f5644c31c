"""Judges the episodes of web.go and mounts.go."""
import re
from collections import defaultdict, namedtuple
from collections.abc import Set as AbstractSet
from itertools import takewhile

from routes import Event, Routes


def gist(message):
    return re.sub(r'p[0-9a-f]{5}[-/.]\S*|\b[0-9a-f]*\d[0-9a-f]*\b', '#', message)[:220].replace('\n', ' ')


# A version of a cell. Its past is the ids of the versions that its writer had received. An empty value is an absence.
# If it only chooses between others, its choices name them, latest first. A Chosen is such a version that a target is about to write.
Version = namedtuple('Version', 'id value past on_main choices', defaults=[()])
Choice = namedtuple('Choice', 'kept rejected again by')
Chosen = namedtuple('Chosen', 'value choices')
MAX_CHOICES = 8
NEVER = Version(0, '', frozenset(), True)
KEPT_SECONDS = 40


class Branch:
    def __init__(self, parent=None):
        self.now = defaultdict(lambda: NEVER, parent.now if parent else {})
        self.received = defaultdict(lambda: frozenset([0]), parent.received if parent else {})
        self.late = set(parent.late if parent else ())  # (cell, value) that a failed call may write at any time
        self.merges, self.parent = [], parent
        self.began = dict(self.now)
        self.cuts = parent.cuts if parent else frozenset()  # in its history, by forks and merges
        self.unseen = set(parent.unseen if parent else ())  # versions that it has received, and that a revert has left out
        self.twins = set(parent.twins if parent else ())  # versions of vague cells that a merge offered it again, perhaps as a new write of the same value
        self.gaps = {}  # by merge, the versions that its revert would leave out, and whether it would put them back instead

    def descends_from(self, other):
        return self is other or bool(self.parent) and self.parent.descends_from(other)

    def values(self):
        return {k: v.value for k, v in self.now.items() if v.value}


def chosen(kept, rejected, by, again=False):
    return Chosen(kept.value, (Choice(kept.id, rejected, again, by), *kept.choices)[:MAX_CHOICES])


def joined(base, ours, theirs, greatest=False):
    """What --combine makes of three values, or None. With --greatest, the first part is the column that it names."""
    if not (base and ours and theirs):
        return None
    parts = list(zip(base.split('|'), ours.split('|'), theirs.split('|')))
    if greatest and parts[0][0] not in parts[0][1:]:
        parts[0] = (max(parts[0][1:], key=int),) * 3
    return None if any(b != o != t != b for b, o, t in parts) else '|'.join(t if o == b else o for b, o, t in parts)


def promised_join(e, cell, bases, ours, theirs):
    """Whether docs/combining.md says that a merge joins two changes. Unlike lines, a column that both changed alike is a conflict."""
    greatest = bool(e.get('greatest')) and cell[0] == 'r'
    joins = {joined(base, ours, theirs, greatest) for base in bases}
    if not e['combine'] or cell[0] not in 'rgfo' or cell == 'f/big' or 'dir' in (ours, theirs) or len(bases) > 2 or len(joins) != 1 or None in joins:
        return False
    return cell[0] in 'fo' or not any(o != b != t for base in bases for b, o, t in list(zip(*(v.split('|') for v in (base, ours, theirs))))[greatest:])


def orphans(values):
    return [k for k, v in values.items() if v and k.startswith('f/') and k.count('/') > 1 and not values.get(k.rpartition('/')[0])]


class Web:
    """Replays one web by the rules of docs/architecture.md, "Merge", and docs/merging.md."""

    def __init__(self, broke, n):
        self.broke, self.n, self.sound = broke, n, True
        self.branches, self.versions, self.landed = defaultdict(Branch), [NEVER], {}
        self.added = defaultdict(int)  # by version, to the number of equal rows in the table with no key
        self.author = {}  # by version
        self.offered = defaultdict(set)  # by cell and the versions received, the values with which a source has been merged
        self.cuts = []  # for each, the cuts before it, its cells and its branch
        self.vague = set()  # cells of which a version may have been written that changed no value
        self.routes = Routes()
        self.received_by = {}  # by merge, what its target had received once it landed
        self.carried = {}  # by merge of a descendant, the other branches whose work it carried, and what its revert may leave out besides theirs

    def step(self, e: Event) -> None:
        kind = e['k'].split()[1]
        if kind == 'merge':
            refused, due = 'merge main into the target first' in e.get('declined', ''), self.routes.brings_main(e)
            self.n['webs: merges whose --since would bring main'] += due
            if refused != due:
                return self.fail('since', e, f"a merge that would {'' if due else 'not '}bring main's writes past --since was {'' if refused else 'not '}refused for that")
            if e['combine'] and (why := self.routes.doubt(e)):
                self.n['webs: merges in which nothing may join, for ' + why] += 1
                e = e | {'combine': False}
        getattr(self, kind)(e, self.branches[e['on']])
        if kind in ('merge', 'revert') and e['landed'] and not e['dry']:
            getattr(self.routes, kind)(e)

    def fail(self, promise, e, why):
        self.sound = False  # what follows would only repeat it
        self.broke(promise, e, f"web {e['web']}: {why}")

    def write(self, b, cell, value, choices=()):
        self.versions.append(version := Version(len(self.versions), value, b.received[cell], b is self.branches['main'], choices))
        self.author[version.id] = b
        if cell[0] == 't':
            self.added[version.id] = int(value or 0) - self.count(b.received[cell])
        b.now[cell], b.received[cell] = version, b.received[cell] | {version.id}

    def count(self, ids):
        """A row with no key has no identity, so each write adds or removes some equal rows, and a branch has the sum of those that it has received."""
        return sum(self.added[i] for i in ids)

    def cut(self, b):
        self.cuts.append((b.cuts, dict(b.now), b))
        b.cuts |= {len(self.cuts) - 1}
        return b.cuts

    def fork(self, e, _):
        self.cut(self.branches[e['from']])
        self.branches[e['on']] = Branch(self.branches[e['from']])
        self.routes.fork(e['on'], e['from'], e.get('snapshot', False))

    def set(self, e, b):
        for cell, value in e['cells'].items():
            self.write(b, cell, value)
            if e['unsure']:
                b.late.add((cell, value))
                self.vague.add(cell)

    def drop(self, e: Event, _: Branch) -> None:
        self.routes.discarded.add(e['on'])

    def truncate(self, e, b):
        self.write(b, 'U', '')
        self.n['webs: truncations of main'] += 1

    def compare(self, e, b, want, what):
        got = e['got']
        if wrong := {k: (got.get(k, ''), want.get(k, '')) for k in {*got, *want} if got.get(k) != want.get(k) and (k, got.get(k, '')) not in b.late}:
            self.fail('state', e, f'{what} (got, want): {dict(sorted(wrong.items())[:6])}')

    def read(self, e, b):
        self.n['webs: branches read whole'] += 1
        self.compare(e, b, b.values(), 'read')

    def ask(self, e, b):
        self.n['webs: queries that a node may answer itself'] += 1
        rows, n = {k: v for k, v in sorted(b.values().items()) if k[0] == 'r'}, e['n']
        group = lambda k: int(rows[k].split('|')[0]) % 100 if k in rows else None
        keys = {'key': [f'r{n}'], 'group': [k for k in rows if group(k) == n], 'page': [k for k in rows if int(k[1:]) >= n][:3],
                'join': [f"r{group(f'r{n}')}"], 'peers': [k for k in rows if group(k) == group(f'r{n}')]}[e['form']]
        if e['form'] == 'key' or all(b.now[k].value == v for k, v in b.late if k[0] == 'r'):
            self.compare(e, b, {k: rows[k] for k in keys if k in rows}, f"{e['form']} {n} through {e['door']}")

    def log(self, e, b):
        if e['got'] != b.merges[::-1]:
            self.fail('log', e, f"lists {e['got']}, and took {b.merges[::-1]}")

    def diff(self, e, b):
        """By docs/merging.md, "Diffs"."""
        other = self.branches[e['against']]
        own = b.descends_from(other)
        if own and (other is not b.parent or b.merges):
            return
        self.n['webs: diffs against ' + ('the parent' if own else 'another branch')] += 1
        before = b.began if own else other.now
        for cell in {*before, *b.now, *e['got']} - self.vague:
            was, now = before.get(cell, NEVER), b.now.get(cell, NEVER)
            op = 'modified' if was.value and now.value else 'added' if now.value else 'deleted'
            want = [[op, *((was.value, now.value) if cell[0] in 'rg' else ())]]
            if cell[0] == 't':
                more = int(now.value or 0) - int(was.value or 0)
                want = [['added' if more > 0 else 'deleted']] * abs(more)
            got = e['got'].get(cell, [])
            if cell[0] not in 'sx' and got != (want if was.value != now.value else []):
                return self.broke('diff', e, f"web {e['web']}: against {e['against']}, {cell} went from {was.value!r} to {now.value!r}, and is listed as {got}")

    def bases(self, cell, source, target):
        """What a merge's source showed when it had just the versions that both now have, since a choice may have kept an older one. Or else the latest of those."""
        ids = source.received[cell] & target.received[cell]
        common = [self.versions[i] for i in ids]
        return self.offered[cell, ids] or {v.value for v in common if not any(v.id in w.past for w in common)}

    def shared(self, cell, source, target):
        """A cell's version in each base of a merge: the latest cuts that both sides have."""
        common = source.cuts & target.cuts
        return [self.cuts[i][1].get(cell, NEVER) for i in common.difference(*(self.cuts[i][0] for i in common))]

    def gives_way(self, cell, version, other):
        """By docs/merging.md, "Choices": a choice gives way to a branch that has seen what it kept, and nothing that it rejected."""
        seen = other.received[cell] - other.unseen
        for c in version.choices:
            if c.rejected is not None and seen & ({c.rejected} | self.versions[c.rejected].past) - self.versions[c.kept].past - {c.kept}:
                return False
            if c.kept in seen:
                return True
        return False

    def despite_choice(self, e: Event, cell: str, end: Version, other: Version) -> Version | str | None:
        """What may become of a conflict with a choice that cannot give way. Every base must give the same join, unless a file or object is as in each, or equal on both sides."""
        bases = {v.value for v in self.shared(cell, self.branches[e['from']], self.branches[e['on']])}
        if cell[0] in 'fo' and (bases == {other.value} or end.value == other.value):
            return end
        joins = {joined(base, end.value, other.value, bool(e.get('greatest')) and cell[0] == 'r') for base in bases}
        return end.value if e['combine'] and cell != 'f/big' and joins == {end.value} else None

    def undoes_a_gap(self, cell: str, source: Branch, target: Branch) -> bool:
        """By docs/merging.md, "Leaving things out": a merge would add a row with no key whose removal its source has left out, or the reverse.
        That is a conflict whether or not the target has the change that was left out."""
        received = source.received[cell]
        return cell[0] == 't' and cell not in self.vague and self.count(received - target.received[cell]) * self.count(received & source.unseen) < 0

    def demand_joins(self, e, target, cells, bases):
        """Judges a merge's conflicts at those cells, given a function for a cell's bases."""
        source = self.branches[e['from']]
        for c in e['conflicts']:
            if (cell := c['cell']) in cells and cell not in self.vague and c['kind'] == 'both_changed':
                ours, theirs = source.now[cell].value, target.now[cell].value
                self.n['webs: conflicts that --combine left'] += e['combine']
                if promised_join(e, cell, values := bases(cell), ours, theirs):
                    return self.broke('join', e, f"web {e['web']}: {cell} was not joined (bases, ours, theirs): {values, ours, theirs}: {c['said']}")

    def plan(self, e, target, cells):
        """Returns the versions that arrive, and what may become of each cell that both sides have changed."""
        source, plan, met = self.branches[e['from']], {}, {}
        # By docs/merging.md, "Leaving things out": nothing is joined on top of a change that one side has reverted.
        unshared = lambda cell: any(v.id in source.unseen | target.unseen for v in self.shared(cell, source, target))
        for cell in cells:
            ours, theirs = source.now[cell], target.now[cell]
            if cell[0] == 'x' or ours.id in target.received[cell]:
                continue
            if self.undoes_a_gap(cell, source, target):
                self.n['webs: rows with no key whose opposite change was reverted'] += 1
                met[cell] = None
                continue
            if theirs.id not in source.received[cell] - source.unseen:
                if ours.choices and theirs.choices and ours.choices[-1].kept == theirs.choices[-1].kept:
                    plan[cell] = chosen(theirs, ours.choices[0].rejected, target)
                    continue
                end = ours if self.gives_way(cell, theirs, source) else theirs if self.gives_way(cell, ours, target) else None
                if end:
                    if self.routes.has_one_base(e) and not unshared(cell):
                        plan[cell] = end
                    else:
                        met[cell] = self.despite_choice(e | {'combine': e['combine'] and not unshared(cell)}, cell, end, theirs if end is ours else ours)
                    continue
            if theirs.id in source.unseen:
                # A revert has left the target's version out. A merge back keeps the schema, and has a conflict at each row, file and object,
                # but for equal files and objects, and rows with no key whose changes cancel.
                self.n['webs: cells that met a reverted version'] += 1
                if cell[0] == 's':
                    continue
                if ours.value != theirs.value or cell[0] not in 'fot':
                    met[cell] = ours if theirs.id in source.twins else None
                    continue
            if theirs.id in source.received[cell]:
                plan[cell] = ours
                continue
            if cell[0] == 't':
                met[cell] = str(max(self.count(source.received[cell] | target.received[cell]), 0) or '')
                continue
            # Both changed it. That may be refused unless a join is promised, and may land only in a way that loses neither change.
            bases = self.bases(cell, source, target)
            joins = {joined(base, ours.value, theirs.value, e.get('greatest') and cell[0] == 'r') for base in bases} - {None} if e['combine'] and cell != 'f/big' else ()
            if unshared(cell):
                self.n['webs: cells built on a reverted version'] += 1
                joins = ()
            if cell[0] in 'fo' and ours.value == theirs.value:
                # The same change is a later write too, which a revert must not overwrite. A removal or a directory stays the target's as well.
                met[cell] = ours._replace(choices=chosen(theirs, None, target, again=True).choices if ours.value in ('', 'dir') else ())
                continue
            # A choice between two bases is no side's untouched version.
            ours_same, theirs_same = ({v.value} == set(bases) if v.choices else v.value in bases for v in (ours, theirs))
            met[cell] = theirs if ours_same or ours.value == theirs.value else ours if theirs_same else min(joins) if joins else None
            if cell[0] in 'rg' and joins and isinstance(met[cell], Version):  # a joined row is the target's own write, even if it equals one side's
                met[cell] = met[cell].value
        seen = {cell for cell in met if target.now[cell].id not in source.unseen and not unshared(cell)}
        self.demand_joins(e, target, seen, lambda cell: [v.value for v in self.shared(cell, source, target)])
        return plan, met

    def merge(self, e, target):
        source = self.branches[e['from']]
        plan, met = self.plan(e, target, list(source.now))
        truncated = source.received['U'] != target.received['U']
        if self.land(e, target, plan, met, source.now, truncated):
            verdict, foreign = self.pass_gaps(e, source, target), self.foreign_work(source, target)
            target.cuts |= self.cut(source)
            for cell, ids in source.received.items():
                if cell[0] != 'x':
                    target.received[cell] |= ids
                    self.offered[cell, ids].add(source.now[cell].value)
            target.late |= {late for late in source.late if late[0][0] != 'x'}
            self.apply(e, target, plan)
            gap, _ = target.gaps[e['id']]  # a join holds the source's change, and is left out with it
            gap |= {target.now[cell].id for cell, end in plan.items() if isinstance(end, str | Chosen) and cell[0] != 't' and source.now[cell].id in gap}
            if foreign:
                own = {cell: verdict & ids | {target.now[cell].id} for cell, ids in source.received.items() if verdict & ids}
                self.carried[e['id']] = set(foreign), own, self.mixed(foreign, verdict, target)
            self.n['webs: merges that landed'] += 1

    def foreign_work(self, source: Branch, target: Branch) -> dict[Branch, dict[str, Version]]:
        """For each branch that a merge carries and that does not descend from its target, what it wrote or took meanwhile."""
        latest = lambda cuts: {self.cuts[i][2]: self.cuts[i][1] for i in sorted(cuts)}
        had = latest(target.cuts)
        return {b: {cell: v for cell, v in cells.items() if v != had.get(b, b.began).get(cell, NEVER)}
                for b, cells in latest(source.cuts - target.cuts).items() if not b.descends_from(target)}

    def mixed(self, foreign: dict[Branch, dict[str, Version]], descendants: AbstractSet[int], target: Branch) -> AbstractSet[str]:
        """By docs/merging.md, "Revert": the cells, and the whole kinds, in which descendants' work counts as those branches'."""
        work = [(cell, v) for cells in foreign.values() for cell, v in cells.items()]
        over = [(cell, v, w) for cell, v in work for i in descendants & target.received[cell] if v.id in (w := self.versions[i]).past]
        moved = {cell[0] for cell, v, w in over if (v.value not in ('', 'dir') if cell[0] in 'fo' else not w.value)}
        return {cell for cell, _ in work} | moved | {'t'}

    def left_by_revert(self, merge: int) -> AbstractSet[int]:
        """The descendants' versions that a revert leaves out, since its merge carried others' work too."""
        if merge not in self.carried:
            return set()
        foreign, own, mixed = self.carried[merge]
        everything = any(cell[0] == 's' for cell in self.landed[merge][2]) or any(self.branches[name] in foreign for name in self.routes.discarded)
        return {i for cell, ids in own.items() if everything or mixed & {cell, cell[0]} for i in ids}

    def pass_gaps(self, e, source, target):
        """By docs/merging.md, "Revert": a branch that reverts what it took from one that does not descend from it has left that out."""
        new = {i for cell, ids in source.received.items() for i in ids - target.received[cell]}
        target.unseen |= source.unseen & new
        target.twins |= source.twins | {source.now[cell].id for cell in self.vague & source.now.keys()} - new - source.unseen
        verdict = {i for i in new if source.descends_from(target) and self.author[i].descends_from(target)}
        target.gaps[e['id']] = new - target.unseen - verdict, False
        return verdict

    def is_own(self, cell: str, version: int | None, b: Branch) -> bool:
        """Whether a branch wrote a version, or inherited it from the ancestor that did."""
        began, author = b.began.get(cell, NEVER), self.author.get(version)
        return author is b or version in began.past | {began.id} and b.descends_from(author)

    def revert(self, e, target):
        began, took, changes = self.landed[e['merge']]
        if 'cannot be reverted' in e.get('declined', '') and (e['e'] - began > KEPT_SECONDS - 1 or took > 1):
            return  # it is no longer kept, or could not get its cut within a second
        plan, met, ours = {}, {}, defaultdict(lambda: NEVER)
        for cell, (before, after) in changes.items():
            ours[cell] = before.value
            since = list(takewhile(lambda c, wrote=after.id: c.kept != wrote, later := target.now[cell].choices))
            since = later[:len(since) + 1] if len(since) < len(later) else ()  # the choices that have only kept what the merge wrote
            if before.value == after.value and after.choices:  # the merge changed nothing there
                if target.now[cell] == after and cell[0] in 'fo':
                    plan[cell] = chosen(before, None, target)
            elif before.value == after.value:
                self.vague.add(cell)
            elif target.now[cell] == after:
                plan[cell] = before.value
            elif any(c.again or self.is_own(cell, c.rejected, target) for c in since):  # a later merge made the same change
                met[cell] = None
            elif since:  # another branch's choice may know the version by a name that the revert does not
                (plan if all(c.by is target for c in since) else met)[cell] = before.value
            elif cell[0] == 't':
                met[cell] = str(max(int(target.now[cell].value or 0) + int(before.value or 0) - int(after.value or 0), 0) or '')
            else:
                now = target.now[cell]
                rewritten = now.value == after.value and (now.value in ('', 'dir') or self.author[now.id] is target)
                met[cell] = now if now.value == before.value else before.value if rewritten else None
        if self.land(e, target, plan, met, ours, 'U' in target.now):
            self.apply(e, target, plan)
            if e['merge'] in target.gaps:
                ids, back = target.gaps[e['merge']]
                ids = ids | self.left_by_revert(e['merge'])
                target.unseen = target.unseen - ids if back else target.unseen | ids
                if not back and (ids or self.routes.took[e['merge']] and e['merge'] not in self.carried):  # so are the later versions that ours replaces
                    replaced = [cell for cell, side in (e.get('choices') or {}).items() if side == 'ours']
                    target.unseen |= {i for cell in replaced for i in target.now[cell].past - self.received_by[e['merge']][cell]}
                # What puts a gap's changes back holds them, as a join does, and is left out with them next time.
                redone = {target.now[cell].id for cell, end in plan.items() if back and isinstance(end, str) and cell[0] != 't' and ids & target.received[cell]}
                target.gaps[e['id']] = ids | redone, not back
            self.n['webs: reverts that landed'] += 1

    def land(self, e, target, plan, met, ours, truncated):
        """Judges a verdict. Returns whether the target changed, having added to the plan what became of each cell that both had changed."""
        for cell, side in (e.get('choices') or {}).items():
            kept, rejected = (ours[cell], target.now[cell])[::1 if side == 'ours' else -1]
            is_write = e['k'].endswith('merge') and cell[0] in 'rgkfo' and (cell in met or cell in self.vague)
            met[cell] = chosen(kept, rejected.id, target) if is_write else kept
        if 'after' in e:
            self.n['webs: merges with --after-merge'] += 1
            latest = ([0] + target.merges)[-1]
            if (overtaken := '"overtaken"' in e.get('declined', '')) != (e['after'] != latest):
                self.fail('after', e, f"a merge after {e['after']} was {'' if overtaken else 'not '}overtaken, and the target's latest is {latest}")
            if overtaken:
                return False
        self.n['webs: choices that a write made void'] += 'voided' in e
        if 'declined' in e:
            self.n['webs: declined: ' + gist(e['declined'])] += 1
            if not re.search(r': 422 ', e['declined']):
                self.fail('once', e, f"a sound call, or its repeat, was refused: {e['declined']}")
            return False
        value = lambda v: getattr(v, 'value', v)
        if not e['landed']:
            self.n['webs: refusals'] += 1
            changed = {*met, *self.vague} - set(e.get('choices') or ())
            # docs/merging.md lets a merge into a branch refuse a change to a table with no key that main took from it and has since undone.
            changed |= {k for k, v in plan.items() if k[0] == 't' and e['on'] != 'main' and getattr(v, 'on_main', False) and not target.now[k].on_main}
            ends = [target.values() | {k: value(v) for k, v in (plan | side).items()} for side in ({}, {k: ours[k] for k in met}, {k: v for k, v in met.items() if v is not None})]
            for c in e['conflicts']:
                row = re.search(r'"v":"([^"]*)"', c['said']) if c['cell'] == 't*' else None
                cell = 't' + row[1] if row else c['cell']
                fair = cell in changed or cell[-1] == '*' and any(k[0] == cell[0] for k in changed) or cell[0] == 'u' and truncated
                if not fair and not (c['kind'] == 'tree_shape' and cell != '?' and any(map(orphans, ends))):
                    self.broke('conflict', e, f"web {e['web']}: {e['k'].split()[1]} reports what the target had not changed: {c['kind']} {c['said']}")
                    break
            if not e['conflicts']:
                self.broke('conflict', e, f"web {e['web']}: refused with no report")
            return False
        if lost := [cell for cell, end in met.items() if end is None]:
            self.fail('conflict', e, f"{e['k'].split()[1]} landed, though both sides had changed (ours, theirs): { {k: (value(ours[k]), target.now[k].value) for k in lost[:6]} }")
        self.n['webs: cells joined'] += sum(isinstance(end, str) and cell[0] != 't' for cell, end in met.items()) * (e['k'] == 'web merge')
        self.n['webs: conflicts settled by choice'] += len(e.get('choices') or ())
        plan.update(met)
        return self.sound and not e['dry']

    def apply(self, e, target, plan):
        """A plan gives a version that arrives, or a value that the target writes as its own."""
        before = {cell: target.now[cell] for cell in plan}
        for cell, end in plan.items():
            if isinstance(end, str):
                self.write(target, cell, end)
            elif isinstance(end, Chosen):
                self.write(target, cell, *end)
            else:
                target.now[cell] = end
        self.landed[e['id']] = e['s'], e['e'] - e['s'], {cell: (was, target.now[cell]) for cell, was in before.items() if was != target.now[cell]}
        self.received_by[e['id']] = target.received.copy()
        target.merges.append(e['id'])


def judge_webs(events, broke, n, family='web', rules=Web):
    webs = defaultdict(lambda: rules(broke, n))
    for e in events:
        if e['k'].startswith(family + ' ') and (web := webs[e['web']]).sound:
            web.step(e)
    n[family + 's'] = len(webs)


def shown(steps, got, places, counts):
    """Returns the first of the counts for which a branch shows that many steps in those places, and no other."""
    have = {(p, i) for p in places if p != 'n' for i in got.get(p, [])}
    for count in counts:
        taken = [(s['place'], i) for i, s in enumerate(steps[:count]) if s['place'] in places]
        names = [max([-1] + [i for p, i in taken if p == 'n'])]
        unfinished = [[], [count] * (count < len(steps) and steps[count]['place'] == 'f')]
        if have == {t for t in taken if t[0] != 'n'} and not got.get('damaged') and ('n' not in places or got.get('n') == names and got.get('partial', []) in unfinished):
            return count


def wrong_mark(loss: Event, lost: bool, whole: bool) -> str | None:
    """By docs/local-mounts.md. A branch is whole if its mount was not released, or `release` said that it had sent everything."""
    if lost and not loss['marked']:
        return 'a branch that lacks a closed file is not marked'
    if whole and loss['marked']:
        return 'a branch whose mount sent everything is marked'
    if loss['fork'] != loss['marked']:
        return 'a branch and its new fork are not marked alike'
    if loss['marked'] and '"incomplete"' not in loss['before']:
        return 'a merge of a marked branch was not refused as incomplete'
    if loss['marked'] and (loss['marked after'] or loss['after'] or not loss['fork after']):
        return 'accepting the loss did not clear that one branch'
    return None


def judge_ladders(of, broke, n):
    tips = lambda got: {place: (len(steps), max(steps)) for place, steps in got.items() if steps}
    for e in of['ladder']:
        steps, given_up = e['steps'] or [], e.get('releasing', float('inf'))
        n[f"ladders: {'local' if e['local'] else 'default'} mounts, ended by {e['ending']}"] += 1
        done = lambda t, steps=steps: sum(s['e'] < t and 'err' not in s for s in steps)
        sure = max([i + 1 for i, s in enumerate(steps) if (s.get('synced') or s.get('seen')) and 'err' not in s], default=0)
        for i, s in enumerate(steps):
            if s.get('seen') is False and s['e'] < (e['s'] if e['ending'] == 'kill' else given_up):
                broke('instant', e, f'another mount did not see file {i}, which had been closed')
            if 'err' in s and s['e'] < (e['s'] if e['ending'] == 'kill' else given_up):
                broke('local', e, f"step {i} failed in a mount that nobody had stopped: {s['err']}")
        if 'failed' in e:
            broke('local', e, f"a mount that nobody had stopped could not send its changes: {e['failed']}")
        for cut in e['cuts']:
            n['ladders: forks and merges read whole'] += 1
            least, most = done(cut['s']), sum(s['s'] < cut['e'] for s in steps)
            if (count := shown(steps, cut['got'], set(cut['places']) | set('rofpn'), range(least, most + 1))) is None:
                broke('instant', e, f"{cut['on']} should show the first {least} to {most} steps, and shows (how many, last): {tips(cut['got'])}")
            elif any(other['s'] == cut['s'] and other['got'] != cut['got'] for other in e['cuts']):
                broke('instant', e, f"{cut['on']} differs from another fork of the same call")
            sure = max(sure, count or 0)
        # Rows and objects are all there. Files are as the mount once had them, since its last acknowledgement.
        got, every = e['last']['got'], range(done(float('inf')), len(steps) + 1)
        least = every[0] if 'released' not in e else max(sure, done(given_up) * e['synced'])
        if shown(steps, got, 'rxo', every) is None or shown(steps, got, 'fpn', range(least, len(steps) + 1)) is None:
            broke('local' if e['local'] else 'instant', e, f"after {e['ending']}, {least} to {len(steps)} steps should be left, and these are (how many, last): {tips(got)}")
        if loss := e.get('loss'):
            n['ladders: marked as incomplete'] += loss['marked']
            lost = shown(steps, got, 'fpn', range(done(given_up), len(steps) + 1)) is None
            if why := wrong_mark(loss, lost, whole='released' not in e or e['synced']):
                broke('loss', e, f"after {e['ending']}, {why}: {loss}")
    for e in of['ladder refusal']:
        n['ladders: refused as owned'] += 1
        if '"owned"' not in e['err']:
            broke('once', e, f"a sound call, or its repeat, was refused: {e['err']}")
    for e in of['ladder conflict']:
        broke('conflict', e, f"refused though the target had not changed: {e['got'][:3]}")
