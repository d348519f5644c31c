"""Judges the record of limits.go, by docs/limits.md."""
from collections import Counter
from collections.abc import Callable, Iterator

from faults import Event, meets

SHOWN = {'files': ['own'], 'objects': ['task/own']}


def wrong_race(e: Event) -> Iterator[str]:
    """Exactly as many forks are made as fit, so a share that a fault leaks is a breach too."""
    made, limits = len(e['made']), e['limits']
    # The checkpoint shows the agent's first writes, so the first reset keeps their reservation. Later resets cost no more.
    reserved = 1 + min(e['resets'], 1)
    room, flag = min((limits['max_branches'] - len(e['held']), '--max-branches'), (limits['max_bytes'] // e['each'] - reserved, '--max-bytes'))
    if made != room:
        yield f'{flag} left room for {room} forks, and {made} were made'
    if others := [why for why in e['refusals'] if ': 413 ' not in why or flag not in why]:
        yield f'a fork past {flag} was refused with {others[0]}'
    if differ := {*e['live']} ^ {*e['held'], *e['made']}:
        yield f'these were made and are not listed, or the reverse: {sorted(differ)}'
    counted, used = (e['counted'].get('branches'), e['counted'].get('reserved_bytes')), (len(e['held']) + made, (reserved + made) * e['each'])
    if counted != used:
        yield f'the token is said to use (branches, bytes) {counted}, and uses {used}'


def judge_limits(of: dict[str, list[Event]], broke: Callable[[str, Event, str], None], n: Counter[str]) -> None:
    for e in of['allowance']:
        n["limits: races for a token's last forks"] += 1
        n['limits: races during a fault'] += meets(e, of['fault'])
        for why in wrong_race(e):
            broke('limit', e, f"after {e['resets']} resets, {why}")
    for e in of['allowance ended']:
        if e['live']:
            broke('limit', e, f"a token's forks outlived the branch that it was under: {e['live']}")
    for e in of['boundary']:
        n[f"limits: listings of a part of the {e['store']}"] += 1
        n['limits: listings during a fault'] += meets(e, of['fault'])
        if e['got'] != SHOWN[e['store']]:
            broke('boundary', e, f"limited credentials list the {e['store']} {e['got']}, and not {SHOWN[e['store']]}")
    if of['allowance'] and (unlisted := SHOWN.keys() - {e['store'] for e in of['boundary']}):
        broke('boundary', of['allowance'][0], f'limited credentials never got a listing of {sorted(unlisted)}')
