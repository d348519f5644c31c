"""Judges the record of counters.go. If a lock lets two in, or an addition is lost, a number is given twice."""
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from faults import Event, excused, lacks_a_connection, meets, timed_out, unknown_to_its_mount

# By counter, how a client hears that it has lost a race, and so has added nothing.
LOST_RACE = {'repeatable_read': 'SQLSTATE 40001', 'if_match': 'StatusCode: 412', 'sqlite_delete': 'database is locked', 'sqlite_wal': 'database is locked'}
MOVED = 'SQLSTATE 40001|StatusCode: 503'


def wrong_numbers(counter: str, additions: list[Event]) -> Iterator[tuple[Event, str]]:
    made = sorted((e for e in additions if 'err' not in e), key=lambda e: e['got'])
    unknown = [e for e in additions if 'err' in e and LOST_RACE.get(counter, 'SQLSTATE 40001') not in e['err']]
    began, last = 0.0, 0
    for before, e in enumerate(made):
        if e['got'] == last:
            yield e, f'gave {last} twice'
        elif counter != 'mains_sequence' and e['e'] < began:  # which each row host draws from in blocks
            yield e, f"gave {e['got']}, and later less"
        elif not counter.endswith('sequence') and e['got'] > before + 1 + sum(other['s'] < e['e'] for other in unknown):
            yield e, f"gave {e['got']}, which is more than was added"
        began, last = max(began, e['s']), e['got']


def is_explained(e: Event, faults: list[Event], moves: list[Event]) -> bool:
    says = lambda pattern: bool(re.search(pattern, e['err']))
    lost_race = e['counter'] in LOST_RACE and says(LOST_RACE[e['counter']])
    return lost_race or says(MOVED) and meets(e, moves) or excused(e, faults) or unknown_to_its_mount(e, faults, moves)


def judge_counters(of: dict[str, list[Event]], broke: Callable[[str, Event, str], None], n: Counter[str]) -> None:
    additions, moves = defaultdict(list), defaultdict(list)
    for e in of['counters moved']:
        moves[e['on']].append(e)
        if 'err' in e and not ('transaction' in e['err'] and meets(e, of['fault'])):
            broke('handle', e, f"a move was refused: {e['err']}")
    for e in of['added']:
        additions[e['on'], e['counter']].append(e)
        n['counters: additions by ' + e['counter']] += 'err' not in e
        n['counters: additions that race a move'] += meets(e, moves[e['on']])
        if 'err' in e and not lacks_a_connection(e, of['plan'][0]) and not is_explained(e, of['fault'], moves[e['on']]):
            broke('time' if timed_out(e['err']) else 'answer', e, f"{e['counter']} failed, and no fault or move explains how: {e['err']}")
    for (_, counter), events in additions.items():
        for e, why in list(wrong_numbers(counter, events))[:1]:
            broke('keys' if counter.endswith('sequence') else 'lock', e, f'{counter} {why}')
