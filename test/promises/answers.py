"""Judges each attempt that failed, whatever became of its repeats."""
import re
from collections import Counter
from collections.abc import Callable

import moves
import tills
from faults import Event, asks_to_repeat, cut_off, excused, lacks_a_connection, meets, timed_out

CONTROL = 'control', 'refusable'


def dated(e: Event, of: dict[str, list[Event]]) -> Event:
    """Only a fault of its own node ends an idle HTTP connection. With none, the time that it was idle excuses nothing."""
    for door, node in of['plan'][0].get('doors', {}).items():
        if 'since' in e and f"https://{door.partition(':')[0]}:" in e['err']:
            own = [f for f in of['fault'] if {node, 'all'} & {*f['on'].split(' and ')}]
            return e if excused(e, own) else e | {'since': e['s']}
    return e


def wrong_answer(e: Event, of: dict[str, list[Event]], moved: bool) -> str | None:
    error = e['err']
    control = e['door'] in CONTROL
    if control and re.match(r'[\w-]+: 503 ', error) and meets(e, of['fault']):
        error = re.sub('SQLSTATE [25]5P03', '', error)  # a paused node lets its transactions, and others' waits for its locks, time out
    code = re.search(r'SQLSTATE (\w+)', error)
    if code and code[1][:2] not in ('08', '40', '53', '57'):
        return 'a sound statement was made to seem unsound'
    if re.search(r'(^[\w-]+|StatusCode): 500\b', error):
        return 'an internal error'
    if moved and not control:  # a move excuses more, and moves.py or counters.py knows when there was one
        return None
    if re.search('StatusCode: 503.* reset or rebased during the request', error) and meets(e, [r for r in of['agent reset'] if r['on'] == e['on']]):
        return None  # by docs/reset.md
    # The real bucket's server is called until it has started, and Tine until it has attached that.
    starting = e['on'] == 'real' or 'still being attached' in error and not any(f['s'] < e['s'] for f in of['fault'] + of['at work'])
    if (cut_off(error) or asks_to_repeat(error)) and not (starting or lacks_a_connection(e, of['plan'][0]) or excused(dated(e, of), of['fault'])):
        return 'a call failed with no fault'
    return None


def judge_answers(of: dict[str, list[Event]], broke: Callable[[str, Event, str], None], n: Counter[str]) -> None:
    raced = {e['on'] for e in of['raced']}
    moved = {e['on'] for e in of['planted'] + of['added']}
    sold = {(e['on'], e['err']) for e in of['sale'] if tills.DISPLACED in e.get('err', '')}  # tills.py knows whether there was a second clerk
    for e in of['err']:
        if e['on'] not in raced and (why := wrong_answer(e, of, e['on'] in moved or (e['on'], e['err']) in sold)):
            broke('answer', e, f"{why}: {e['err']}")
        n['attempts that timed out with no fault'] += timed_out(e['err']) and not excused(e, of['fault'])
        if e['door'] == 'control' and re.match(r'[\w-]+: 4(0\d|1\d|22) ', e['err']):
            broke('once', e, f"a sound call, or its repeat, was refused: {e['err']}")
        # A discard that has to be repeated says that its own branch is discarded.
        gone = e['err'].replace('the branches are discarded, but not every store', '') if e['err'].startswith('discard: 503 ') else e['err']
        if re.search('discarded|stale file', gone) and e['on'] not in raced | {'main'} and e['door'] != 'refusable' and not moves.ended_by_move(e, of['tree']):
            broke('discard', e, f"a live branch answered: {e['err']}")
