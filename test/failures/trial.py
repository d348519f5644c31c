"""One cluster, one fault, and the bounds. `run` calls this in new namespaces."""

import argparse
import threading
import time
from collections.abc import Iterable

from load import Call, Load, Record
from machines import Machine, cpu_seconds, patiently
from servers import Cluster

FAULTS = ["server", "leader", "main", "slow-heir", "slow", "bulk"]
DOORS_SECONDS, ROWS_SECONDS, AFTER_PROMOTION_SECONDS = 3, 6, 2
# A branch's first write of rows asks its shard, which may be holding an election.
BYSTANDER_SECONDS = 2
WINDOW = 15  # seconds over which machines' loads are taken
BULK = "CREATE TABLE big (id int PRIMARY KEY, n int); INSERT INTO big SELECT g, g FROM generate_series(1, 250000) g"


def sleep_until(then: float) -> None:
    time.sleep(max(then - time.time(), 0))


def busy_until(then: float, machines: list[Machine]) -> dict[str, float]:
    sleep_until(then - WINDOW)
    before, began = cpu_seconds(machines), time.time()
    sleep_until(then)
    return {name: 100 * max(used - before[name], 0) / (time.time() - began) for name, used in cpu_seconds(machines).items()}


def choose_victim(cluster: Cluster, fault: str) -> Machine:
    leader = cluster.leader()
    if fault in ("main", "bulk"):
        return cluster.primary("main")
    return leader if fault == "leader" else next(m for m in reversed(cluster.servers) if m is not leader)


def strike(cluster: Cluster, fault: str, victim: Machine, lost: list[str]) -> None:
    if fault == "slow":
        victim.slow_to(1 / 3)
    elif fault == "bulk":
        cluster.psql("main", "UPDATE big SET n = n + 1")
    else:
        victim.vanish()
    if fault == "slow-heir":
        patiently(lambda: cluster.primary(lost[0])).slow_to(1 / 2)


def longest(calls: Iterable[Call], *kinds: str, since: float = 0) -> float:
    return max((call.end - max(call.start, since) for call in calls if call.kind in kinds), default=0)


def most_over_share(before: dict[str, float], after: dict[str, float], victim: str) -> float:
    """Returns the most that any survivor has gained, as a multiple of an equal part of what was lost."""
    survivors = [name for name in before if name != victim]
    return max(after[name] - before[name] for name in survivors) / max(before[victim] / len(survivors), 1)


def run(options: argparse.Namespace) -> int:
    fault, cluster = options.faults, Cluster(options)
    if fault == "bulk":
        cluster.psql("main", BULK)
    record = Record(cluster, options) if options.record != "none" else None
    load = Load(cluster, options)
    sleep_until(load.start + options.warm - WINDOW - 2)
    homes = {name: cluster.primary(name) for name in cluster.databases}
    busy = [busy_until(load.start + options.warm, cluster.servers)]
    branches = [{name: float(count) for name, count in cluster.branches(homes).items()}]
    victim = choose_victim(cluster, fault)
    lost = [name for name, m in homes.items() if m is victim and fault not in ("slow", "bulk")]
    struck = time.time()
    (cluster.keep / "struck").write_text(f"{struck}\n")
    threading.Thread(target=strike, args=[cluster, fault, victim, lost], daemon=True).start()
    busy.append(busy_until(struck + options.after, cluster.servers))
    homes |= {name: cluster.primary(name) for name in lost}
    branches.append({name: float(count) for name, count in cluster.branches(homes).items()})
    load.stop()

    worst = [call for bench in load.benches for call in bench.worst_calls() if call.end > struck]
    slow = [call for bench in load.benches for call in bench.slow_calls() if call.end > struck]
    promoted = max(map(cluster.promoted, lost), default=struck)
    # A cut needs its branch's rows, and a statement may need keys from main.
    on_rows = ["main's rows", "rows", "forks"] if "main" in lost else ["rows"]
    bounds = [
        ("files and objects, s", longest(worst, "files", "objects"), DOORS_SECONDS),
        ("rows, s", longest(worst, "rows", "main's rows"), ROWS_SECONDS),
        ("forks, s", longest(worst, "forks"), ROWS_SECONDS if "main" in lost else DOORS_SECONDS),
    ]
    if lost:
        bounds.append(("rows after the promotion, s", longest(slow, *on_rows, since=promoted), AFTER_PROMOTION_SECONDS))
    if lost and victim in cluster.servers:
        bounds += [
            ("rows of other servers' rollouts, s", longest((call for call in slow if call.host not in lost), "rows"), BYSTANDER_SECONDS),
            ("largest share of the lost branches", most_over_share(branches[0], branches[1], victim.name), 2),
            ("largest share of the lost CPU", most_over_share(busy[0], busy[1], victim.name), 2),
        ]
    if fault == "slow":
        hosts = load.benches[1].hosts_since(struck + WINDOW)
        bounds.append(("its turns, % of an equal share", 100 * sum(homes[h] is victim for h in hosts) * options.servers / len(hosts), 50))
    # A call that never ends is in no histogram.
    calls = [sum(bench.calls_between(end - WINDOW, end) for bench in load.benches) for end in (struck, struck + options.after)]
    bounds.append(("fall in the rate of calls, %", 100 - 100 * calls[1] / calls[0], 25))

    print(f"\n{fault}: {victim.name}" + (f"; {lost[0]} was promoted after {promoted - struck:.1f} s" if lost else ""))
    for what, (before, after) in {"busy, %": busy, "branches": branches}.items():
        print(f"  {what:10}", *(f"{name} {before[name]:.0f} to {after[name]:.0f};" for name in before))
    for what, seen, bound in bounds:
        print(f"  {what:36}{seen:6.1f} of {bound:2}" + "  MISSED" * (seen > bound))
    faults = [bench.result()[kind] for bench in load.benches for kind in ("mismatches", "failures")]
    print(
        f"  {sum(each['count'] for each in faults)} wrong answers or failed rollouts",
        *(e for each in faults for e in each.get("first", [])),
    )
    if any(each["count"] for each in faults) | bool(record and not record.judge(victim.name, struck)):
        return 1
    return 3 if any(seen > bound for _, seen, bound in bounds) else 0
