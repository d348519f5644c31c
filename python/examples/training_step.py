"""One training step: prepare a task, fork a group, run a command in each, score from snapshots, check and land the winner.

Needs `psql` and `aws` on PATH, boto3, and a cluster in TINE_URL and TINE_TOKEN.
"""

import asyncio
import subprocess

import boto3

import tine

# Stands in for an agent: it tries a discount, and leaves its mark in all three stores.
AGENT = """
set -e
echo "$DISCOUNT" > task/discount.txt
mkdir -p task/build && echo scratch > task/build/log
psql -q -v ON_ERROR_STOP=1 -v discount="$DISCOUNT" <<< "UPDATE example_prices SET cents = cents - :'discount'::int"
aws --endpoint-url "$AWS_ENDPOINT_URL" s3 cp --quiet task/discount.txt "s3://$TINE_BUCKET/example/discount.txt"
"""
BEST_TOTAL = 2700


def sql(branch: tine.AsyncBranch, statement: str) -> str:
    command = ["psql", "-qAt", "-v", "ON_ERROR_STOP=1", "-c", statement, branch.access.database_url]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


async def rollout(branch: tine.AsyncBranch, discount: int) -> int:
    """Runs the agent, and scores one instant of its three stores."""
    await branch.run(["env", f"DISCOUNT={discount}", "bash", "-c", AGENT], check=True)
    async with branch.snapshot(ttl=60) as frozen, frozen.mount() as tree:
        total = int(await asyncio.to_thread(sql, frozen, "SELECT sum(cents) FROM example_prices"))
        s3 = boto3.client("s3", **frozen.access.s3_options)
        uploaded = s3.get_object(Bucket=frozen.access.bucket, Key="example/discount.txt")["Body"].read()
        consistent = uploaded == (tree / "task/discount.txt").read_bytes()
    return -abs(total - BEST_TOTAL) if consistent else -BEST_TOTAL


async def check(trial: tine.AsyncBranch) -> bool:
    """Runs on a fresh fork of main that has taken the winner."""
    return await asyncio.to_thread(sql, trial, "SELECT min(cents) > 0 FROM example_prices") == "t"


async def step(client: tine.AsyncClient) -> None:
    sql(await client.branch("main"), "CREATE TABLE IF NOT EXISTS example_prices (item text PRIMARY KEY, cents int NOT NULL)")
    async with client.fork(ttl=600, labels={"role": "task"}) as (task,):
        sql(task, "DELETE FROM example_prices; INSERT INTO example_prices VALUES ('tea', 1000), ('pot', 2000)")
        await task.run(["mkdir", "-p", "task"], check=True)

        async with task.fork(count=4, ttl=600, labels={"role": "rollout"}) as group:
            scores = await asyncio.gather(*(rollout(branch, 50 * (i + 1)) for i, branch in enumerate(group)))
            winner = group[scores.index(max(scores))]
            result = await tine.AsyncQueue(client).land(winner, check, exclude=[tine.Exclusion("files", "task/build")])

    print(f"scores {scores}")
    for conflict in result.conflicts:
        print(f"conflict in {conflict.store} at {conflict.key}: ours {conflict.ours}, theirs {conflict.theirs}")
    print(f"{winner.name} {'landed' if result.landed else 'was turned away'}")


if __name__ == "__main__":
    asyncio.run(step(tine.AsyncClient()))
