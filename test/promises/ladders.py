"""Judges the ladders of mounts.go."""
from faults import Event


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
