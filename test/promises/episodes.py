"""Judges the episodes of web.go and mounts.go."""
import re
from collections import defaultdict

from pasts import NEVER, Event, Meeting, Past, Version


def gist(message):
    return re.sub(r'p[0-9a-f]{5}[-/.]\S*|\b[0-9a-f]*\d[0-9a-f]*\b', '#', message)[:220].replace('\n', ' ')


KEPT_SECONDS = 40
REMEMBERED_COPIES = 8  # how far a version's record is sure to reach
Ends = dict[str, list[Version]]  # by cell, the versions that a merge may leave


class Branch:
    def __init__(self, parent=None):
        self.now = defaultdict(lambda: NEVER, parent.now if parent else {})
        self.received = set(parent.received if parent else ())  # versions that no merge offers it again
        self.given_back = set(parent.given_back if parent else ())  # those that it does not pass on as received
        self.late = set(parent.late if parent else ())  # (cell, value) that a failed call may write at any time
        self.merges, self.parent, self.discarded = [], parent, False
        self.began = dict(self.now)
        self.cuts = parent.cuts if parent else frozenset()  # in its history, by forks and merges
        self.snapshot, self.began_cuts = False, self.cuts
        self.inherited = {}  # by name, each ancestor as it was at the fork

    def descends_from(self, other):
        return self is other or bool(self.parent) and self.parent.descends_from(other)

    def values(self):
        return {k: v.value for k, v in self.now.items() if v.value}


def is_column(cell: str) -> bool:
    return cell.startswith('sc')


def orphans(values):
    return [k for k, v in values.items() if v and k.startswith('f/') and k.count('/') > 1 and not values.get(k.rpartition('/')[0])]


class Web:
    """Replays one web by the rule of docs/merging.md. Where that allows several outcomes, the next read says which it was."""

    def __init__(self, broke, n, family):
        self.broke, self.n, self.sound = broke, n, True
        self.state = {'web': 'state', 'part': 'partial'}[family]
        self.branches, self.landed = defaultdict(Branch), {}
        self.added = {}  # by version, to the number of equal rows in the table with no key
        self.author = {}  # by version
        self.cuts = []  # for each, the cuts before it, its cells and its branch
        self.vague = set()  # cells of which a version may have been written that changed no value
        self.blurred = set()  # cells that a revert may have given back or overruled
        self.foreign = {}  # by merge, the branches whose work its revert gives back, or takes again, and whether that is all of it
        self.reverts = set()  # the ids of those that landed
        self.left_out = False  # whether a merge may have left out writes of main's
        self.open = {}  # by branch and cell, the versions that the last merge may have left

    def step(self, e: Event) -> None:
        getattr(self, e['k'].split()[1])(e, self.branches[e['on']])

    def fail(self, promise, e, why):
        self.sound = False  # what follows would only repeat it
        self.broke(promise, e, f"web {e['web']}: {why}")

    def store(self, b: Branch, cell: str, version: Version) -> None:
        if cell[0] == 't':
            self.added[version] = int(version.value or 0) - self.count(version.earlier)
        b.now[cell] = version
        b.received.add(version)
        self.author.setdefault(version, b)

    def write(self, b, cell, value):
        self.store(b, cell, Version(value, b.now[cell].past))

    def count(self, versions: Past) -> int:
        """A row with no key has no identity, so each write adds or removes some equal rows, and a branch has the sum of those in its past."""
        return sum(self.added[v] for v in versions)

    def counted(self, versions: Past) -> Version:
        return Version(str(max(self.count(versions), 0) or ''), versions)

    def cut(self, b):
        self.cuts.append((b.cuts, dict(b.now), b))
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
                self.vague.add(cell)

    def drop(self, _: Event, b: Branch) -> None:
        b.discarded = True

    def truncate(self, e, b):
        self.write(b, 'U', '')
        self.n['webs: truncations of main'] += 1

    def compare(self, e, b, want, what):
        got = e['got']
        if wrong := {k: (got.get(k, ''), want.get(k, '')) for k in {*got, *want} if got.get(k) != want.get(k) and (k, got.get(k, '')) not in b.late}:
            self.fail(self.state, e, f'{what} (got, want): {dict(sorted(wrong.items())[:6])}')

    def read(self, e, b):
        self.n['webs: branches read whole'] += 1
        for cell, ends in self.open.pop(b, {}).items():
            if b.now[cell] is ends[0]:
                shown = [end for end in ends if end.value == e['got'].get(cell, '')] or ends[:1]
                self.store(b, cell, shown[0])
                self.vague |= {cell for end in shown if end.earlier != shown[0].earlier}  # a merge may have recorded either
                if cell in (changes := self.landed[b.merges[-1]][2]):
                    changes[cell] = changes[cell][0], b.now[cell]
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
        passed = source.cuts - target.cuts if e.get('exclude') else since.cuts - target.cuts
        self.left_out |= bool(e.get('exclude')) and not source.parent or any(not self.cuts[i][2].parent for i in passed)
        plan: Ends = {}
        met: Ends = {}  # those at which a conflict is allowed
        for cell in self.offers(e, source, target, since):
            m = meet(cell)
            if cell[0] == 't':
                if brought := m.ours.past - m.theirs.past - target.received - m.since.past:
                    (plan if m.theirs.past | brought == m.ours.past else met)[cell] = [self.counted(m.theirs.past | brought)]
            elif cell in self.blurred:
                met[cell] = m.anything()
            elif (end := m.plain()) and not (m.has_choice() and self.may_be_reclaimed(m)):
                plan[cell] = [end]
            else:
                met[cell] = [*filter(None, [end]), *m.settlements()]
        if source.snapshot and source.began_cuts <= target.cuts and not (e['landed'] or e['conflicts'] or 'declined' in e):
            return  # by docs/merging.md, nothing lands from a snapshot in the target's own past
        met |= {cell: [meet(cell).choose(side)] for cell, side in choices.items()}
        for c in e['conflicts']:
            if (cell := c['cell']) in met.keys() - self.vague - self.blurred and c['kind'] == 'both_changed':
                self.n['webs: conflicts that --combine left'] += e['combine']
                if any(meet(cell).must_join(cells.get(cell, NEVER)) for cells in self.kept(source, target, since)):
                    self.broke('join', e, f"web {e['web']}: {cell} was not joined (ours, theirs): {source.now[cell].value, target.now[cell].value}: {c['said']}")
        if not self.land(e, target, plan, met, source.now, source.now['U'].origin != target.now['U'].origin):
            return
        brought_cuts = self.cut(source) - target.cuts - since.cuts
        owners = {self.cuts[i][2] for i in brought_cuts}
        self.foreign[e['id']] = (foreign := {b for b in owners if not b.descends_from(target)}), foreign == owners
        target.cuts |= brought_cuts
        target.received |= set() if e.get('since') else source.received - source.given_back
        target.late |= {late for late in source.late if late[0][0] != 'x'}
        self.apply(e, target, plan | met)
        self.n['webs: merges that landed' + ' with since' * bool(e.get('since')) + ' with exclusions' * bool(e.get('exclude'))] += 1

    def revert(self, e: Event, target: Branch) -> None:
        began, took, changes = self.landed[e['merge']]
        if 'cannot be reverted' in e.get('declined', '') and (e['e'] - began > KEPT_SECONDS - 1 or took > 1):
            return  # it is no longer kept, or could not get its cut within a second
        foreign, wholly = self.foreign[e['merge']]
        plan: Ends = {}
        met: Ends = {}
        ours = defaultdict(lambda: NEVER)
        for cell, (before, after) in changes.items():
            now = target.now[cell]
            ours[cell] = restored = Version(before.value, before.past if foreign else now.past)
            untouched = now.within(after.past) and after.within(now.past) and not any(v.again and v not in after.past for v in now.line)
            if cell[0] == 't':
                past = now.past - (after.earlier - before.past) | before.past - after.earlier if foreign else now.past
                ours[cell] = Version(str(max(int(now.value or 0) + int(before.value or 0) - int(after.value or 0), 0) or ''), past)
                (plan if now is after else met)[cell] = [ours[cell]]
            elif cell[0] == 's' and foreign and untouched:  # which is no change of the target's own
                plan[cell] = [before]
            elif cell[0] == 's' and foreign and now.value == before.value == '':  # it gives back what it has dropped, and so has no drop to offer
                met[cell] = [before]
            elif after.stayed and not (foreign and (untouched or cell[0] not in 'fo')):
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
        if not self.land(e, target, plan, met, ours, 'U' in target.now):
            return
        self.apply(e, target, plan | met)
        self.foreign[e['id']] = foreign, True
        for before, after in changes.values() if foreign else ():
            target.given_back = (target.given_back | {v for v in after.earlier - before.past if self.author[v] in foreign}) - before.past
        self.reverts.add(e['id'])
        if foreign and not wholly:  # by docs/merging.md, "Revert", reclaim has a say in what becomes of the descendants' work
            self.blurred |= {cell for cell, (before, after) in changes.items()
                             if cell[0] not in 'st' and not foreign & {self.author[v] for v in after.past - before.past}}
        self.n['webs: reverts that landed'] += 1

    def land(self, e, target, plan, met, ours, truncated):
        """Judges a verdict, and returns whether the target changed."""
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
        if not e['landed']:
            self.judge_refusal(e, target, plan, met, ours, truncated)
            return False
        if lost := [cell for cell, ends in met.items() if not ends]:
            self.fail(self.state.replace('state', 'conflict'), e,
                      f"{e['k'].split()[1]} landed, though both sides had changed (ours, theirs): { {k: (ours[k].value, target.now[k].value) for k in lost[:6]} }")
        self.n['webs: cells joined'] += sum(cell[0] != 't' and bool(ends) and not ends[0].copies for cell, ends in met.items()) * e['k'].endswith('merge')
        self.n['webs: conflicts settled by choice'] += len(e.get('choices') or ())
        return self.sound and not e['dry']

    def judge_refusal(self, e, target, plan, met, ours, truncated):
        self.n['webs: refusals'] += 1
        changed = {*met, *self.vague} - set(e.get('choices') or ())
        # docs/merging.md lets a merge into a branch refuse a change to a table with no key that main took from it and has since undone.
        main = self.branches['main']
        changed |= {k for k, ends in plan.items() if k[0] == 't' and target is not main and main in map(self.author.get, ends[0].past - target.now[k].past)}
        first = lambda ends: {k: v[0].value for k, v in ends.items() if v}
        shapes = [target.values() | first(plan) | side for side in ({}, {k: ours[k].value for k in met}, first(met))]
        for c in e['conflicts']:
            row = re.search(r'"v":"([^"]*)"', c['said']) if c['cell'] == 't*' else None
            cell = 't' + row[1] if row else c['cell']
            fair = cell in changed or cell[-1] == '*' and any(k[0] == cell[0] for k in changed) or cell[0] == 'u' and truncated
            # With main in the web, a merge carries other clients' writes too, and one may have been left out.
            fair = fair or cell == '?' and self.left_out
            if not fair and not (c['kind'] == 'tree_shape' and cell != '?' and any(map(orphans, shapes))):
                return self.broke('conflict', e, f"web {e['web']}: {e['k'].split()[1]} reports what the target had not changed: {c['kind']} {c['said']}")
        if not e['conflicts']:
            self.broke('conflict', e, f"web {e['web']}: refused with no report")

    def apply(self, e: Event, target: Branch, ends: Ends) -> None:
        before = {cell: target.now[cell] for cell in ends}
        for cell, (first, *_) in ends.items():
            self.store(target, cell, first)
        self.open[target] = ends
        self.landed[e['id']] = e['s'], e['e'] - e['s'], {cell: (was, target.now[cell]) for cell, was in before.items() if was is not target.now[cell]}
        target.merges.append(e['id'])


def judge_webs(events, broke, n, family='web'):
    webs = defaultdict(lambda: Web(broke, n, family))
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
        for kill in e.get('kills') or []:
            n['ladders: mount processes killed, with an heir'] += 1
            pause = kill['e'] - kill['s']
            if not kill['survived']:
                broke('heir', e, 'a mount ended with its process')
            elif e['local'] and pause > 3:  # a default mount may be waiting for the cluster
                broke('time', e, f'a local mount paused for {pause:.1f} s after its process was killed')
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
