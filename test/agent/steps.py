"""What each rollout does. A turn is a shell script that runs in its sandbox, and must print the same on Tine as on private copies."""

from dataclasses import dataclass

CHECKPOINT, STEP_BACK = "checkpoint", "step back"


@dataclass(frozen=True)
class Step:
    name: str
    script: str = ""  # none for the steps that the sandbox's owner takes


_STATE = """
git status --short
psql -XAt "$DATABASE_URL" -c "SELECT count(*), sum(total), count(total) FROM shop_order" -c "SELECT count(*) FROM shop_item"
python3 work/uploads.py
"""

_TURNS = (
    Step("git status", "git status --short"),
    Step("rg", "rg --count-matches 'func \\w*Merge|def get_queryset' | sort"),
    Step(
        "edit, build",
        """
        printf '\\n// Rollout is the number of this attempt.\\nconst Rollout = %d\\n' "$ROLLOUT" >>service/api/version.go
        go build -C service -o ../build/client.a ./client
        git diff --stat
        """,
    ),
    Step(
        "migration, backfill",
        """
        sed -i '/^    status = /a\\    total = models.DecimalField(max_digits=12, decimal_places=2, null=True, blank=True, db_index=True)' shop/models.py
        python3 manage.py makemigrations shop --name total --no-header
        cp work/backfill.py shop/migrations/0003_backfill.py
        python3 manage.py migrate
        """,
    ),
    Step(
        "queries",
        """
        python3 manage.py shell --no-imports --command '
from shop.models import Order
for order in Order.objects.filter(total__gt=4000).order_by("-total", "id").select_related("customer")[:100]:
    print(order.customer.email, order.total, sorted(order.item_set.values_list("product__name", "quantity")))'
        """,
    ),
    Step("tests", "python3 manage.py test shop --noinput 2>&1 | sed 's/ in [0-9.]*s$//'"),
    Step("uploads", "python3 work/uploads.py invoice 20"),
)

STEPS = (
    *(step for turn in _TURNS for step in (turn, Step(CHECKPOINT))),
    Step(
        "a wrong turn",
        """
        rm -r service/internal
        psql -XAt "$DATABASE_URL" -c "DELETE FROM shop_item WHERE order_id <= 1000"
        python3 work/uploads.py junk 5
        """,
    ),
    Step(STEP_BACK),
    Step("look again", _STATE),
    Step("commit", 'git add -A && git commit -qm "Give orders a total" && git rev-parse HEAD && git status --short'),
)
