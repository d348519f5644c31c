"""Judges the record of moves.go.

A branch's resets divide its life into eras. Each starts with the marks of its snapshot, and gains those written in it, and main's at each rebase.
A read must fit an era in which it may have run. What it shows narrows when the resets and writes took effect, and every other read must fit that too."""
import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from episodes import gist
from faults import Event, excused, lacks_a_connection, meets, timed_out, unknown_to_its_mount

Breach = tuple[str, str]
FILES, OBJECTS, MAINS = 'nfpe', 'ojw', 'mw'


class Write:
    def __init__(self, e: Event) -> None:
        error = e.get('err', '')
        self.marks, self.s = set(e['marks']), e['s']
        self.refused = e.get('refused') or 'SQLSTATE 40001' in error
        # A write that failed may land at any later time, unless a reset dropped it. It must show from `sure` on.
        self.latest = e.get('dropped after', math.inf if error and 'stale file' not in error.lower() else e['e'])
        self.sure = math.inf if error or self.refused or 'dropped after' in e else e['e']
        self.era: int | None = None


class History:
    def __init__(self, tree: Event) -> None:
        self.reads = [r | {'got': r['got'] or []} for r in tree['reads'] if 'err' not in r]
        copies = {r['copy']: set(r['got']) for r in self.reads if 'copy' in r}
        self.bases: list[set[str]] = [set()]
        self.starts = [[-math.inf, -math.inf]]  # the earliest and latest instant of each era's reset
        self.rebases: list[list[Event]] = [[]]
        for move in landed_moves(tree):
            if move['call'] == 'rebase':
                self.rebases[-1].append(move)
            else:
                self.bases.append(copies[move['to']])
                self.starts.append([move['s'], move['e']])
                self.rebases.append([])
        self.starts.append([math.inf, math.inf])
        self.writes = {mark: w for w in map(Write, tree['writes']) for mark in w.marks}
        self.places = defaultdict(set)
        for mark in self.writes:
            self.places[mark[0]].add(mark)

    def may(self, mark: str, era: int, by: float) -> bool:
        w = self.writes[mark]
        if mark in self.bases[era]:
            return True
        if mark[0] in MAINS:
            return w.s < by and any(w.s < r['e'] and r['s'] < by for r in self.rebases[era])
        return w.era in (None, era) and w.s < min(by, self.starts[era + 1][1]) and w.latest > self.starts[era][0]

    def must(self, mark: str, era: int, at: float) -> bool:
        w = self.writes[mark]
        if mark in self.bases[era]:
            return True
        if mark[0] in MAINS:
            return any(w.sure < r['s'] and r['e'] < at for r in self.rebases[era])
        return w.sure < at and (w.era == era or w.s > self.starts[era][1])

    def fresh(self, read: Event, era: int) -> list[str]:
        return [mark for mark in read['got'] if mark not in self.bases[era] and mark[0] not in MAINS]

    def misfits(self, read: Event, era: int) -> set[str]:
        """The marks that the read should not show, or should not lack, had it run in that era."""
        got, at = set(read['got']), read['s']
        asked = {m for m in read.get('marks', []) if m in self.writes}.union(*(self.places[p] for p in read.get('places', '')))
        halves: set[str] = set()
        if read.get('instant'):
            shown = [self.writes[mark] for mark in self.fresh(read, era)]
            at = max([at] + [w.s for w in shown])
            halves = halves.union(*(w.marks for w in shown))
        return {m for m in got if not self.may(m, era, read['e'])} | {m for m in asked - got if self.must(m, era, at) or m in halves and m[0] != 'f'}

    def narrow(self, read: Event, eras: list[int]) -> None:
        first, after = self.starts[eras[0]], self.starts[eras[-1] + 1]
        first[1], after[0] = min(first[1], read['e']), max(after[0], read['s'])
        for mark in self.fresh(read, eras[0]) if len(eras) == 1 else []:
            w = self.writes[mark]
            w.era, first[1], after[0] = eras[0], min(first[1], w.latest), max(after[0], w.s)
            if mark[0] not in FILES:  # a mount shows its own writes before it acknowledges them
                w.sure = min(w.sure, read['e'])

    def breaches(self) -> Iterator[Breach]:
        """Yields the first read that is wrong about each set of places. No wrong read narrows anything."""
        reads, told, known = self.reads, set(), None
        while known != (known := ([tuple(s) for s in self.starts], [(w.era, w.sure) for w in self.writes.values()])):
            pending, reads = reads, []
            for r in pending:
                wrong, why = self.fit(r)
                if not why:
                    reads.append(r)
                elif (places := frozenset(m[0] for m in wrong)) not in told:
                    told.add(places)
                    yield 'move', f'{describe(r)} {why}'

    def fit(self, r: Event) -> tuple[set[str], str]:
        if wrong := {m for m, times in Counter(r['got']).items() if times > 1 or m not in self.writes or self.writes[m].refused}:
            return wrong, f'shows what is doubled, damaged, refused or never written: {sorted(wrong)[:6]}'
        misfits = {era: self.misfits(r, era) for era in range(len(self.bases)) if self.starts[era][0] <= r['e'] and r['s'] <= self.starts[era + 1][1]}
        if r.get('instant'):
            eras = [era for era, marks in misfits.items() if not marks]
        else:  # each mark may have been read in an era of its own
            eras = list(misfits) if misfits and not set.intersection(*misfits.values()) else []
        if eras:
            self.narrow(r, eras)
            return set(), ''
        why = {era: sorted(('has ' if m in r['got'] else 'lacks ') + m for m in marks)[:6] for era, marks in misfits.items()}
        return min(misfits.values(), key=len, default=set()), f'fits no state. By the number of resets before it: {why}'


def describe(e: Event) -> str:
    what = e.get('call') or e.get('kind') or ('read' if 'instant' in e else 'write') + ' through an open file of' * bool(e.get('held open'))
    return f"the {what} {e.get('copy') or e.get('marks') or e.get('places') or ''} from {e['s']:.3f} to {e['e']:.3f}"


def landed_moves(tree: Event) -> list[Event]:
    return [c for c in tree['calls'] if c['call'] in ('reset', 'rebase') and c['ok']]


def relocations(tree: Event) -> list[Event]:
    return [c for c in tree['calls'] if c['call'] == 'relocation']


def decided(relocation: Event) -> bool:
    """Whether its answer says that the branch has left its host, or is bound to."""
    return relocation['ok'] or bool(re.search(r'the relocation of "[^"]*" (is decided|has happened)', relocation['err']))


def departures(tree: Event, faults: list[Event]) -> Iterator[Event]:
    """When the branch may have left a host. A relocation that a fault kept from ending does so by the cluster's repair."""
    for c in filter(decided, relocations(tree)):
        yield c | {'e': max([c['e']] + [f['e'] for f in faults if not c['ok'] and meets(c, [f])])}


def reverted_on_main(of: dict[str, list[Event]]) -> list[Event]:
    """For each merge that main has reverted, the time for which main may have shown it, and when the revert began."""
    webs = [e for kind in ('web merge', 'web revert', 'part merge', 'part revert') for e in of[kind] if e['on'] == 'main' and e['landed'] and not e['dry']]
    began = {e['id']: e['s'] for e in webs} | {e['table']: e['s'] for e in reversed(of['migration'])}
    reverts = [(e['merge'], e) for e in webs if 'merge' in e] + [(e['table'], e) for e in of['migration'] if e['what'] == 'revert' and e['landed']]
    began |= {e['merge']: e['merging'] for e in of['late revert']}
    reverts += [(e['merge'], e) for e in of['late revert'] if e['landed']]
    return [{'s': began[merge], 'e': e['e'], 'reverting': e['s']} for merge, e in reverts]


def judge_answers(tree: Event, plan: Event, faults: list[Event], reverted: list[Event], n: Counter[str]) -> Iterator[Breach]:
    """Only a fault, or a move as docs/reset.md describes, excuses a call that fails."""
    resets, rebases = ([c for c in tree['calls'] if c['call'] == name] for name in ('reset', 'rebase'))
    for c in tree['calls']:
        n[f"moves: {c['call']} " + ('done' if c['ok'] else 'declined: ' + gist(c['err']) if 'err' in c else 'refused')] += 1
        if c['call'] == 'relocation':
            why = c.get('err', '')
            explained = 'no other row host' in why or meets(c, faults)
            if decided(c) and c['to'] == c['from'] or why and not explained:
                yield 'handle', f"{describe(c)} left it on {c['to']}: {why}"
        elif 'err' in c:
            overtaken = c['call'] == 'merge' and 'overtaken' in c['err'] and meets(c, resets + rebases)
            # After a rebase, any merge from before it counts as the branch's.
            holds_reverted = '--drop-left-out' in c['err'] and any(
                r['reverting'] < c['e'] and meets(r, [earlier for earlier in rebases if earlier['ok'] and earlier['e'] < c['s']]) for r in reverted)
            if not overtaken and not holds_reverted and not (meets(c, faults) and any(word in c['err'] for word in ('"owned"', 'transaction', 'session'))):
                yield 'handle', f"{describe(c)} was refused: {c['err']}"
        elif c.get('clashes'):
            if c['ok'] or ['clash' in conflict['Key'] for conflict in c['conflicts']] != [True]:
                yield 'conflict', f"{describe(c)} should have had one conflict, and had {c['conflicts']}"
        elif not c['ok']:
            yield 'conflict', f"{describe(c)} was refused though only one side had changed: {c['conflicts'][:3]}"
    for e in tree['writes'] + tree['reads']:
        place, error = (e.get('marks') or [e['places']])[0][0], e.get('err', '')
        if 'dropped after' in e and place == 't' and 'SQLSTATE 40001' not in error and not (error and excused(e, faults)):
            yield 'handle', f"{describe(e)} was open across a reset, and its commit gave {error or 'no error'}"
        if not error or excused(e, faults) or unknown_to_its_mount(e, faults, landed_moves(tree) + relocations(tree)):
            continue
        if lacks_a_connection(e, plan, real=place == 'x' and tree['side'] == 'real'):
            n['moves: calls that found no connection free'] += 1
            continue
        if timed_out(error):
            yield 'time', f'{describe(e)} got no answer, though there was no fault'
            continue
        said = 'StatusCode: 503' if place in OBJECTS else 'tale file' if place in FILES else 'SQLSTATE 40001'
        ended = place == 'x' and tree['side'] == 'real' and meets(e, resets + relocations(tree))
        if place in MAINS or not (ended or said in error and meets(e, resets + (rebases + relocations(tree)) * (place in 'to'))):
            yield 'handle', f'{describe(e)} failed, and no fault or move explains how: {error}'


def may_end(fault: Event, session_door: str | None) -> bool:
    """A fault of nodes alone ends only the sessions at their doors."""
    return fault['fault'].split(':')[1] not in ('node', 'two', 'standby') or (session_door or 'node') in fault['on']


def keeps_its_identity(tree: Event, lodgers: list[Event]) -> bool:
    """Its host changes only by a relocation that was asked for, or away from one that has failed over to another's machine."""
    (number, home, rest), (last_number, last_home, last_rest) = ((tree[key] + '  ').split(' ', 2) for key in ('identity', 'last identity'))
    since = tree.get('s', 0)
    for c in [*relocations(tree), {'from': last_home, 'to': last_home, 's': math.inf, 'e': math.inf}]:
        if c['from'] != home and not meets({'s': since, 'e': c['e']}, [e for e in lodgers if e['on'] == home]):
            return False
        home, since = c['to'], c['s']
    return (number, rest) == (last_number, last_rest)


def judge_handle(tree: Event, faults: list[Event], lodgers: list[Event], doors: dict[str, str], n: Counter[str]) -> Iterator[Breach]:
    if not keeps_its_identity(tree, lodgers):
        yield 'handle', f"it was {tree['identity']}, and is {tree['last identity']}"
    if (logged := [m['Move'] for m in reversed(tree['log'] or []) if m['Move']]) != (made := [m['call'] for m in landed_moves(tree)]):
        yield 'log', f'its log has {logged}, and not {made}'
    for last, visit in zip(tree['idle'], tree['idle'][1:]):
        near = [f for f in faults if may_end(f, doors.get(visit.get('door')))]
        if 'new' not in visit and not ('err' in visit and excused(visit | {'since': last['s']}, near)):
            n['moves: idle sessions asked afterwards'] += 1
            left = '57P01' in visit.get('err', '') and meets({'s': last['s'], 'e': visit['e']}, [*departures(tree, faults)])
            if visit.get('got') != ['setting table t t'] and not left:
                yield 'handle', f"at {visit['s']:.3f} an idle session gave {visit.get('got') or visit.get('err')}"
    for target in tree['untouched']:
        if target['got']:
            yield 'move', f"{describe(target)} left {target['got'][:6]}"


def ended_by_move(e: Event, trees: list[Event]) -> bool:
    """A reset can end a session of a real database, in words that also serve for a discard."""
    return 'its branch discarded or reset' in e['err'] and any(
        t['on'] == e['on'] and t['side'] == 'real' and meets(e, landed_moves(t)) for t in trees)


def judge_moves(of: dict[str, list[Event]], broke: Callable[[str, Event, str], None], n: Counter[str]) -> None:
    faults = of['fault']
    reverted = reverted_on_main(of)
    # A host that lags takes no branch, even with no fault. That must be the exception.
    tried = [c for tree in of['tree'] for c in relocations(tree)]
    done, no_host = sum(c['ok'] for c in tried), sum('no other row host' in c.get('err', '') and not meets(c, faults) for c in tried)
    if tried and done <= no_host:
        broke('handle', of['plan'][0], f'{done} of {len(tried)} relocations were done, and {no_host} found no host though there was no fault')
    for tree in of['tree']:
        moves = landed_moves(tree)
        n[f"moves: under {tree['mounted']} mounts"] += len(moves)
        n['moves: with a real database'] += len(moves) * (tree['side'] == 'real')
        n['moves: during a fault'] += sum(meets(m, of['fault']) for m in moves)
        for what in 'reads', 'writes':
            n[f'moves: {what}'] += len(tree[what])
            n[f'moves: {what} that race one'] += sum(meets(e, moves) for e in tree[what])
        for promise, why in *History(tree).breaches(), *judge_answers(tree, of['plan'][0], faults, reverted, n), *judge_handle(tree, faults, of['rehoused'], of['plan'][0].get('doors', {}), n):
            broke(promise, tree, f"{tree['mounted']} mounts: {why}")
