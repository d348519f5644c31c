"""Histories of writes, forks, merges and reverts: drawing one from a seed, and shrinking one.

A history is a list of steps, as JSON has them, so it replays exactly. Each step names a method of `play.Play`, and gives its arguments.
A step that names a branch or a merge which does not exist does nothing, so any step can be taken out."""
import random
from collections.abc import Callable, Collection
from typing import Any

Step = list[Any]
History = list[Step]

FEATURES = 'down', 'sideways', 'choices', 'exclude', 'since', 'combine', 'revert-main', 'revert-branch', 'discard', 'rebase'
MOST_BRANCHES = 6
KEYS = 3  # of each kind, and so few that branches meet


class Loom:
    """Draws steps, and keeps track of the branches and merges that they would make."""

    def __init__(self, seed: int, features: Collection[str], kinds: str) -> None:
        self.dice, self.features, self.kinds = random.Random(seed), features, kinds
        self.history: History = []
        self.ancestors: dict[str, list[str]] = {'main': []}
        self.live = ['main']
        self.merges: list[tuple[int, str]] = []  # the label and the target of each that has not been reverted

    def weave(self, length: int) -> History:
        weights = {self.write: 36, self.fork: 8, self.drop: 3, self.rebase: 5, self.diff: 8, self.revert: 14, self.merge: 34}
        while len(self.history) < length:
            draw, = self.dice.choices(list(weights), list(weights.values()))
            if len(self.history) < KEYS:
                draw = self.write
            elif len(self.live) < 3 and draw != self.write:
                draw = self.fork
            if step := draw(self.dice.choice(self.live), self.dice.choice(self.live)):
                self.history.append(step)
        return self.history

    def uses(self, feature: str, chance: float) -> bool:
        return feature in self.features and self.dice.random() < chance

    def chooser(self) -> int:
        """The seed of a step's choices, or 0 if it leaves its conflicts."""
        return self.dice.randrange(1, 1000) if self.uses('choices', 0.8) else 0

    def write(self, one: str, _: str) -> Step | None:
        return ['write', one, self.dice.choice(self.kinds), self.dice.randrange(KEYS), len(self.history) * 100 + self.dice.randrange(100)]

    def fork(self, parent: str, _: str) -> Step | None:
        if len(self.live) == MOST_BRANCHES:
            return None
        name = f'b{len(self.ancestors)}'
        self.ancestors[name] = [parent, *self.ancestors[parent]]
        self.live.append(name)
        return ['fork', parent, name]

    def drop(self, one: str, _: str) -> Step | None:
        if 'discard' not in self.features or one == 'main' or len(self.live) <= 3:
            return None
        self.live.remove(one)
        return ['drop', one]

    def rebase(self, one: str, _: str) -> Step | None:
        return ['rebase', one, self.chooser()] if 'rebase' in self.features and one != 'main' else None

    def diff(self, one: str, other: str) -> Step | None:
        return ['diff', one, other] if one != other else None

    def revert(self, *_: str) -> Step | None:
        wanted = [(label, into) for label, into in self.merges
                  if into in self.live and ('revert-main' if into == 'main' else 'revert-branch') in self.features]
        if not wanted:
            return None
        undone, target = self.dice.choice(wanted[-3:])
        self.merges.remove((undone, target))
        self.merges.append((len(self.history), target))
        return ['revert', undone, len(self.history), self.chooser()]

    def merge(self, source: str, target: str) -> Step | None:
        upward = target in self.ancestors[source]
        if source == target or not upward and ('down' if source in self.ancestors[target] else 'sideways') not in self.features:
            return None
        options: dict[str, Any] = {'choose': self.chooser(), 'combine': self.uses('combine', 0.5)}
        bases = [above for above in self.ancestors[source] if above in self.live and above not in (target, *self.ancestors[target])]
        if self.uses('exclude', 0.25):
            options['exclude'] = self.dice.choice(self.kinds.replace('t', '') or 'f')
        elif bases and self.uses('since', 0.5):
            options['since'] = self.dice.choice(bases)
        self.merges.append((len(self.history), target))
        return ['merge', source, target, len(self.history), {name: value for name, value in options.items() if value}]


def draw(seed: int, length: int, features: Collection[str] | None = None, kinds: str | None = None) -> History:
    """Unless they are given, a history has its own few features, so that the rest do not crowd them out, and one kind of cell."""
    dice = random.Random(f'shape {seed}')
    own = [feature for feature in FEATURES if dice.random() < (0.3 if feature == 'rebase' else 0.7)]
    return Loom(seed, own if features is None else features, kinds or dice.choice('rttf')).weave(length)


def shrink(history: History, fails: Callable[[History], bool]) -> History:
    """Returns one that still fails, from which no step and no option of a merge can be taken."""
    size = max(len(history) // 4, 1)
    while size:
        length = len(history)
        for at in range(length - size, -1, -size):
            if fails(shorter := history[:at] + history[at + size:]):
                history = shorter
        if size > 1 or len(history) == length:
            size //= 2
    for at, step in enumerate(history):
        options = step[4] if step[0] == 'merge' else {}
        for option in [*options]:
            rest = {name: value for name, value in options.items() if name != option}
            if fails(plainer := [*history[:at], [*step[:4], rest], *history[at + 1:]]):
                history, options = plainer, rest
    return history
