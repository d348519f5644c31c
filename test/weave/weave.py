#!/usr/bin/env python3
"""Plays histories of merges, and has the promise check's judge decide each. One that it rejects is shrunk, and printed for --replay.

It needs psycopg, and the variables of a `tine dev` whose main nobody else writes. It exits 1 if any history was rejected."""
import argparse
import json
import sys
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.dont_write_bytecode = True
sys.path += [str(ROOT / 'test/promises'), str(ROOT / 'python/src')]

import histories
from play import Play, Stage


def report(stage: Stage, name: str, history: histories.History, played: Play) -> None:
    """Prints a history's first breach, and the least history that breaks the same promise."""
    promise, step, why = played.breaches[0]
    print(f'BROKEN {promise}, by step {step} of {name}: {why}')
    shrunk = histories.shrink(history[:step + 1], lambda shorter: any(b.promise == promise for b in Play(stage, shorter).breaches))
    print(json.dumps(shrunk), *Play(stage, shrunk).breaches, sep='\n', flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument('--seed', type=int, default=1, help='of the first history')
    parser.add_argument('--count', type=int, default=100, help='of histories, each with the next seed')
    parser.add_argument('--steps', type=int, default=50, help='in each')
    parser.add_argument('--features', nargs='*', choices=histories.FEATURES, help='by default each history draws its own')
    parser.add_argument('--kinds', help='some of r, t and f: rows, rows with no key, and files. By default each history draws one')
    parser.add_argument('--replay', type=argparse.FileType(), metavar='FILE', help='play the history on each of its lines instead')
    parser.add_argument('--events', action='store_true', help='print all that the judge is told')
    options = parser.parse_args()
    if options.replay:
        todo = {f'line {line}': json.loads(text) for line, text in enumerate(options.replay, 1)}
    else:
        seeds = range(options.seed, options.seed + options.count)
        todo = {f'seed {seed}': histories.draw(seed, options.steps, options.features, options.kinds) for seed in seeds}

    stage = Stage()
    n: Counter[str] = Counter()
    for name, history in todo.items():
        played = Play(stage, history)
        n.update(played.n)
        n['rejected'] += bool(played.breaches)
        if options.events:
            print(*played.events, sep='\n')
        if played.breaches:
            report(stage, name, history, played)
    for what, times in sorted(n.items()):
        print(f'{times:9} {what}')
    return n['rejected'] > 0


if __name__ == '__main__':
    sys.exit(main())
