"""Damages a record in many ways, to show that each check can fail."""
import pickle
import re

import corrupt_limits
import corrupt_moves


def some(events, test):
    found = [e for e in events if test(e)]
    return found[len(found) // 2]


def planted(*steps, family='part', cell='r0', under='root'):
    """Adds a web that runs seldom make. `prepared`, a fork of `under`, changes a row's column a, and its fork `winner` changes b.
    Each further step is a fork, a discard, a write of the row, a revert of the first merge or of the last revert, or a merge with the row that it leaves, or None if it is refused.
    A row with no key is a count, and its web starts with no step."""
    events = []
    def add(kind, on, **rest): events.append({'k': f'{family} {kind}', 'web': 0, 'on': on, 's': 0, 'e': 0, 'line': 'planted'} | rest)
    def fork(name, parent): add('fork', name, snapshot=name == 'snapshot', **{'from': parent})
    def write(name, row): add('set', name, cells={cell: row}, unsure=False)
    def land(kind, on, row, **rest):
        add(kind, on, id=len(events), dry=False, landed=bool(row), conflicts=[{'cell': cell, 'kind': 'both_changed', 'said': ''}] * (not row), **rest)
        if row:
            add('read', on, got={cell: row})
    def merge(name, row, since=None, combine=True, into='target', take=None):
        land('merge', into, row, since=since, of_snapshot=since == 'snapshot', combine=combine, choices=take and {cell: take}, **{'from': name})
    def revert(row): land('revert', 'target', row, merge=next(e['id'] for e in events if 'id' in e))
    def again(row): land('revert', 'target', row, merge=max(e['id'] for e in events if e['k'].endswith('revert')))
    start = [('fork', 'root', 'main'), ('write', 'root', '0|-|-|-'), ('fork', 'target', 'root'), ('fork', 'prepared', under), ('write', 'prepared', '0|a|-|-'),
             ('fork', 'winner', 'prepared'), ('write', 'winner', '0|a|b|-')]
    for kind, *args in start * (cell[0] == 'r') + list(steps):
        {'fork': fork, 'write': write, 'drop': lambda name: add('drop', name), 'merge': merge, 'revert': revert, 'again': again}[kind](*args)
    return lambda ev: ev.extend(events)


ALONE = 'merge', 'winner', '0|-|b|-', 'prepared'
# `target` and `other` have both taken `winner`, and then changed different columns.
BOTH_TOOK = (('fork', 'other', 'root'), ('merge', 'winner', '0|a|b|-'), ('merge', 'winner', '0|a|b|-', None, True, 'other'),
             ('write', 'target', '0|a|b|c'), ('write', 'other', '0|x|b|-'))
PLANTED = [
    ('snapshot_from_the_past_lands', planted(('fork', 'snapshot', 'target'), ('merge', 'snapshot', '0|-|-|-'), family='web'), 'past'),
    ('third_branch_is_no_base', planted(*BOTH_TOOK, ('merge', 'other', None), family='web'), 'join'),
    ('siblings_work_is_reverted', planted(('merge', 'winner', '0|a|b|-'), ('revert', '0|-|-|-'), family='web'), 'revert'),
    ('join_keeps_what_was_reverted', planted(('merge', 'winner', '0|a|b|-'), ('revert', '0|-|-|-'), ('write', 'winner', '0|a|b|c'),
                                             ('merge', 'target', '0|a|b|c', None, True, 'winner'), family='web', under='target'), 'state'),
    ('revert_undoes_a_later_choice', planted(('write', 'target', '0|x|-|-'), ('fork', 'other', 'target'), ('merge', 'winner', '0|a|b|-', None, False, 'target', 'ours'),
                                             ('merge', 'winner', '0|a|b|-', None, False, 'other', 'ours'), ('merge', 'other', '0|a|b|-', None, False),
                                             ('revert', '0|x|-|-'), family='web', under='target'), 'conflict'),
    ('row_stays_away_whose_removal_was_reverted', planted(('fork', 'root', 'main'), ('write', 'root', '2'), ('fork', 'target', 'root'), ('fork', 'remover', 'target'),
                                                          ('write', 'remover', '1'), ('merge', 'remover', '1'), ('revert', '2'),
                                                          ('merge', 'target', '1', None, False, 'remover'), family='web', cell='t0'), 'state'),
    ('choice_gives_way_to_who_saw_both', planted(('write', 'target', '0|x|-|-'), ('merge', 'target', '0|a|b|-', None, False, 'winner', 'theirs'),
                                                 ('merge', 'prepared', '0|x|-|-', None, False, 'target', 'theirs'), ('write', 'winner', '0|y|b|-'),
                                                 ('merge', 'winner', '0|y|b|-', None, False), family='web'), 'conflict'),
    ('join_has_a_wrong_base_after_a_discard', planted(*BOTH_TOOK, ('drop', 'winner'), ('merge', 'other', '0|x|b|-'), family='web'), 'state'),
    ('second_since_is_ignored', planted(ALONE, ('write', 'winner', '0|a|b|c'), ('fork', 'snapshot', 'winner'), ('write', 'winner', '1|a|b|c'),
                                        ('merge', 'winner', '1|-|b|c', 'snapshot')), 'partial'),
    ('plain_merge_skips_the_ancestor', planted(ALONE, ('merge', 'winner', '0|-|b|-', None, False)), 'partial'),
    ('rewritten_row_is_skipped', planted(ALONE, ('write', 'winner', '1|a|b|-'), ('write', 'winner', '0|a|b|-'), ('merge', 'winner', '0|-|b|-', 'prepared', False)), 'partial'),
    ('what_was_passed_over_lands', planted(('fork', 'sibling', 'prepared'), ('fork', 'snapshot', 'sibling'), ('merge', 'sibling', '0|-|-|-', 'snapshot'),
                                           ('merge', 'winner', '0|a|b|-', 'prepared')), 'partial'),
    ('undone_change_comes_back', planted(('write', 'winner', '0|-|-|-'), ('merge', 'winner', '0|-|-|-', 'prepared'), ('merge', 'prepared', '0|a|-|-')), 'partial'),
    ('choice_is_lost_in_a_join', planted(('fork', 'other', 'root'), ('write', 'other', '0|x|-|-'), ('write', 'target', '0|x|-|-'),
                                         ('merge', 'prepared', '0|a|-|-', None, False, 'target', 'ours'), ('merge', 'prepared', '0|x|-|-', None, False, 'other', 'theirs'),
                                         ('merge', 'target', '0|x|-|-', None, False, 'other'), ('write', 'target', '0|a|-|c'), ('merge', 'other', '0|a|-|c')), 'partial'),
    ('opposite_choices_never_meet', planted(('write', 'target', '0|x|-|-'), ('merge', 'target', '0|x|-|-', None, False, 'winner', 'ours'),
                                            ('merge', 'prepared', '0|a|-|-', None, False, 'target', 'ours'), ('write', 'winner', '0|x|-|c'),
                                            ('merge', 'winner', '0|x|-|c', None, False), family='web'), 'conflict'),
    ('later_change_is_not_joined', planted(('merge', 'winner', None, 'prepared')), 'join'),
    ('next_change_is_not_joined', planted(ALONE, ('write', 'winner', '0|a|b|c'), ('merge', 'winner', None, 'prepared')), 'join'),
    ('columns_are_not_joined', planted(('write', 'target', '0|-|-|c'), ('merge', 'winner', None), family='web'), 'join'),
    ('reverted_join_is_not_passed_on', planted(('write', 'target', '0|-|-|c'), ('merge', 'winner', '0|a|b|c'), ('merge', 'target', '0|a|b|c', None, False, 'winner'),
                                             ('revert', '0|-|-|c'), ('merge', 'target', '0|a|b|c', None, False, 'winner'), family='web', under='target'), 'state'),
    ('reverted_redo_is_not_passed_on', planted(('merge', 'winner', '0|a|b|-'), ('revert', '0|-|-|-'), ('again', '0|a|b|-'), ('merge', 'target', '0|a|b|-', None, False, 'winner'),
                                             ('again', '0|-|-|-'), ('merge', 'target', '0|a|b|-', None, False, 'winner'), family='web', under='target'), 'state')]


def corruptions():
    merged = lambda e: e['k'] == 'put' and 'token' in e and e['out'] == 'yes'
    def lose_write(ev):
        m = some(ev, lambda e: e['k'] == 'see' and e.get('last'))['marks'][0]
        m['got'] = m['got'].partition(' ')[2]
    def stale_read(ev):
        p = some(ev, merged)
        some(ev, lambda e: e['k'] == 'see' and e['on'] == 'main' and e['s'] > p['e'] and e.get('lanes', [{}])[0].get('lane') == p['lane'] and not e.get('last'))['lanes'][0]['got'] = {'file': [p['base']]}
    def half_merge(ev):
        p = some(ev, merged)
        for at, how, t in (1, 'rows', p['token']), (3, 'object', p['base']):
            ev.append({'k': 'see', 'line': how, 'on': 'main', 's': p['s'] + at * 1e-6, 'e': p['s'] + (at + 1) * 1e-6, 'lanes': [{'lane': p['lane'], 'got': {how: [t]}}]})
    def torn_fork(ev):
        for m in some(ev, lambda e: e['k'] == 'see' and 'host' in e and any(m['got'] for m in e['marks'] if m['stream'][0] == 'w'))['marks']:
            m['got'] = m['got'] * (m['store'] != 'o' or m['stream'][0] != 'w')
    def refused_shows(ev): some(ev, merged).update(out='no')
    def both_land(ev): some(ev, lambda e: e['k'] == 'put' and any('item' in c['Table'] for c in e.get('conflicts') or [])).update(out='yes')
    def false_conflict(ev): some(ev, lambda e: e['k'] == 'put' and e['out'] == 'no')['conflicts'].append({'Store': 'files', 'Table': '', 'Kind': 'both_changed', 'Key': 'x'})
    def lost_cell(ev): some(ev, lambda e: e['k'] == 'cells' and e['got'])['got'].popitem()
    def lost_money(ev): some(ev, lambda e: e['k'] == 'audit')['got']['total'] = 1
    def sibling_shows(ev): some(ev, lambda e: e['k'] == 'see' and 'host' in e)['marks'][0]['got'] += ' 99999999'
    def damaged_file(ev): some(ev, lambda e: e['k'] == 'see' and 'host' in e)['lanes'][0]['got']['file'].append('DAMAGED')
    def own_write_missing(ev): some(ev, lambda e: e['k'] == 'own')['want'] = 'other'
    def answers_after_discard(ev): some(ev, lambda e: e['k'] == 'own')['discarded'] = True
    def live_branch_gone(ev): ev.append({'k': 'err', 'door': 's3', 'on': 'live', 's': -1, 'e': -1, 'err': 'branch discarded'})
    def repeat_differs(ev): some(ev, lambda e: 'again' in e)['again'] = 'other'
    def key_twice(ev): some(ev, lambda e: e['k'] == 'keys')['got'] += next(e for e in ev if e['k'] == 'keys')['got']
    def append_twice(ev): (got := some(ev, lambda e: e['k'] == 'appended')['got']).insert(0, got[0])
    def unsound_answer(ev): ev.append({'k': 'err', 'door': 'sql', 'on': 'live', 's': -1, 'e': -1, 'err': 'no such table (SQLSTATE 42P01)'})
    def never_reclaimed(ev): some(ev, lambda e: e['k'] == 'left')['got']['discarded'] = 1
    def never_recovers(ev): ev[:] = [e for e in ev if not (e['k'] == 'see' and e.get('last'))]
    def lost_table(ev): next(m for m in some(ev, lambda e: e['k'] == 'see' and e.get('last'))['marks'] if m['store'] == 's' and m['got'])['got'] = ''
    def unlogged_merge(ev): some(ev, lambda e: e['k'] == 'log')['got'].pop()
    def torn_append(ev):
        got = some(ev, lambda e: e['k'] == 'entries' and 'STRAY' not in e['got'] and all(a['ok'] for a in e['sent']))['got']
        got[0] = 'TORN ' + got[0]
    def guard_gives_way(ev): some(ev, lambda e: e['k'] == 'guard')['allowed'] = True
    def crashes(ev): ev.append({'k': 'crash', 'why': 'panic'})
    def logs_a_secret(ev): ev.append({'k': 'secret'})
    def hangs(ev): ev.append({'k': 'op', 'door': 'stock sql', 's': 0, 'e': 61})
    def rollouts_fail(ev): ev += [{'k': 'done', 'what': 'rollout', 'err': 'timeout'}] * 100
    def slow_recovery(ev): ev += [{'k': 'fault', 'fault': 'kill:node', 'on': 'node1', 'load': 0, 's': -9, 'e': -5}, {'k': 'op', 'door': 'probe s3', 's': -9, 'e': -5.9}]

    def after(ev, test):
        """A merge or revert of a web, and the reads of its target that came last before it and next after."""
        found, last, pending = [], {}, {}
        for e in ev:
            if e['k'] == 'web read':
                if e['on'] in last and (m := pending.pop((e['web'], e['on']), None)) and last[e['on']]['web'] == e['web'] and test(m, last[e['on']]['got'], e['got']):
                    found.append((m, last[e['on']], e))
                last[e['on']] = e
            elif e['k'] in ('web merge', 'web revert'):
                pending[e['web'], e['on']] = e
            elif e['k'] == 'web set':
                last.pop(e['on'], None)
        return found[len(found) // 2]

    def undone(kind):
        def damage(ev):
            _, before, read = after(ev, lambda m, a, b: m['k'] == kind and m['landed'] and a != b)
            read['got'] = before['got']
        return damage
    def overwrites(kind):
        return lambda ev: some(ev, lambda e: e['k'] == kind and not e.get('combine') and not e['dry'] and any(c['cell'][0] == 'r' for c in e['conflicts'])).update(landed=True, conflicts=[])
    def refuses_unchanged(ev): some(ev, lambda e: e['k'] == 'web merge' and e['conflicts'])['conflicts'].append({'cell': 'o9', 'kind': 'both_changed', 'said': ''})
    def stale_answer(ev): some(ev, lambda e: e['k'] == 'web ask' and e['got'] and e['form'] == 'key')['got'] = {}
    def trigger_runs_twice(ev):
        got = some(ev, lambda e: e['k'] == 'web read' and any(k[0] == 't' for k in e['got']))['got']
        got.update({k: '2' for k in got if k[0] == 't'})
    def logged_twice(ev): (got := some(ev, lambda e: e['k'] == 'web log' and e['got'])['got']).append(got[0])
    def cut_skips_a_step(ev): some([c for e in ev if e['k'] == 'ladder' for c in e['cuts']], lambda c: len(c['got'].get('o', [])) > 1)['got']['o'].pop(0)
    def dies_with_its_process(ev): some(ev, lambda e: e['k'] == 'ladder' and e.get('kills'))['kills'][0].update(survived=False)
    def synced_file_lost(ev): some(ev, lambda e: e['k'] == 'ladder' and e['ending'] == 'kill' and any(c['got'].get('f') for c in e['cuts']))['last']['got'].update(f=[], p=[], n=[-1], partial=[])
    marked = lambda e: e['k'] == 'ladder' and e.get('loss', {}).get('marked')
    def loss_is_not_marked(ev):
        for e in filter(marked, ev):
            e['loss'] = {'marked': False, 'fork': False}
    def marked_branch_merges(ev): some(ev, marked)['loss']['before'] = ''

    def refuses_otherwise(ev): some(ev, lambda e: 'does not descend' in e.get('declined', ''))['declined'] = 'revert: 422 not supported'
    def diff_lacks_a_change(ev):
        for e in ev:
            if e['k'] == 'web diff' and e['got']:
                e['got'].popitem()
    def lands_out_of_turn(ev): some(ev, lambda e: e['k'] == 'web merge' and 'after' in e and e['landed'])['after'] += 1
    def void_choice_lands(ev):
        for e in ev:
            if 'voided' in e and e['conflicts']:
                e.update(landed=True, conflicts=[])

    def left_out_lands(ev):
        for e in ev:
            if e['k'] == 'part merge' and e['landed'] and not e.get('since'):
                e['exclude'] = ['r', 'f', 'o']
    def left_out_is_overwritten(ev):
        for e in ev:
            if e['k'] == 'part merge' and e['conflicts'] and not e['dry']:
                e.update(landed=True, conflicts=[])
    def since_is_ignored(ev):
        for e in ev:
            e.pop('since', None)
    def anothers_setting(ev): some(ev, lambda e: e['k'] == 'setting' and e['form'] == 'place')['has']['search_path'] += 'c'
    def migration_loses_a_row(ev): some(ev, lambda e: e['k'] == 'migrated')['got'].pop()
    def commit_lost(ev): some(ev, lambda e: e['k'] == 'git read')['commits'].pop()
    def receipt_lost(ev): some(ev, lambda e: e['k'] == 'cashed up' and len(e['receipts']) > 2)['receipts'].pop(1)
    def session_forgets(ev): some(ev, lambda e: e['k'] == 'sale' and 'has' in e)['has'] += '0'
    def page_skips_a_row(ev): some(ev, lambda e: e['k'] == 'plan answer' and e['got'])['got'].pop()
    def late_revert_forgets(ev): some(ev, lambda e: e['k'] == 'late revert' and e['landed'])['got'].pop()
    def not_written_back(ev): ev.append({'k': 'real', 'store': 'files', 'want': {'/a': 'new'}, 'got': {'/a': 'old'}})

    names = {diff_lacks_a_change: 'diff', lands_out_of_turn: 'after', void_choice_lands: 'conflict',
             left_out_lands: 'partial', left_out_is_overwritten: 'partial', since_is_ignored: 'partial', anothers_setting: 'settings',
             migration_loses_a_row: 'migration', commit_lost: 'git', not_written_back: 'write-back',
             lose_write: 'order', stale_read: 'order', half_merge: 'order', torn_fork: 'order', lost_table: 'order', refused_shows: 'isolation', sibling_shows: 'isolation',
             damaged_file: 'whole', both_land: 'conflict', false_conflict: 'conflict', lost_cell: 'chain', lost_money: 'invariant', own_write_missing: 'read',
             answers_after_discard: 'discard', live_branch_gone: 'discard', repeat_differs: 'once', key_twice: 'keys', append_twice: 'append', torn_append: 'append',
             unsound_answer: 'answer', never_reclaimed: 'leak', never_recovers: 'recovery', unlogged_merge: 'log', logged_twice: 'log', guard_gives_way: 'access',
             dies_with_its_process: 'heir', receipt_lost: 'lock', session_forgets: 'handover', page_skips_a_row: 'plan',
             late_revert_forgets: 'state',
             crashes: 'crash', logs_a_secret: 'secret', hangs: 'hang', rollouts_fail: 'rollouts', slow_recovery: 'time', refuses_unchanged: 'conflict',
             stale_answer: 'state', trigger_runs_twice: 'state', cut_skips_a_step: 'instant', synced_file_lost: 'local',
             loss_is_not_marked: 'loss', marked_branch_merges: 'loss'}
    return [(f.__name__, f, name) for f, name in names.items()] + PLANTED + corrupt_moves.CORRUPTIONS + corrupt_limits.CORRUPTIONS + [
        ('merge_brings_nothing', undone('web merge'), 'state'), ('revert_undoes_nothing', undone('web revert'), 'state'),
        ('crossing_merge_overwrites', overwrites('web merge'), 'conflict'), ('revert_overwrites', overwrites('web revert'), 'conflict'),
        ('refusal_gives_no_reason', refuses_otherwise, 'revert')]


def main(record, judge):
    before, missed = set(judge(record)[0]), 0
    # A web's cell is judged no further once it has gone wrong, so damage to it could not show.
    wrong = {int(found[1]) for _, why in before if (found := re.search(r': web (\d+): ', why))}
    frozen = pickle.dumps([e for e in record if e.get('web') not in wrong])
    for name, damage, want in corruptions():
        try:
            damage(events := pickle.loads(frozen))
        except (IndexError, StopIteration):
            print(name, 'has NOTHING to damage in this record')
            missed += 1
            continue
        caught = {promise for promise, _ in set(judge(events)[0]) - before}
        print(name, 'is caught as', ', '.join(sorted(caught)) or 'NOTHING', flush=True)
        missed += want not in caught
    print(f'{missed} corruptions were missed.' if missed else 'Every corruption was caught.')
    return missed > 0
