"""Judges the records of settings.go, migrations.go, git.go and real.go."""
from collections import defaultdict

from episodes import KEPT_SECONDS, gist

HOURS = {'UTC': 0, 'Asia/Tokyo': 9, 'America/Phoenix': -7}


def judge_settings(of, broke, n):
    for e in of['setting']:
        n['answers that depend on a setting'] += 1
        has = e['has']
        hours = HOURS[has['timezone']]
        want = {'tenant': has.get('app.tenant', 'NULL'), 'place': has['search_path'][-1],
                'noon': f'2020-01-02 {12 + hours:02}:00:00{hours:+03}', 'local noon': f'2020-01-02 12:00:00{hours:+03}'}[e['form']]
        if e['got'] != want:
            broke('settings', e, f"{e['query']} gave {e['got']!r}, and not {want!r}, in a session with {has}")


def judge_migrations(of, broke, n):
    for e in of['migrated']:
        n['migrations: tables compared with PostgreSQL\'s'] += 1
        if sorted(e['got']) != sorted(e['want']):
            broke('migration', e, f"{e['steps']}, {e['when']}: has {sorted({*e['got']} - {*e['want']})[:3]}, and lacks {sorted({*e['want']} - {*e['got']})[:3]}")
    began = {}
    for e in of['migration']:
        expired = e['e'] - began.setdefault(e['table'], e['s']) > KEPT_SECONDS - 1 and 'cannot be reverted' in e.get('declined', '')
        n[f"migrations: {e['what']} " + ('landed' if e['landed'] else 'declined: ' + gist(e['declined']) if 'declined' in e else 'refused')] += 1
        if 'declined' in e and not expired:
            broke('once', e, f"a sound call, or its repeat, was refused: {e['declined']}")
        elif 'declined' not in e and not e['landed']:
            broke('conflict', e, f"the {e['what']} of {e['steps']} was refused though the target had not changed: {e['conflicts'][:2]}")


def judge_git(events, broke, n):
    commits, wrong = defaultdict(set), set()
    for e in (e for e in events if e['k'].startswith('git ') and e['repository'] not in wrong):
        n['repositories: ' + e['k'][4:] + 's'] += 1
        has = commits[e['on']]
        if e['k'] == 'git commit':
            has.add(e['token'])
        elif e['k'] == 'git merge' and e['landed']:
            has |= commits[e['from']]
        elif e['k'] == 'git merge':
            wrong.add(e['repository'])
            broke('git', e, f"refused commits that do not meet: {e['conflicts'][:2]}")
        elif e['complaints'] or any(sorted(e[what]) != sorted(has) for what in ('commits', 'files', 'tree')):
            wrong.add(e['repository'])
            broke('git', e, f"git says {' '.join(e['complaints'])[:300]!r}; these differ: { {what: has ^ {*e[what]} for what in ('commits', 'files', 'tree')} }")


def judge_real(of, broke, n):
    for e in of['real']:
        n[f"real {e['store']} compared with main"] += len(e['want'])
        if differ := sorted(name for name in {*e['got'], *e['want']} if e['got'].get(name) != e['want'].get(name)):
            broke('write-back', e, f"{len(differ)} real {e['store']} are not as main has them: {differ[:5]}")
    if of['plan'][0].get('real') and len(of['real']) < 2:
        broke('write-back', of['plan'][0], 'the real stores could not be compared with main')
