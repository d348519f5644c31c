"""Judges the webs of parts.go, by "Leaving things out" and "Leaving earlier changes out" in docs/merging.md.

What is left out is not received. A cell of which nothing has been left out is judged as in any web. For the others the documents
allow a conflict, unless --combine can land a later change alone. So the judge holds a merge that lands to a few outcomes,
and learns which it was from the next read."""
from collections import defaultdict

from episodes import Branch, Web, joined


class Alone(str):
    """What --combine makes of a later change, without the one under it that is left out."""


class Part(Web):
    def __init__(self, broke, n):
        super().__init__(broke, n)
        self.inherited = defaultdict(dict)  # by branch and ancestor, as it was at the fork
        self.merged_in = defaultdict(set)  # by branch, those whose writes it has been offered by a merge
        self.declined = defaultdict(set)  # by branch, versions that no merge may offer it again
        self.excused = defaultdict(set)  # by branch, versions that a merge need not offer it
        self.has_main = False  # whether its merges can carry other clients' writes
        self.left_others = False  # whether one that landed may have left out such writes
        self.left = set()  # cells of which something has been left out
        self.dropped = set()  # those of them that a merge has passed over whole
        self.settled = set()  # cells that a choice, a join or equal changes have settled
        self.open = {}  # by cell, the outcomes that the last merge was allowed, what its source had received, and what stays owed
        self.alone = {}  # by version that a join of a later change alone wrote, the source's version, and those under it that can still be merged

    def fork(self, e, b):
        super().fork(e, b)
        self.inherited[e['on']] = self.inherited[e['from']] | {e['from']: Branch(self.branches[e['from']])}
        self.merged_in[e['on']] = set(self.merged_in[e['from']])
        self.excused[e['on']] = set(self.excused[e['from']])

    def taken(self, cell, source, target, base):
        """The source's latest version that the target has joined alone, if this merge leaves out nothing newer, and brings nothing that is under it."""
        has, omitted = target.received[cell], base.received[cell] if base else frozenset()
        if joins := [(v, owed) for i, (v, owed) in self.alone.items() if i in has and v.id in source.received[cell] - has]:
            version, owed = joins[-1]
            if omitted <= has | version.past | {version.id} and owed <= has | omitted:
                return version

    def outcomes(self, e, cell, source, target, base):
        """The versions or values that a cell may have once the merge has landed, where something of it is or was left out."""
        ours, theirs = source.now[cell], target.now[cell]
        bases = self.bases(cell, source, target)
        if cell in self.settled | self.vague:
            earlier = [self.versions[i].value for i in source.received[cell] | target.received[cell]]
            return [theirs, ours, *filter(None, (joined(value, ours.value, theirs.value) for value in earlier if e['combine']))]
        if ours.id in target.received[cell] | self.declined[e['on']] or ours.value == theirs.value:
            return [theirs]
        excused = self.excused[e['on']]
        stays = [theirs] * (ours.id in excused or ours.value in bases or bool(base) and ours.value == base.now[cell].value)
        alone = lambda under: [Alone(value) for value in [joined(under.value, ours.value, theirs.value)] if value and e['combine']]
        if taken := self.taken(cell, source, target, base):  # that version has arrived, and only what is new is joined again
            return stays + ([theirs] if ours == taken else alone(taken))
        if base and (under := base.now[cell]).id not in target.received[cell] and under.value not in (theirs.value, *bases):
            return stays + alone(under)  # it was written on top of a change that is left out
        if theirs.id in source.received[cell] or theirs.value in bases:
            return stays + [ours]
        return stays + list(filter(None, (joined(value, ours.value, theirs.value) for value in bases if e['combine'])))

    def merge(self, e, target):
        source, since, choices = self.branches[e['from']], e.get('since'), e.get('choices') or {}
        base = since and (self.inherited[e['from']].get(since) or self.branches[since])
        news = {cell: ids - target.received[cell] for cell, ids in source.received.items()}
        self.has_main |= 'main' in (e['from'], e['on']) or list(self.routes.parents.values()).count('main') > 1
        if not self.has_main and 'declined' not in e and self.routes.is_stranded(e):
            self.n['parts: merges of a branch whose copies --since has skipped'] += 1
            others = [c for c in e['conflicts'] if 'which this merge cannot land' not in c['said']]
            if others == e['conflicts']:
                return self.fail('since', e, "a merge was not refused, though --since had skipped its source's copies of an ancestor's work")
            if not others:
                return
            e = e | {'conflicts': others}
        if e['landed'] and not e['dry'] and not (since or choices or e.get('exclude') or any(news.values())):
            self.routes.idle.add(e['id'])
        excluded = {cell for cell in news if cell.startswith(tuple(e.get('exclude') or ()))}
        earlier = {cell for cell in news if base and news[cell] & base.received[cell]}
        left = self.left | earlier | {cell for cell in excluded if news[cell]}
        out = excluded | {cell for cell in earlier if source.now[cell] == base.now[cell] and cell not in self.settled | self.vague}
        plan, met = self.plan(e, target, [cell for cell in source.now if cell not in left | excluded])
        # A later change must land alone if it can: the first time, and again as long as only that ancestor's work is left out.
        again = {cell: taken for cell in earlier - self.dropped if not e['of_snapshot'] and (taken := self.taken(cell, source, target, base))}
        self.demand_joins(e, target, (earlier - self.left | again.keys()) - out - self.settled, lambda cell: [again.get(cell, base.now[cell]).value])

        # With main in the web, what was left out may be another client's.
        leaves_others = self.has_main and ('main' in self.routes.owners(self.routes.passed(e)) or 'r' in e.get('exclude', ()))
        leaves_own = any(v.on_main for v in self.versions[1:]) and (since or self.left or excluded)
        doubtful = (left - out) | ({'?'} if self.left_others or leaves_others or leaves_own else set())
        reported = [c for c in e['conflicts'] if c['cell'] not in doubtful]
        if e['conflicts'] and not reported:
            self.n['parts: refusals over what was left out'] += 1
            return
        plain = {cell: side for cell, side in choices.items() if cell not in left}
        if not self.land(e | {'conflicts': reported, 'choices': plain}, target, plan, met, source.now, False):
            return
        # These are not left out whole: the target has some of their writes, or now gets those that the source has taken since its fork.
        had = {self.author.get(i) for ids in target.received.values() for i in ids} | {b for b in self.merged_in[e['from']] if source.descends_from(b)}
        # An ancestor that is left out whole can still be merged.
        whole = lambda ids: {i for i in ids if not e['of_snapshot'] and not self.versions[i].on_main and self.author[i] not in had}
        for cell in left - out:
            ends = [{'ours': source, 'theirs': target}[choices[cell]].now[cell]] if cell in choices else self.outcomes(e, cell, source, target, base)
            if not ends:
                return self.fail('partial', e, f'merge landed over a change that its source had not seen, or on one that it left out: {cell} '
                                               f'(ours, theirs): {source.now[cell].value, target.now[cell].value}')
            owed = whole(base.received[cell] - target.received[cell]) if base else set()
            self.open[cell] = ends, source.now[cell], source.received[cell], cell in choices, owed
            self.n['parts: cells merged after something was left out'] += bool(news.get(cell)) and cell not in self.settled
        for cell in out:
            if cell in excluded and not (base and source.now[cell] == base.now[cell]):
                self.declined[e['on']].add(source.now[cell].id)
            self.excused[e['on']] |= news[cell] - (whole(news[cell]) if cell not in excluded and news[cell] else set())
            self.n['parts: cells left out'] += bool(news[cell])
        self.excused[e['on']] |= self.excused[e['from']]
        for cell in news.keys() - left:
            target.received[cell] |= source.received[cell]
            self.offered[cell, source.received[cell]].add(source.now[cell].value)
        self.merged_in[e['on']] |= self.merged_in[e['from']] | {b for b in self.branches.values() if source.descends_from(b)}
        target.late |= source.late
        target.cuts |= self.cut(source) - (base.cuts if base else set())
        self.left_others |= leaves_others
        self.settled |= {*met, *choices}
        self.left, self.dropped = left, self.dropped | out & left
        self.apply(e, target, plan)
        self.n['parts: merges that landed' + ' with since' * bool(since) + ' with exclusions' * bool(e.get('exclude'))] += 1

    def read(self, e, b):
        for cell, (ends, ours, received, chosen, owed) in self.open.items():
            got = e['got'].get(cell, '')
            end = next((end for end in ends if getattr(end, 'value', end) == got), ends[0])
            if isinstance(end, Alone):  # the target's own write, which settles nothing
                self.alone[len(self.versions)] = ours, owed
            elif chosen or isinstance(end, str) or end.value == ours.value:
                # A change that undoes an ancestor's settles nothing: that ancestor's merge must not bring its own back.
                if isinstance(end, str) or end != ours and ours.id not in b.received[cell] and (chosen or not owed):
                    self.settled.add(cell)
                b.received[cell] |= received
            if isinstance(end, str):
                self.write(b, cell, end)
            else:
                b.now[cell] = end
        self.open = {}
        super().read(e, b)

    def fail(self, promise, e, why):
        super().fail('partial' if promise == 'state' else promise, e, why)
