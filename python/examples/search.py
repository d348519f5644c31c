"""A search: each rollout works in a sandbox, keeps the turns that raise its score and steps back from the others. The best lands.

Needs `psql` and `bwrap`, and a cluster in TINE_URL and TINE_TOKEN.
"""

import asyncio

import tine

PREPARE = "psql -qc 'CREATE TABLE example_scores (id int PRIMARY KEY, n int)' -c 'INSERT INTO example_scores VALUES (1, 0)'"
# Stands in for an agent's turn.
TURN = "psql -qAt -c 'UPDATE example_scores SET n = n + {} RETURNING n' >score.txt"


async def score(branch: tine.AsyncBranch) -> int:
    return int(await branch.files.read("score.txt"))


async def rollout(branch: tine.AsyncBranch, turns: list[int]) -> int:
    best = 0
    async with branch.sandbox() as sandbox:
        for turn in turns:
            async with branch.snapshot() as checkpoint:
                await sandbox.run(TURN.format(turn), shell=True, check=True)
                if (now := await score(branch)) > best:
                    best = now
                else:
                    await branch.reset(checkpoint)
    return best


async def search(client: tine.AsyncClient) -> None:
    async with client.fork(ttl=600) as (task,):
        await task.run(PREPARE, shell=True, check=True)
        async with task.fork(count=4, ttl=600) as group:
            scores = await asyncio.gather(*(rollout(branch, [10, -7, 30 * n]) for n, branch in enumerate(group)))
            await group[scores.index(max(scores))].merge("main")

    main = await client.branch("main")
    row = await main.run(["psql", "-Atc", "SELECT n FROM example_scores"], capture_output=True, check=True)
    print(f"scores {scores}\nmain has {int(row.stdout)} in the row and {await score(main)} in the file")


if __name__ == "__main__":
    asyncio.run(search(tine.AsyncClient()))
