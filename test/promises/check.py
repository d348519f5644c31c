#!/usr/bin/env python3
"""check.py DIR [--corrupt]: judges the record that `run` left in DIR.

Exits 0 if every promise held, 3 if only a recovery time was missed, and otherwise 1.
--corrupt damages the record in many ways, and exits 1 unless each is caught under the right name."""
import bisect
import glob
import json
import math
import os
import sys
from collections import Counter, defaultdict
from pathlib import Path

sys.dont_write_bytecode = True
import answers
import checkouts
import counters
import episodes
import habits
import ladders
import large
import limits
import moves
import reverts
import snapshots
import tills

NODE_SECONDS, DATABASE_SECONDS, HANG_SECONDS = 3, 10, 60
DOORS = ['control', 'mount', 's3', 'sql']


def load(folder):
    events = []
    for path in sorted(glob.glob(folder + '/*.jsonl')):
        for line, text in enumerate(Path(path).read_text().split('\n')[:-1], 1):
            events.append(json.loads(text) | {'line': f'{os.path.basename(path)}:{line}'})
    return events


def waits(of):
    """Yields each fault, its bound, and for each door the longest that a probe waited between its start and the cluster's repair."""
    probes = [e for e in of['op'] if e['door'].startswith('probe ')]
    for f in of['fault']:
        bound = {'node': NODE_SECONDS, 'standby': NODE_SECONDS, 'main': DATABASE_SECONDS, 'host': DATABASE_SECONDS}.get(f['fault'].split(':')[1], HANG_SECONDS)
        met = [e for e in probes if e['e'] > f['s'] and e['s'] < f['e']]
        down = {e['on'] for e in of['probed'] if f['fault'] == 'outage:host' and f['on'].startswith(e['host'])}  # these wait for their host's return
        yield f, bound, {d: max((e['e'] - max(e['s'], f['healed' if d == 'sql' and e['on'] in down else 's']) for e in met if e['door'] == 'probe ' + d), default=0) for d in DOORS}


def judge(events):
    bad, n = [], Counter()
    of = defaultdict(list)
    for e in events:
        of[e['k']].append(e)

    def broke(promise, e, why):
        bad.append((promise, f"{e.get('line')}, {e.get('on', 'main')} at {e.get('s', 0):.3f}: {why}"))

    events = list(snapshots.without_merges_of_the_past(events, broke, n))

    episodes.judge_webs(events, broke, n)
    episodes.judge_webs(events, broke, n, 'part')
    ladders.judge_ladders(of, broke, n)
    habits.judge_settings(of, broke, n)
    habits.judge_migrations(of, broke, n)
    habits.judge_git(events, broke, n)
    habits.judge_real(of, broke, n)
    moves.judge_moves(of, broke, n)
    limits.judge_limits(of, broke, n)
    large.judge_large(of, broke, n)
    counters.judge_counters(of, broke, n)
    reverts.judge_reverts(of, broke, n)
    tills.judge_tills(of, broke, n)
    checkouts.judge_checkouts(events, of['fault'], broke, n)

    # Main is linearizable if each write, merge, read and fork can be given one instant in its interval,
    # with every write before the reads that show it and after those that do not. A fork is one read of
    # all three stores, and a merge one write. A write of unknown outcome has no latest instant.
    puts = {(p['stream'], p['i']): p for p in of['put']}
    tokens = {p['token']: p for p in of['put'] if 'token' in p}
    pages, after, shown = defaultdict(list), defaultdict(set), set()
    for p in puts.values():
        for store in p['stores']:
            pages[store, p['stream'], p['i'] // 64].append(p)

    def shows(o, p, what):
        if p is None or p['out'] == 'no':
            return broke('isolation', o, f'shows {what}, which was refused or never sent to main')
        shown.add(p['line'])
        after[p['line']].add(o['line'])

    for o in of['see']:
        for m in o.get('marks', []):
            for i in m['got'].split():
                shows(o, puts.get((m['stream'], int(i))), f"mark {m['stream']} {i}")
    landed = lambda p: p['out'] == 'yes' or p['line'] in shown
    successor = {}
    for p in filter(landed, tokens.values()):
        if successor.setdefault(p['base'], p) is not p:
            broke('conflict', p, f"overwrote the merge at {successor[p['base']]['line']}: both landed on {p['base']}")
        if p['base'] in tokens:
            after[tokens[p['base']]['line']].add(p['line'])
    for o in of['see']:
        n['reads of live main' if o['on'] == 'main' else 'forks read whole'] += 1
        for m in o.get('marks', []):
            got = set(map(int, m['got'].split()))
            after[o['line']].update(p['line'] for p in pages[m['store'], m['stream'], m['page']] if p['i'] not in got and landed(p))
        for l in o.get('lanes', []):
            seen = {t for ts in l['got'].values() for t in ts or ['nothing']}
            if len(seen) != 1 or any(t.startswith('DAMAGED') for t in seen):
                broke('whole', o, f"lane {l['lane']} is torn or damaged: {l['got']}")
                continue
            (t,) = seen
            if t != f"{l['lane']}.first":
                shows(o, tokens.get(t), f'token {t}')
            if t in successor:
                after[o['line']].add(successor[t]['line'])
    nodes = {e['line']: e for e in of['see'] + of['put']}
    pending = Counter(b for bs in after.values() for b in bs)
    earliest = {l: (e['s'], l) for l, e in nodes.items()}
    ready, left = [l for l in nodes if not pending[l]], set(nodes)
    while ready:
        l = ready.pop()
        left.remove(l)
        if earliest[l][0] > nodes[l].get('e', math.inf):
            broke('order', nodes[l], f"ended at {nodes[l]['e']}, but must follow {earliest[l][1]}, which began at {earliest[l][0]}")
            earliest[l] = (nodes[l]['s'], l)
        for b in after[l]:
            earliest[b] = max(earliest[b], earliest[l])
            pending[b] -= 1
            if not pending[b]:
                ready.append(b)
    if left:
        before, l, path = {b: a for a in left for b in after[a]}, min(left), []
        while l not in path:
            path.append(l)
            l = before[l]
        broke('order', nodes[l], f'no order fits: each of these lines must follow the next, in a circle: {path[path.index(l):][:12]}')
    merges = [p for p in puts.values() if 'forked' in p]
    spans = sorted((p['s'], p.get('e', math.inf), p.get('lane')) for p in merges if landed(p) and 'lane' in p)
    n['live reads that overlap a landing merge of their lane'] = sum(
        any(e > o['s'] and lane == o['lanes'][0]['lane'] for s, e, lane in spans[:bisect.bisect(spans, (o['e'],))][-8:])
        for o in of['see'] if o['on'] == 'main' and 'lanes' in o)

    # A refusal must name only what main may have changed since the fork, and a repeat must give the first outcome.
    touched = defaultdict(list)
    for p in filter(landed, puts.values()):
        for a in p.get('accts') or []:
            touched[a].append(p)
    meanwhile = lambda q, p: q and q is not p and q['s'] < p['e'] and q.get('e', math.inf) > p['forked']
    for p in puts.values():
        n[('merges into main: ' if 'forked' in p else 'writes on main: ') + p['out'] + (', landed' if p['out'] == 'maybe' and landed(p) else '')] += 1
        if p['out'] == 'no' and not p['conflicts']:
            broke('conflict', p, 'refused with no report')
        for c in p.get('conflicts') or []:
            table = c['Table'].split('.')[-1]
            n[f"conflicts: {c['Store']} {table} {c['Kind']}"] += 1
            if table == 'item' or '/lane/' in c['Key']:
                fair = meanwhile(successor.get(p.get('base')), p)
            elif table == 'acct':
                a = int(json.loads(c['Key'])['id'])
                fair = a in p['accts'] and any(meanwhile(q, p) for q in touched[a])
            else:
                fair = table in ('team', 'member', 'coin')
            if not fair:
                broke('conflict', p, f'reports what main had not changed: {c}')
    for e in of['put'] + of['copy'] + of['repeat']:
        n['merges asked again'] += 'again' in e
        if e.get('first') != e.get('again'):
            broke('once', e, f"answered {e['first']}, and then {e['again']}")
    for e in of['audit']:
        n['audits of invariants'] += 1
        if any(e['got'].values()):
            broke('invariant', e, e['got'])
    for e in of['own']:
        n['reads of own writes'] += 1
        if e.get('discarded'):
            broke('discard', e, 'answered after its discard')
        if any(ts != [e['want']] for ts in e['got'].values()):
            broke('read', e, f"wrote {e['want']}, read {e['got']}")
    for e in of['plan answer']:
        n[f"{e['k']}s: {e['what']}"] += 1
        if e['got'] != e['want']:
            broke('plan', e, f"{e.get('query', e['what'])} gave {[x for x in e['got'] if x not in e['want']][:5]}, and not {[x for x in e['want'] if x not in e['got']][:5]}, or another order")
    n['discards raced by reads'] = sum('guard' not in e for e in of['raced'])

    drawn = {}
    for e in of['keys']:
        for key in e['got']:
            n['generated keys'] += 1
            if drawn.setdefault(key, e) is not e:
                broke('keys', e, f"drew {key}, as {drawn[key]['line']} did")
    logs = [(e, of['append'], e['got'][:-1] + ['TORN ' + e['got'][-1]] * bool(e['got'][-1])) for e in of['appended']]
    for e, sent, lines in logs + [(e, e['sent'], e['got']) for e in of['entries']]:
        sent, times, began = {a['text']: a for a in sent}, Counter(lines), 0
        n['appends from two mounts, read back'] += len(sent)
        failed = [t for t, a in sent.items() if not a['ok']]
        remains = {'TORN ' + t for t in failed} | ({'STRAY'} if failed else set())  # a call that fails may have written a part
        if wrong := [t for t in times if t not in remains and (times[t] > 1 or t not in sent)] + [t for t, a in sent.items() if a['ok'] and t not in times]:
            broke('append', e, f"torn, lost, doubled or invented: {wrong[:5]}" + (f", while a {e['stalled']} stalled for {e['seconds']} s" if 'stalled' in e else ''))
        for a in (sent[t] for t in lines if t in sent):
            if a['ok'] and a['e'] < began:
                broke('append', e, f"{a['text']} lies after an append that began later")
            began = max(began, a['s'])
    into_main = [e for e in of['put'] + of['copy'] if 'forked' in e or e.get('on', '').startswith('main/')]
    for e in of['log']:
        known = {m['id'] for m in into_main if m['out'] == 'yes'}
        if known - set(e['got']) or len(e['got']) > len(known) + sum(m['out'] == 'maybe' for m in into_main) or e['got'] != sorted(set(e['got']), reverse=True):
            broke('log', e, f"lacks {known - set(e['got'])}, and has besides {set(e['got']) - known}")

    # Chains are replayed. A write that failed may take effect at any later time.
    state, maybe = defaultdict(dict), defaultdict(set)
    for e in events:
        on = e.get('on')
        if e['k'] == 'set' and e['ok']:
            state[on].update(e['cells'])
        elif e['k'] == 'set':
            maybe[on] |= set(e['cells'].items())
        elif e['k'] == 'copy' and e.get('out') == 'no':
            broke('conflict', e, f"refused though the target had not changed: {e['conflicts'][:3]}")
        elif e['k'] == 'copy':
            state[on], maybe[on] = dict(state[e['from']]), maybe[on] | maybe[e['from']]
            n['chain merges' if 'out' in e else 'chain forks' + ' to another host' * (len(set(e['hosts'])) > 1)] += 1
            n['deepest chain'] = max(n['deepest chain'], e.get('depth', 0))
        elif e['k'] == 'cells':
            n['chains read whole'] += 1
            wrong = {k: (e['got'].get(k, ''), state[on].get(k, '')) for k in {*e['got'], *state[on]}}
            if wrong := {k: v for k, v in wrong.items() if v[0] != v[1] and (k, v[0]) not in maybe[on]}:
                broke('chain', e, f"(got, want) through {e['via']}: {wrong}")

    for e in of['guard']:
        n['calls that must be refused'] += 1
        if e['allowed']:
            broke('access', e, e['what'])
    answers.judge_answers(of, broke, n)
    for e in of['op']:
        if e['e'] - e['s'] > HANG_SECONDS:
            broke('hang', e, f"{e['door']} waited {e['e'] - e['s']:.0f} s" + ', and never returned' * ('hung' in e))
    careful = [e for e in of['done'] if e['what'] not in ('', 'stock')]
    if (failed := [e for e in careful if 'err' in e]) and len(failed) >= len(careful) / 1000:
        broke('rollouts', failed[0], f"{len(failed)} of {len(careful)} failed, first with: {failed[0]['err']}")
    for f, bound, worst in waits(of):
        if late := {d: round(w, 1) for d, w in worst.items() if w > bound}:
            broke('time', f, f"after {f['fault']}, at a load of {f['load']}, doors were shut for more than {bound} s: {late}")
    for e in of['crash']:
        broke('crash', e, e['why'])
    for e in of['secret']:
        broke('secret', e, 'the log holds the admin token or a password')
    for e in of['unsettled']:
        broke('recovery', e, e['why'])
    if not of['finished'] or not of['left'] or 'base' in of['plan'][0]['work'] and sum(bool(o.get('last')) for o in of['see']) < 3:
        broke('recovery', of['plan'][0], 'the last reads did not finish')
    elif left := {what: count for what, count in of['left'][0]['got'].items() if count}:
        broke('leak', of['left'][0], left)
    for e in of['census']:
        if left := {what: count for what, count in e['got'].items() if count}:
            broke('leak', e, f"{e['when']}, the database servers hold: {left}")
    for work, evidence in {'base': 'put', 'webs': 'web merge', 'ladders': 'ladder', 'appends': 'entries',
                           'parts': 'part merge', 'settings': 'setting', 'migrations': 'migrated', 'git': 'git read', 'moves': 'tree', 'limits': 'allowance',
                           'checkouts': 'checkout synced', 'counters': 'added', 'large': 'large', 'tills': 'cashed up', 'plans': 'plan answer', 'reverts': 'late revert'}.items():
        if work in of['plan'][0]['work'] and not of[evidence]:
            broke('recovery', of['plan'][0], f'the clients of {work} got nothing done')
    return bad, n, of


def report(bad, counts, of):
    for e in of['end']:
        counts.update({'calls: ' + door: times for door, times in e['ops'].items()})
    counts.update({'by the nodes\' count: ' + k: v for e in of['shortcuts'] for k, v in e['got'].items()})
    for what, times in sorted(counts.items()):
        print(f'{times:9} {what}')
    print(f"\nThe longest wait of a probe, in seconds, and the load on {of['plan'][0]['cores']} cores:\n", *(f'{d:>7}' for d in DOORS + ['bound', 'load']))
    calm = [e for e in of['op'] if not any(e['e'] > f['s'] and e['s'] < f['e'] for f in of['fault'])]
    print('', *(f"{max((e['e'] - e['s'] for e in calm if e['door'] == 'probe ' + d), default=0):7.1f}" for d in DOORS), ' ' * 16, 'no fault')
    for f, bound, worst in sorted(waits(of), key=lambda w: w[0]['fault'].split(':')[::-1]):
        print('', *(f'{w:7.1f}' for w in worst.values()), f"{bound:7} {f['load']:7}  {f['fault']} of {f['on']}, from {f['s']:.0f} to {f['healed']:.0f} s")
    print()
    for what in sorted({e['what'] for e in of['done']} - {''}):
        done = [e for e in of['done'] if e['what'] == what]
        print(f"{what}: {len(done)} ended, {sum('err' in e for e in done)} failed")
    for why, times in Counter(e['what'] + ': ' + episodes.gist(e['err']) for e in of['done'] if e['what'] and 'err' in e).most_common(12):
        print(f'{times:9} {why}')
    print()
    told = Counter()
    for promise, why in bad:
        told[promise] += 1
        if told[promise] <= 6:
            print('BROKEN', promise, why[:700])
    print('Broken:', dict(told)) if bad else print('All promises held.')
    return 0 if not bad else 3 if set(told) == {'time'} else 1


if __name__ == '__main__':
    if '--corrupt' in sys.argv:
        import corrupt
        sys.exit(corrupt.main(load(sys.argv[1]), judge))
    sys.exit(report(*judge(load(sys.argv[1]))))
