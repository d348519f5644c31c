"""The damage that corrupt.py does to the record of moves.go."""
import math
from collections.abc import Callable, Iterator

from moves import MAINS, Event, History, landed_moves

Damage = Callable[[Event], object]  # raises StopIteration, having changed nothing, if the tree lacks what it needs


def after_each(tree: Event, call: str, place: str) -> Iterator[tuple[Event, Event, list[Event]]]:
    """Yields a move, a read of a whole place between it and the next move, and the writes to that place between it and the last."""
    moves = [{'e': -math.inf}, *landed_moves(tree), {'s': math.inf}]
    for last, move, following in zip(moves, moves[1:], moves[2:]):
        writes = [w for w in tree['writes'] if w['marks'][0][0] == place and last['e'] < w['s'] and w['e'] < move['s'] and 'err' not in w and not w.get('refused')]
        for r in tree['reads']:
            if move['call'] == call and place in r.get('places', '') and r.get('got') and 'err' not in r and move['e'] < r['s'] and r['e'] < following['s']:
                yield move, r, writes


def outlives_reset(place: str, kind: str | None = None) -> Damage:
    def damage(tree: Event) -> None:
        r, marks = next((r, w['marks']) for _, r, writes in after_each(tree, 'reset', place) for w in writes if r.get('kind') == kind and not {*w['marks']} & {*r['got']})
        r['got'] += marks
    return damage


def lost_by(call: str, place: str) -> Damage:
    def damage(tree: Event) -> None:
        r, mark = next((r, w['marks'][0]) for _, r, writes in after_each(tree, call, place) for w in writes if w['marks'][0] in r['got'])
        r['got'].remove(mark)
    return damage


def old_state_after_new(tree: Event) -> None:
    """Each of the two reads would do alone, since both race the reset."""
    move, mark = next((m, w['marks'][0]) for m, r, writes in after_each(tree, 'reset', 'o') for w in writes if w['marks'][0] not in r['got'])
    for part, got in (0.4, []), (0.6, [mark]):
        at = move['s'] + (move['e'] - move['s']) * part
        tree['reads'].append({'s': at, 'e': at, 'marks': [mark], 'got': got, 'instant': True})


def unsent_file_lands(tree: Event) -> None:
    w = next(w for w in tree['writes'] if 'dropped after' in w and w['marks'][0][0] == 'f')
    tree['reads'].append({'s': w['e'], 'e': w['e'], 'marks': w['marks'], 'got': w['marks'], 'instant': False})


def half_a_merge(tree: Event) -> None:
    r, w = next((r, w) for r in tree['reads'] if r.get('kind') == 'child' for w in tree['writes'] if w['marks'][0][0] == 'i' and w['marks'][0] in (r['got'] or []))
    r['got'].remove(w['marks'][1])


def overtaken_merge_lands(tree: Event) -> None:
    shown = {mark for r in tree['reads'] if 'err' not in r for mark in r['got'] or []}
    next(w for w in tree['writes'] if 'refused' in w and w['marks'][0] in shown)['refused'] = True


def no_host_takes_a_branch(events: list[Event]) -> None:
    calls = [c for tree in events if tree['k'] == 'tree' for c in tree['calls'] if c['call'] == 'relocation' and c['ok']]
    if not calls:
        raise IndexError
    for tree in events:
        if tree['k'] == 'tree':
            tree['last identity'] = tree['identity']
    for c in calls:
        c.update(ok=False, to=c['from'], err='no other row host is active and well')


def first(events: list[Event], **has: object) -> Event:
    return next(e for e in events if all(e.get(k) == v for k, v in has.items()))


def in_a_sound_tree(damage: Damage) -> Callable[[list[Event]], None]:
    def apply(events: list[Event]) -> None:
        for tree in events:
            if tree['k'] == 'tree' and not any(History(tree).breaches()):
                try:
                    damage(tree)
                    return
                except StopIteration:
                    pass
        raise IndexError
    return apply


DAMAGES: list[tuple[str, Damage, str]] = [
    *((f'{what}_outlives_a_reset', outlives_reset(place), 'move') for what, place in {'row': 'r', 'object': 'o', 'edit': 'p', 'other_database': 'x'}.items()),
    ('stepped_over_work_merges', outlives_reset('u', 'merge'), 'move'),
    ('reset_loses_the_snapshots_row', lost_by('reset', 'r'), 'move'),
    ('rebase_loses_an_edit', lost_by('rebase', 'p'), 'move'),
    ('rebase_lacks_mains_row', lost_by('rebase', MAINS[0]), 'move'),
    ('rebase_doubles_a_row', lambda t: next(after_each(t, 'rebase', 'k'))[1]['got'].append('k0 times 2'), 'move'),
    *((f.__name__, f, 'move') for f in (old_state_after_new, unsent_file_lands, half_a_merge, overtaken_merge_lands)),
    ('refused_merge_leaves_a_row', lambda t: first(t['untouched']).update(got=['r0']), 'move'),
    ('rebase_ignores_a_conflict', lambda t: first(t['calls'], clashes=True).update(conflicts=[]), 'conflict'),
    ('move_changes_the_id', lambda t: t.update(identity='0'), 'handle'),
    ('idle_session_loses_its_lock', lambda t: next(visit for visit in t['idle'] if visit.get('got')).update(got=['setting table f t']), 'handle'),
    ('transaction_outlives_a_reset', lambda t: next(w for w in t['writes'] if 'dropped after' in w and w['marks'][0][0] == 't').pop('err'), 'handle'),
    ('fork_finds_no_branch', lambda t: first(t['calls'], call='fork').update(ok=False, err='fork: 404 not_found'), 'handle'),
    ('write_fails_for_nothing', lambda t: t['writes'].append({'marks': ['r-1'], 's': -1, 'e': -1, 'err': 'SQLSTATE 40001'}), 'handle'),
    ('repeated_reset_moves_twice', lambda t: t['log'].append({'Move': 'reset'}), 'log'),
]
CORRUPTIONS = [(name, in_a_sound_tree(damage), want) for name, damage, want in DAMAGES] + [('no_host_takes_a_branch', no_host_takes_a_branch, 'handle')]
